package vfs

// IsWaitingForStorage reports whether the disk or the store delays the calls of an incarnation that has not ended.
func (fs *FileSystem) IsWaitingForStorage() bool {
	s := fs.session.Load()
	return s.Lifetime.Err() == nil && s.IsWaitingForStorage()
}
