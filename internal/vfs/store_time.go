package vfs

import "context"

// storeTimes tells which of a file's dirty pages its modification time already covers. The inode's mutex guards it.
// As on ext4, a store to a page that is still dirty does not advance that time.
type storeTimes struct {
	// coveredCount is at most the number of those pages. A truncation discards pages, so it is valid only with shrinkCount.
	coveredCount uint64
	shrinkCount  uint32
	// writebackCount is the number of WritePages calls.
	writebackCount uint64
}

// NoteDirtyPages advances the modification time of a file if countDirtyPages returns more pages than that time covers.
func (fs *FileSystem) NoteDirtyPages(ctx context.Context, number uint64, countDirtyPages func() (uint64, error)) error {
	s, n := fs.session.Load(), fs.table.acquire(number)
	defer fs.table.release(n)
	pages := n.kernelPages.Load()
	if !n.mayHaveDirtyPages() || pages == nil {
		return nil
	} else if err := s.lockInode(ctx, n); err != nil {
		return err
	}
	writebackCount, shrinkCount := pages.storeTimes.writebackCount, n.kernel.shrinkCount.Load()
	n.mutex.Unlock()
	dirtyCount, err := countDirtyPages()
	if err != nil || dirtyCount == 0 {
		return err
	} else if err := s.lockInode(ctx, n); err != nil {
		return err
	}
	defer n.mutex.Unlock()
	times := &pages.storeTimes
	if n.kernelPages.Load() != pages || n.getMode() != exclusive || (times.shrinkCount == shrinkCount && dirtyCount <= times.coveredCount) {
		return nil
	}
	s.markModified(s.getBuffer(n).Record, false)
	// Otherwise some of the counted pages may be gone, and later stores would take their place.
	if times.writebackCount == writebackCount && !isTruncationRunning(n.kernel.truncationAnswered.Load()) {
		times.coveredCount, times.shrinkCount = dirtyCount, shrinkCount
	}
	return nil
}

// takeCoveredPages reports whether the modification time covers a writeback of pageCount pages.
func (t *storeTimes) takeCoveredPages(pageCount uint64, shrinkCount uint32) (isCovered bool) {
	t.writebackCount++
	isCovered = t.shrinkCount == shrinkCount && pageCount <= t.coveredCount
	t.coveredCount -= min(pageCount, t.coveredCount)
	return isCovered
}
