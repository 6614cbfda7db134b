package fusefs

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// refreshAppendedFiles follows the grant of an exclusive advisory lock of lockedInode to thread. Programs that append in turn under
// a lock use the position after the write as the end of their record. So the kernel gets the size of each file that the
// holder can append to: the locked one, and those that its process or an ancestor has opened.
func (o *operations) refreshAppendedFiles(ctx context.Context, thread uint32, lockedInode uint64) error {
	proc, inodes := o.server.proc, map[uint64]bool{}
	listLineage := sync.OnceValue(func() []uint32 { return proc.ListLineage(thread) })
	for _, file := range o.files.list() {
		if inode, _ := file.Identify(); file.appenderProcess != 0 && (inode == lockedInode || slices.Contains(listLineage(), file.appenderProcess)) {
			inodes[inode] = true
		}
	}
	if len(inodes) == 0 {
		return nil
	}
	ctx, stop := o.server.ignoreHandledSignals(ctx, thread) // EINTR would deny a lock that is held.
	defer stop()
	var refreshes errgroup.Group
	for inode := range inodes {
		refreshes.Go(func() error { return o.fs.RefreshKernelSize(ctx, inode) })
	}
	return refreshes.Wait()
}
