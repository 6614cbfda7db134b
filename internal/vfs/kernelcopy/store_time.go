package kernelcopy

import (
	"context"

	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// storeTimes tells which of a file's dirty pages its modification time already covers. The inode's mutex guards it.
// As on ext4, a store to a page that is still dirty does not advance that time.
type storeTimes struct {
	// coveredCount is at most the number of those pages. A truncation discards pages, so it is valid only with shrinkCount.
	coveredCount uint64
	shrinkCount  uint32
	// writebackCount is the number of WritePages calls.
	writebackCount uint64
}

// takeCoveredPages reports whether the modification time covers a writeback of pageCount pages.
func (t *storeTimes) takeCoveredPages(pageCount uint64, shrinkCount uint32) (isCovered bool) {
	t.writebackCount++
	isCovered = t.shrinkCount == shrinkCount && pageCount <= t.coveredCount
	t.coveredCount -= min(pageCount, t.coveredCount)
	return isCovered
}

// NoteDirtyPages calls markModified, under the inode's Mutex, if countDirtyPages returns more pages than the modification time covers.
func (m *Manager) NoteDirtyPages(ctx context.Context, n *File, countDirtyPages func() (uint64, error), markModified func()) error {
	pages := n.pages.Load()
	if !n.MayHaveDirtyPages() || pages == nil {
		return nil
	} else if err := m.config.Cache.LockInode(ctx, n.inode); err != nil {
		return err
	}
	writebackCount, shrinkCount := pages.storeTimes.writebackCount, n.shrinkCount.Load()
	n.inode.Mutex.Unlock()
	dirtyCount, err := countDirtyPages()
	if err != nil || dirtyCount == 0 {
		return err
	} else if err := m.config.Cache.LockInode(ctx, n.inode); err != nil {
		return err
	}
	defer n.inode.Mutex.Unlock()
	times := &pages.storeTimes
	if n.pages.Load() != pages || n.inode.GetMode() != metacache.Exclusive || (times.shrinkCount == shrinkCount && dirtyCount <= times.coveredCount) {
		return nil
	}
	markModified()
	// Otherwise some of the counted pages may be gone, and later stores would take their place.
	if times.writebackCount == writebackCount && !isTruncationRunning(n.truncationAnswered.Load()) {
		times.coveredCount, times.shrinkCount = dirtyCount, shrinkCount
	}
	return nil
}
