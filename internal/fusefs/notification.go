package fusefs

// InvalidatePages implements vfs.Kernel.
func (s *Server) InvalidatePages(inode, offset, length uint64) {
	s.device.InvalidatePageRange(inode, int64(offset), int64(length))
}

// HasConnectionEnded implements vfs.Kernel.
func (s *Server) HasConnectionEnded() bool { return s.device.HasEnded() }
