package vfs

import "context"

// Before Linux 6.16 the writeback of a page can arrive after its invalidation, and would then replace newer data.

// mayHaveLateWriteback reports whether a page that has left the set can still be written back.
func (p *kernelPages) mayHaveLateWriteback() bool {
	return p.awaitedInvalidationCount.Load() < p.invalidationCount.Load()
}

// waitForInvalidatedPages waits for the writeback of the pages that have been invalidated, unless that is suspended.
func (s *session) waitForInvalidatedPages(ctx context.Context, n *inode, pages *kernelPages) error {
	invalidationCount := pages.invalidationCount.Load()
	err := s.fs.config.Kernel.WaitForWriteback(ctx, n.number)
	if err == nil {
		raiseTo(&pages.awaitedInvalidationCount, invalidationCount)
	}
	return err
}

// drainWriteback returns once the writeback of pages, which may be nil, has arrived. It waits for the kernel's lock of the
// file, under which a call suspends that queue, so no request may wait for it.
func (fs *FileSystem) drainWriteback(ctx context.Context, inode uint64, pages *kernelPages) {
	if kernel := fs.config.Kernel; pages != nil && !kernel.WaitForSuspendedWriteback(ctx, inode, pages.ListFilledRegions()) {
		kernel.ProbeInodeLock(ctx, 0, inode)
		_ = kernel.WaitForWriteback(ctx, inode) // It fails only when the file system stops.
	}
}
