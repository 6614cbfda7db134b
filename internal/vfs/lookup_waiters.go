package vfs

// HasLookupWaiters is metacache.Table.HasLookupWaiters.
func (fs *FileSystem) HasLookupWaiters(directory uint64) bool {
	return fs.table.HasLookupWaiters(directory)
}
