package fusefs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

// The lookup of a traced thread or of io_uring cannot be restarted, so it gets the right reply at once. For the new name of a
// directory, the dentry first moves into the new parent. For the old name the kernel unhashes the dentry, which is then hashed again.

// dentryRepair follows a LOOKUP of thread whose reply can unhash the dentries of directories.
type dentryRepair struct {
	thread      uint32
	directories []uint64
	// noteApplied means that the kernel has applied the reply.
	noteApplied func()
	finished    chan struct{}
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

// repairAfterLookup precedes the reply to a LOOKUP of thread.
func (o *operations) repairAfterLookup(ctx context.Context, thread uint32, directories []uint64) {
	inspect := o.server.proc.WatchCall(ctx, thread, "fuse_")
	applying, noteApplied := context.WithTimeout(context.Background(), untracedRenameTimeout)
	repair := &dentryRepair{thread, directories, noteApplied, make(chan struct{})}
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

// tryMoveDuringLookup makes the LOOKUP of thread for dentry return node, the id of directory under an old name.
//
// The reply could move the dentry itself, but fails with ESTALE if a lock is taken, unless the parent stays the same. So a lookup
// of this process first moves it to a substitute name in the new parent. Its success also proves that thread is no rename that holds
// the parent's lock, which the kernel would complete without a request if both names led to node.
func (o *operations) tryMoveDuringLookup(ctx context.Context, thread uint32, dentry nodeid.Entry, node uint64, directory *vfs.Attributes) {
	attemptCount := moveAttemptCount
	if call, isKnown := o.server.proc.ReadCall(ctx, thread); isKnown && (call.IsRemoval() || call.MayCreate() || call.IsLink()) {
		attemptCount = removalAttemptCount
	}
	_, names, err := o.readPathComponents(ctx, directory.Parent)
	if err != nil {
		return
	}
	for drainTime := time.Duration(0); attemptCount > 0 && ctx.Err() == nil && o.needsMove(node, directory); attemptCount-- {
		o.server.drainCalls(drainTime, o.server.directories.GetParent(node), directory.Parent)
		err := o.runWithUncoveredRoot(func(root string) error {
			move := &dentryMove{node: node, inode: directory.Inode, componentTimeout: moveLookupTimeout + 2*drainTime, isAbandonable: true}
			return o.lookUpForMove(ctx, move, mountPath{root, names}, getSubstituteName(node))
		})
		if err == nil && o.server.directories.GetEntry(node).Parent == dentry.Parent {
			o.server.directories.NoteMove(node, dentry)
		}
		if !isBusyLookup(err) && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, unix.ENOENT) {
			return
		}
		drainTime = min(2*drainTime+dcache.PollInterval, maxDrainTime)
	}
}
