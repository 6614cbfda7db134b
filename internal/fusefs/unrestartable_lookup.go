package fusefs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

// The call of a traced thread or of io_uring cannot be restarted after EINTR. For the new name of a directory, its lookup gets ESTALE,
// after which the kernel releases its locks and repeats the path walk once. That walk waits until the dentry has moved.
// Only the last lookup of mkdir, mknod, link and symlink is not repeated, so these fail with ESTALE in place of EEXIST.
// For the old name it gets the right reply, so the kernel unhashes the dentry, which is then hashed again.

// dentryRepair follows a LOOKUP of thread whose reply can unhash the dentries of directories.
type dentryRepair struct {
	thread      uint32
	directories []uint64
	// noteApplied means that the kernel has applied the reply.
	noteApplied func()
	finished    chan struct{}
	// blocksThread means that the last reply to thread was ESTALE, so that its next GETATTR waits for finished.
	blocksThread atomic.Bool
}

// dentryRepairs has the running repairs. Its mutex is a leaf.
type dentryRepairs struct {
	mutex   sync.Mutex
	running []*dentryRepair
}

func (d *dentryRepairs) update(edit func([]*dentryRepair) []*dentryRepair) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.running = edit(slices.Clone(d.running))
}

func (d *dentryRepairs) list() []*dentryRepair {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.running
}

// noteLookup runs at the start of a LOOKUP. One follows each d_invalidate.
func (d *dentryRepairs) noteLookup(thread uint32) {
	for _, repair := range d.list() {
		if repair.thread == thread {
			repair.blocksThread.Store(false)
			repair.noteApplied()
		}
	}
}

func (d *dentryRepairs) waitForDirectory(ctx context.Context, directory uint64) error {
	for _, repair := range d.list() {
		if slices.Contains(repair.directories, directory) && waitForChannel(ctx, repair.finished) != nil {
			return ctx.Err()
		}
	}
	return nil
}

// listOutcomes returns a channel for each running repair of the dentries that a reply to thread has unhashed. It gets nil at the end.
func (d *dentryRepairs) listOutcomes(thread uint32) (outcomes []<-chan error) {
	for _, repair := range d.list() {
		if repair.thread == thread && len(repair.directories) > 0 {
			outcome := make(chan error, 1)
			outcomes = append(outcomes, outcome)
			go func() { outcome <- waitForChannel(context.Background(), repair.finished) }()
		}
	}
	return outcomes
}

// repairAfterLookup precedes the reply to a LOOKUP of thread.
func (o *operations) repairAfterLookup(ctx context.Context, thread uint32, directories []uint64, blocksThread bool) {
	inspect := o.server.proc.WatchCall(ctx, thread, "fuse_")
	applying, noteApplied := context.WithTimeout(context.Background(), untracedRenameTimeout)
	repair := &dentryRepair{thread: thread, directories: directories, noteApplied: noteApplied, finished: make(chan struct{})}
	repair.blocksThread.Store(blocksThread)
	o.dentryRepairs.update(func(running []*dentryRepair) []*dentryRepair { return append(running, repair) })
	go func() {
		defer close(repair.finished)
		defer o.dentryRepairs.update(func(running []*dentryRepair) []*dentryRepair {
			return slices.DeleteFunc(running, func(other *dentryRepair) bool { return other == repair })
		})
		for wait.Sleep(applying, dcache.PollInterval) == nil && (thread == 0 || inspect() != kernelcall.Finished) {
			continue
		}
		noteApplied()
		ctx, cancel := context.WithTimeout(context.Background(), retry.MaxDelay)
		defer cancel()
		for _, directory := range directories {
			for o.moveAllDentries(ctx, directory) == nil && isBusyLookup(o.rehashDentry(ctx, directory)) && wait.Sleep(ctx, dcache.PollInterval) == nil {
				continue
			}
		}
	}()
}

// rehashDentry looks directory up under its name, which makes d_splice_alias hash its dentry.
func (o *operations) rehashDentry(ctx context.Context, directory uint64) error {
	_, names, err := o.readPathComponents(ctx, directory)
	if err != nil || len(names) == 0 {
		return errUnreachable
	}
	return o.runWithUncoveredRoot(func(root string) error {
		return o.lookUpForMove(ctx, &dentryMove{inode: directory}, mountPath{root, names[:len(names)-1]}, names[len(names)-1])
	})
}

// checkUnrestartableLookup returns ESTALE if the right reply to a LOOKUP of dentry would give the directory file a second node id.
//
// That error would invalidate the directory's own dentry if the LOOKUP were its revalidation. So this waits until no move of it
// is between the kernel's change and Directories.NoteMove.
func (o *operations) checkUnrestartableLookup(ctx context.Context, dentry nodeid.Entry, file *vfs.Attributes) error {
	for o.moveLog.isMoving(file.Inode) {
		if wait.Sleep(ctx, dcache.PollInterval) != nil {
			return unix.EINTR
		}
	}
	if o.findStaleNode(file) == 0 {
		return nil
	} else if _, inode := o.server.directories.FindNode(dentry); inode == file.Inode {
		return nil
	}
	return unix.ESTALE
}

// waitBeforeGetAttributes runs at the start of a GETATTR. The first request of a path walk that the kernel repeats after ESTALE
// is the GETATTR of a permission check, for which the thread holds no lock.
func (o *operations) waitBeforeGetAttributes(ctx context.Context, thread uint32) error {
	if move := o.dentryMoves.Get(thread); move != nil {
		move.finishLogging() // Its offer has failed, and its next lookup can wait for a caller of checkUnrestartableLookup.
	}
	for _, repair := range o.dentryRepairs.list() {
		if repair.thread == thread && repair.blocksThread.Load() {
			if repair.noteApplied(); waitForChannel(ctx, repair.finished) != nil {
				return unix.EINTR
			}
		}
	}
	return nil
}
