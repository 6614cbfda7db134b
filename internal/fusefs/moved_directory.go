package fusefs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel resolves ".." through a directory's dentry, which stays under the old parent when another node moves
// the directory. But it first checks the directory's permissions. Before the reply to that GETATTR, this process
// looks the directory up under its new parent and answers itself with the old node id, so the kernel moves the dentry.

const (
	// A move needs kernel locks, and the caller of the GETATTR may hold one. Attempts are counted and not
	// timed, so that a pause of this node uses up only one.
	moveAttemptCount = 20
	// removalAttemptCount applies to a call that often holds such a lock: a rename, a removal, or another change that needs no "..".
	// It does not apply while the kernel stack of the call shows a path walk.
	removalAttemptCount = 3
	// moveLookupTimeout applies to each component of a path, so that it does not limit the depth.
	moveLookupTimeout = 50 * time.Millisecond
	maxDrainTime      = 250 * time.Millisecond
)

var errUnreachable = errors.New("this process cannot resolve the path of the directory")

// dentryMove is the state of a thread of this process that moves the dentry of node.
type dentryMove struct {
	node, inode uint64
	// offered is the entry, with the parent's node id, whose lookup was last answered with node.
	offered atomic.Pointer[nodeid.Entry]
	// finishLogged is the result of moveLog.startMove for an offer whose outcome is not yet known.
	finishLogged atomic.Pointer[func()]
	// componentTimeout, unless it is 0, ends the wait for the lookup of any one component with context.DeadlineExceeded.
	componentTimeout time.Duration
}

func (m *dentryMove) finishLogging() {
	if finish := m.finishLogged.Swap(nil); finish != nil {
		(*finish)()
	}
}

// runningChanges has the monotonic start time of each request in runChange. Its mutex is a leaf.
type runningChanges struct {
	mutex      sync.Mutex
	startTimes []time.Duration
}

func (r *runningChanges) add() (startTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	startTime = wait.GetMonotonicTime()
	r.startTimes = append(r.startTimes, startTime)
	return startTime
}

func (r *runningChanges) remove(startTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.Index(r.startTimes, startTime)
	r.startTimes = slices.Delete(r.startTimes, index, index+1)
}

func (r *runningChanges) hasOlderThan(limit time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.startTimes) > 0 && r.startTimes[0] < limit
}

// getSubstituteName returns the name that the dentry gets if another node id has the directory's own.
// Replacing that one would break getcwd inside it, and detach the mounts below it.
func getSubstituteName(node uint64) string { return fmt.Sprintf(".leasefs-moved-%x", node) }

// hasOldParent reports whether the kernel has the dentry of node under another parent than that of attributes.
func (o *operations) hasOldParent(node uint64, attributes *vfs.Attributes) bool {
	if attributes.Mode&syscall.S_IFMT != syscall.S_IFDIR || attributes.Links == 0 {
		return false
	}
	parent := o.server.directories.GetParent(node)
	return parent != 0 && parent != attributes.Parent
}

// hasOldName reports whether the dentry of node has another name than attributes, which no other dentry of the directory has.
func (o *operations) hasOldName(node uint64, attributes *vfs.Attributes) bool {
	return attributes.Mode&syscall.S_IFMT == syscall.S_IFDIR && attributes.Links > 0 && attributes.Name != "" &&
		o.server.directories.GetName(node) != "" && !o.server.directories.HasNodeNamed(attributes.Inode, attributes.Name)
}

// keepRenamedNode makes a LOOKUP that began at startTime return the node id that a directory had before another node renamed it
// within its parent. The kernel then moves the dentry, which needs no lock there, with its watches, mounts and working directories.
func (o *operations) keepRenamedNode(ctx context.Context, thread uint32, dentry nodeid.Entry, inode uint64, startTime time.Duration) {
	node := o.server.directories.FindRenamed(dentry, inode, startTime)
	if node == 0 {
		return
	}
	// The kernel completes a rename without a request if both names lead to one node id.
	if call, isKnown := o.server.proc.ReadCall(ctx, thread); isKnown && call.HasKnownPaths() && !call.IsRemoval() &&
		o.server.directories.FindRenamed(dentry, inode, startTime) == node {
		o.server.directories.NoteMove(node, dentry)
	}
}

// tryRenameDentry corrects the name that getcwd returns. No path resolution depends on that, so a failure is left to the next request.
func (o *operations) tryRenameDentry(ctx context.Context, thread uint32, node uint64, attributes *vfs.Attributes) {
	// A change may hold the lock of the parent, which the lookup needs.
	if call, isKnown := o.server.proc.ReadCall(ctx, thread); !isKnown || call.ChangesInode() || dcache.IsOwnThread(thread) ||
		readKernelCopy(o.server.mountPoint).device != o.server.device.Number {
		return
	}
	if _, names, err := o.readPathComponents(ctx, attributes.Parent); err == nil {
		move := &dentryMove{node: node, inode: attributes.Inode, componentTimeout: moveLookupTimeout}
		_ = o.lookUpForMove(context.WithoutCancel(ctx), move, mountPath{o.server.mountPoint, names}, attributes.Name)
	}
}

// followMove runs before the reply to a GETATTR, and reports false if it may leave a directory's dentry under an old parent.
func (o *operations) followMove(ctx context.Context, header *fuse.InHeader, attributes *vfs.Attributes) (isCurrent bool, err error) {
	switch {
	case o.hasOldParent(header.NodeId, attributes):
		call, isKnown := o.server.proc.ReadCall(ctx, header.Pid)
		mayHoldLock := isKnown && (call.IsRemoval() || dcache.IsOwnThread(header.Pid) || (call.ChangesInode() && !o.mayResolveParent(ctx, header.Pid)))
		isCurrent, err = o.moveDentry(ctx, header.Pid, header.NodeId, attributes.Inode, mayHoldLock)
		if isCurrent || err != nil || !o.mayResolveParent(ctx, header.Pid) {
			return isCurrent, err
		}
	case attributes.Mode&syscall.S_IFMT == syscall.S_IFDIR && attributes.Links == 0 && o.mayResolveParent(ctx, header.Pid):
		if isCurrent, err = o.fs.WasRemovedFrom(ctx, attributes.Inode, o.server.directories.GetParent(header.NodeId)); isCurrent || err != nil {
			return isCurrent, err
		}
	case o.hasOldName(header.NodeId, attributes):
		o.tryRenameDentry(ctx, header.Pid, header.NodeId, attributes)
		return true, nil
	default:
		return true, nil
	}
	return false, syscall.ESTALE
}

// moveDentry serves a request of thread. It repeats its attempt if the directory has moved again, or if the kernel has found a
// lock taken, for which it does not wait. After the last attempt it fails, unless thread is likely to hold that lock.
func (o *operations) moveDentry(ctx context.Context, thread uint32, node, inode uint64, mayHoldLock bool) (isMoved bool, _ error) {
	if o.dentryMoves.Get(thread) != nil || readKernelCopy(o.server.mountPoint).device != o.server.device.Number {
		return false, nil
	}
	attemptCount, failure := moveAttemptCount, error(syscall.ESTALE)
	if mayHoldLock {
		attemptCount, failure = removalAttemptCount, nil
	}
	move := pausingMove{pause: &o.renamePause}
	defer move.finish()
	for drainTime := time.Duration(0); attemptCount > 0; drainTime = min(2*drainTime+dcache.PollInterval, maxDrainTime) {
		if !mayHoldLock {
			move.noteAttempt(drainTime)
		}
		attemptStart := wait.GetMonotonicTime()
		if isMoved, err := o.tryMoveDentry(ctx, node, inode, drainTime); errors.Is(err, errUnreachable) {
			return false, nil
		} else if isMoved || err != nil {
			return isMoved, err
		} else if ctx.Err() != nil {
			return false, ctx.Err()
		} else if o.mayBlockExchange(ctx, thread) {
			break
		}
		// A slow change holds kernel locks without waiting for this caller, so that is no deadlock.
		if mayHoldLock || !o.runningChanges.hasOlderThan(attemptStart) {
			attemptCount--
		}
		// A call takes its locks after its path walks, so the attempt has failed for another call's lock, or for lack of CPU.
		if mayHoldLock && !dcache.IsOwnThread(thread) && o.server.proc.IsWalkingPath(thread) {
			attemptCount, mayHoldLock = moveAttemptCount, false
		}
	}
	return false, failure
}

// tryMoveDentry also reports true if the dentry needs no move any more.
func (o *operations) tryMoveDentry(ctx context.Context, node, inode uint64, drainTime time.Duration) (bool, error) {
	attributes, err := o.fs.GetAttributes(ctx, inode)
	if err != nil || !o.hasOldParent(node, &attributes) {
		return err == nil, err
	}
	_, names, err := o.readPathComponents(ctx, attributes.Parent)
	if err == nil {
		o.server.drainCalls(drainTime, o.server.directories.GetParent(node), attributes.Parent)
		lookUpName := func(name string) error {
			move := &dentryMove{node: node, inode: inode, componentTimeout: moveLookupTimeout + 2*drainTime}
			return o.lookUpForMove(context.WithoutCancel(ctx), move, mountPath{o.server.mountPoint, names}, name)
		}
		if err = lookUpName(attributes.Name); errors.Is(err, unix.EEXIST) && o.server.directories.HasOtherNodeAt(node, attributes.Parent, attributes.Name) {
			err = lookUpName(getSubstituteName(node))
		}
	}
	if errors.Is(err, fs.ErrPermission) {
		return false, errUnreachable
	}
	return err == nil, nil
}

// drainCalls keeps new calls out of directories for twice drainTime, and returns in the middle of that period.
func (s *Server) drainCalls(drainTime time.Duration, directories ...uint64) {
	if drainTime == 0 {
		return
	}
	time.Sleep(drainTime) // A call that the previous barriers have blocked under its lock gets past them.
	for _, directory := range directories {
		time.AfterFunc(2*drainTime, s.BlockWalks(directory, 0).Remove)
	}
	time.Sleep(drainTime)
}

// lookUpForMove returns EEXIST if name in parentPath has led to another node id.
func (o *operations) lookUpForMove(ctx context.Context, move *dentryMove, parentPath mountPath, name string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	noteProgress := func() {}
	if move.componentTimeout > 0 {
		timer := time.AfterFunc(move.componentTimeout, func() { cancel(context.DeadlineExceeded) })
		defer timer.Stop()
		noteProgress = func() { timer.Reset(move.componentTimeout) }
	}
	exit, err := runOnIsolatedThread(ctx, func() error {
		thread := uint32(unix.Gettid())
		o.dentryMoves.Set(thread, move)
		defer o.dentryMoves.Remove(thread, move)
		defer move.finishLogging()
		err := parentPath.lookUpChild(name, noteProgress)
		if entry := move.offered.Load(); err == nil && entry != nil {
			o.server.directories.NoteMove(move.node, *entry)
			return nil
		}
		return cmp.Or[error](err, unix.EEXIST)
	})
	if exit(); errors.Is(err, context.Canceled) {
		return context.Cause(ctx)
	}
	return err
}

// tryOfferMovedNode answers a LOOKUP if it is the last one of moveDentry.
func (o *operations) tryOfferMovedNode(ctx context.Context, header *fuse.InHeader, name string, out *fuse.EntryOut) bool {
	move := o.dentryMoves.Get(header.Pid)
	if move == nil {
		return false
	}
	move.offered.Store(nil)
	entry := nodeid.Entry{Parent: header.NodeId, Name: name}
	attributes, err := o.fs.GetAttributes(ctx, move.inode)
	if err != nil || (!o.hasOldParent(move.node, &attributes) && !o.hasOldName(move.node, &attributes)) {
		return false
	}
	oldParent, isNewParent := o.server.directories.GetEntry(move.node).Parent, attributes.Parent == o.getInode(header.NodeId)
	if isTarget := (isNewParent && name == attributes.Name) || ((isNewParent || oldParent == header.NodeId) && name == getSubstituteName(move.node)); !isTarget {
		return false
	} else if occupant, _ := o.findStaleOccupant(ctx, entry, move.inode); occupant != 0 && !hook.IsSet(hook.SkipRenameBroadcast) {
		return false
	} else if move.finishLogged.Load() == nil && o.mayRevalidateMovedDentry(header.Pid, entry) && !hook.IsSet(hook.SkipRenameBroadcast) {
		return false // The offer would invalidate that dentry under its new name.
	} else if !o.server.directories.TryAddLookup(move.node, entry) {
		return false
	} else if move.finishLogged.Load() == nil {
		move.finishLogged.Store(new(o.moveLog.startMove(oldParent, move.inode)))
	}
	move.offered.Store(&entry)
	out.NodeId, out.Attr = move.node, o.describeNode(move.node, &attributes)
	return true
}
