package metacache

// HasLookupWaiters reports whether calls are predicted to wait for the kernel's lock of directory.
func (t *Table) HasLookupWaiters(directory uint64) bool {
	return t.findLookupQueue(directory).hasWaiters(1)
}
