package vfs

// IsOpen reports whether a regular file has a handle, which a mapping also keeps.
func (fs *FileSystem) IsOpen(number uint64) bool {
	n := fs.table.find(number)
	return n != nil && n.open.countHandles() > 0
}
