package fusefs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel revalidates a dentry without a lock. If the reply has another result, it invalidates the dentry, even if a
// rename has moved that meanwhile. This breaks getcwd in the directory, and detaches the mounts below it.
//
// A LOOKUP that overlaps the RENAME is such a revalidation, because the rename holds the parent's lock. It gets the old
// result. That is linearizable, because a barrier delays each walk that starts after the commit. A later LOOKUP gets it only
// if the caller's kernel stack shows a revalidation. For any dentry but the moved one, the node id then does not match.
// Once another file has the name, the LOOKUP can revalidate either dentry. So the rename is added to moveLog, which restarts that call.

const (
	// renameBarrierTime limits the delay of other walks if the rename waits for another node.
	renameBarrierTime = 200 * time.Millisecond
	// localRenameLifetime is how long a finished rename is kept for the lookups that it has overlapped. It also outlasts those that are running then.
	localRenameLifetime = 5 * time.Second
)

// localRename is a rename through this mount that unbinds the name of a directory.
type localRename struct {
	node, inode uint64
	// coveredUntil is the monotonic time before which a lookup overlaps the request, and has passed no barrier.
	coveredUntil atomic.Int64
	// isSuperseded means that a later rename through this mount has used the name. The kernel can move a dentry that nodeid takes for unhashed.
	isSuperseded atomic.Bool
	// logging adds the rename to moveLog.
	logging sync.Once
	// These are set before finished is closed. version is that of node after the rename.
	version                            uint64
	hasMovedInode, hasOutlastedBarrier bool
	finished                           chan struct{}
}

// startLocalRename is UncacheName for the source or target of a rename. finish also takes the inode that dentry had at the commit.
func (o *operations) startLocalRename(ctx context.Context, thread uint32, dentry nodeid.Entry) (finish func(status fuse.Status, inode uint64)) {
	if previous := o.server.localRenames.Get(dentry); previous != nil {
		previous.isSuperseded.Store(true)
	}
	node, inode := o.server.directories.FindNode(dentry)
	if node == 0 {
		finishName := o.server.UncacheName(ctx, thread, dentry.Parent, dentry.Name, 0)
		return func(status fuse.Status, _ uint64) { finishName(status) }
	}
	r := &localRename{node: node, inode: inode, finished: make(chan struct{})}
	r.coveredUntil.Store(int64(wait.GetMonotonicTime() + renameBarrierTime))
	o.server.localRenames.Set(dentry, r)
	finishName := o.server.UncacheName(ctx, thread, dentry.Parent, dentry.Name, renameBarrierTime)
	return func(status fuse.Status, committedInode uint64) {
		finishName(status)
		now := int64(wait.GetMonotonicTime())
		if r.hasOutlastedBarrier = now >= r.coveredUntil.Load(); !r.hasOutlastedBarrier {
			r.coveredUntil.Store(now)
		}
		r.hasMovedInode = status.Ok() && committedInode == inode
		r.version = o.server.directories.GetVersion(node)
		close(r.finished)
		time.AfterFunc(localRenameLifetime, func() {
			o.server.waitForRunningLookups()
			o.server.localRenames.Remove(dentry, r)
		})
	}
}

// waitForRunningLookups returns once the handler of each LOOKUP that has been read has ended.
func (s *Server) waitForRunningLookups() {
	isRunning := func(unique uint64) bool {
		_, _, isRunning := s.device.FindCaller(unique)
		return isRunning
	}
	for lookups := s.device.ListRequests(transport.OpLookup); slices.ContainsFunc(lookups, isRunning); {
		time.Sleep(renameBarrierTime)
	}
}

// isLateRevalidation reports whether the LOOKUP of thread can only have found the dentry of r under its old name before the
// kernel applied r. After another move, or a FORGET and a lookup, a dentry with its node id can have that name again.
// Another node's rename can have given the name to any other dentry, whose move away from it is logged before FindNode shows that.
func (o *operations) isLateRevalidation(ctx context.Context, thread uint32, dentry nodeid.Entry, r *localRename) bool {
	if occupant, _ := o.server.directories.FindNode(dentry); occupant != 0 {
		return false
	} else if moved, _ := o.moveLog.findOverlap(thread, dentry.Parent); slices.ContainsFunc(moved, func(inode uint64) bool { return inode != r.inode }) {
		return false
	}
	return wait.IsClosed(r.finished) && !r.hasOutlastedBarrier && !r.isSuperseded.Load() &&
		o.server.directories.GetVersion(r.node) == r.version && o.server.proc.IsRevalidating(ctx, thread)
}

// logLocalRename adds r, which has finished, to moveLog if it has moved the directory away from dentry.
func (o *operations) logLocalRename(r *localRename, dentry nodeid.Entry) {
	if r.hasMovedInode {
		r.logging.Do(func() { o.moveLog.startMove(dentry.Parent, r.inode)() })
	}
}

// mayRevalidateMovedDentry reports whether a LOOKUP of dentry by thread can be for one that the kernel has moved away since it found it.
func (o *operations) mayRevalidateMovedDentry(thread uint32, dentry nodeid.Entry) bool {
	if r := o.server.localRenames.Get(dentry); r != nil && !wait.IsClosed(r.finished) {
		return true
	} else if r != nil {
		o.logLocalRename(r, dentry)
	}
	_, overlaps := o.moveLog.findOverlap(thread, dentry.Parent)
	return overlaps
}

// tryKeepRenamedDentry answers a LOOKUP that began at startTime, if its result could invalidate a renamed dentry.
// foundInode is 0 after an error.
func (o *operations) tryKeepRenamedDentry(ctx context.Context, thread uint32, dentry nodeid.Entry, startTime time.Duration, foundInode uint64, out *fuse.EntryOut) (isAnswered bool, _ error) {
	r := o.server.localRenames.Get(dentry)
	// The walker's own revalidation can be the first late one, and so can one that finds no file after a slow rename.
	if r != nil && r.inode != foundInode && wait.IsClosed(r.finished) &&
		(foundInode != 0 || (r.hasOutlastedBarrier && o.server.proc.IsRevalidating(ctx, thread))) &&
		(int64(startTime) >= r.coveredUntil.Load() || o.server.IsWalker(thread)) {
		o.logLocalRename(r, dentry)
	}
	if o.server.IsWalker(thread) {
		// The walker passes every barrier, and needs no dentry that has changed. EINTR invalidates nothing.
		_, inode := o.server.directories.FindNode(dentry)
		return inode == 0 || inode != foundInode || (r != nil && !wait.IsClosed(r.finished)), syscall.EINTR
	} else if r == nil || r.inode == foundInode {
		return false, nil
	} else if int64(startTime) >= r.coveredUntil.Load() && (foundInode != 0 || !o.isLateRevalidation(ctx, thread, dentry, r)) {
		return false, nil
	} else if err := waitForChannel(ctx, r.finished); err != nil || !r.hasMovedInode {
		return err != nil, err
	}
	attributes, err := o.fs.GetNeededAttributes(ctx, r.inode, func() bool { return false })
	if err != nil || attributes.Links == 0 || !o.server.directories.TryRepeatLookup(r.node) {
		return false, nil
	}
	out.NodeId, out.Attr = r.node, o.describeNode(r.node, &attributes)
	return true, nil
}
