package lock

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// maxAdvisoryLocks bounds the ranges that one node holds on one inode, and so the size of its key.
const maxAdvisoryLocks = 8192

// HeldLock is an advisory lock and the incarnation that holds or requests it.
type HeldLock struct {
	meta.AdvisoryLock
	Incarnation uint64
}

func (l HeldLock) conflictsWith(other HeldLock) bool {
	return l.IsFlock == other.IsFlock && (l.Incarnation != other.Incarnation || l.Owner != other.Owner) &&
		(l.IsExclusive || other.IsExclusive) && l.Start <= other.End && other.Start <= l.End
}

// Advisory operates on the flock and fcntl locks of one inode. Each incarnation has one key in the
// store, with its locks or its delegation.
type Advisory struct {
	*AdvisoryTable
	inode uint64
	// WrapGrant, if not nil, runs each attempt to commit a grant. That attempt waits for no other holder.
	WrapGrant func(commit func() error) error
}

// advisoryState is the locks and the queue of an inode at a revision. It is immutable.
type advisoryState struct {
	revision    int64
	ownRevision int64
	own         meta.AdvisoryLocks
	foreign     []HeldLock
	queue       []kv.Pair
	// isInMemory means that the state comes from this node's delegation, and has no revision or queue.
	isInMemory bool
	// isSharedOnly means that this delegation is shared, so foreign may lack shared locks.
	isSharedOnly bool
	// foreignDelegations has the keys of other incarnations that are delegations.
	foreignDelegations []kv.Pair
}

func (a Advisory) getOwnKey() string { return meta.ClassAdvisory.Key(a.inode, a.incarnation.ID) }

func (a Advisory) getState(ctx context.Context) (*advisoryState, error) {
	if state, err := a.getDelegatedState(ctx); state != nil || err != nil {
		return state, err
	}
	return a.readState(ctx)
}

// readState reads the store, after it has returned any delegation of this node.
func (a Advisory) readState(ctx context.Context) (*advisoryState, error) {
	for {
		snapshot, err := a.incarnation.Client.Read(ctx, kv.List(meta.ClassAdvisory.Key(a.inode)), kv.List(meta.ClassAdvisoryWait.Key(a.inode)))
		if err != nil {
			return nil, err
		}
		state := &advisoryState{revision: snapshot.Revision, queue: snapshot.Results[1].Pairs}
		if err := a.decodeHolders(state, snapshot.Results[0].Pairs); err != nil || !state.own.IsDelegation() {
			return state, err
		}
		if err := a.returnDelegation(ctx); err != nil {
			return nil, err
		}
	}
}

func (a Advisory) decodeHolders(state *advisoryState, pairs []kv.Pair) error {
	for _, pair := range pairs {
		locks, err := meta.DecodeAdvisoryLocks(pair)
		if err != nil {
			return err
		}
		if holder := meta.GetKeyNumber(pair.Key, 1); holder == a.incarnation.ID {
			state.own, state.ownRevision = locks, pair.ModRevision
		} else if !a.incarnation.IsKnownVoid(holder) {
			if locks.IsDelegation() {
				state.foreignDelegations = append(state.foreignDelegations, pair)
			}
			for _, lock := range locks {
				state.foreign = append(state.foreign, HeldLock{lock, holder})
			}
		}
	}
	return nil
}

// findConflict returns a lock in state that prevents request, or nil.
func (a Advisory) findConflict(state *advisoryState, request HeldLock) *HeldLock {
	for _, lock := range state.own {
		if request.conflictsWith(HeldLock{lock, a.incarnation.ID}) {
			return &HeldLock{lock, a.incarnation.ID}
		}
	}
	if index := slices.IndexFunc(state.foreign, request.conflictsWith); index >= 0 {
		conflict := state.foreign[index]
		return &conflict
	}
	return nil
}

// readConflict is getState and findConflict. It ignores the locks of fenced members, and waits until
// no other node holds a delegation that conflicts with request.
func (a Advisory) readConflict(ctx context.Context, request meta.AdvisoryLock) (*advisoryState, *HeldLock, error) {
	var recalledRevision int64
	for poller := (queuePoller{incarnation: a.incarnation}); ; {
		state, err := a.getState(ctx)
		if err != nil {
			return nil, nil, err
		}
		switch conflict := a.findConflict(state, HeldLock{request, a.incarnation.ID}); {
		case state.isSharedOnly && request.IsExclusive:
			err = a.returnDelegation(ctx)
		case conflict == nil || conflict.Incarnation == a.incarnation.ID:
			return state, conflict, nil
		case state.isInMemory: // The other node may have released that lock.
			err = a.returnDelegation(ctx)
		case conflict.IsDelegation():
			if err = a.recallDelegations(state, &recalledRevision); err == nil {
				err = poller.sleep(ctx, 0, []uint64{conflict.Incarnation})
			}
		default:
			if isVoid, err := a.incarnation.IsVoid(ctx, conflict.Incarnation); !isVoid {
				return state, conflict, err
			}
		}
		if err != nil {
			return nil, nil, err
		}
	}
}

// FindConflict returns a lock that prevents request, or nil.
func (a Advisory) FindConflict(ctx context.Context, request meta.AdvisoryLock) (*HeldLock, error) {
	_, conflict, err := a.readConfirmedConflict(ctx, request)
	return conflict, err
}

// TryLock acquires or converts a lock, or returns syscall.EAGAIN.
func (a Advisory) TryLock(ctx context.Context, request meta.AdvisoryLock) error {
	for attempt := 0; ; attempt++ {
		state, conflict, err := a.readConfirmedConflict(ctx, request)
		if err != nil {
			return err
		} else if conflict != nil {
			return syscall.EAGAIN
		}
		if err := a.grant(state, request, &kv.Operation{}); !errors.Is(err, kv.ErrConflict) {
			return err
		}
		if err := wait.Backoff(ctx, attempt); err != nil {
			return err
		}
	}
}

// Lock waits for a lock. A request lets earlier ones go first only if no held lock blocks them, so
// the queue adds no deadlock to those that the callers can cause themselves.
func (a Advisory) Lock(ctx context.Context, request meta.AdvisoryLock) error {
	state, conflict, err := a.readConflict(ctx, request)
	if err != nil {
		return err
	}
	if conflict == nil && len(state.queue) == 0 {
		if err := a.grant(state, request, &kv.Operation{}); !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	key := meta.ClassAdvisoryWait.Key(a.inode, a.incarnation.ID, waiterSequence.Add(1))
	var enqueue, dequeue kv.Operation
	enqueue.Put(key, meta.AdvisoryLocks{request}.Encode())
	dequeue.Delete(key)
	revision, err := a.incarnation.Committer.Commit(&enqueue)
	if err != nil {
		return err
	}
	if err := a.waitInQueue(ctx, request, key, revision, &dequeue); err != nil {
		a.incarnation.Committer.DeferRelease(&dequeue)
		return err
	}
	return nil
}

func (a Advisory) waitInQueue(ctx context.Context, request meta.AdvisoryLock, key string, revision int64, dequeue *kv.Operation) error {
	own := HeldLock{request, a.incarnation.ID}
	var recalledRevision int64
	for poller := (queuePoller{incarnation: a.incarnation}); ; {
		state, err := a.readState(ctx)
		if err != nil {
			return err
		}
		var blockers []uint64
		if conflict := a.findConflict(state, own); conflict != nil {
			blockers = append(blockers, conflict.Incarnation)
			if err := a.recallDelegations(state, &recalledRevision); err != nil {
				return err
			}
		}
		position := 0
		for _, pair := range state.queue {
			requests, err := meta.DecodeAdvisoryLocks(pair)
			if err != nil || len(requests) != 1 {
				return errors.Join(meta.ErrCorrupt, err)
			}
			earlier := HeldLock{requests[0], meta.GetKeyNumber(pair.Key, 1)}
			if isQueuedAhead(pair, key, revision) && earlier.conflictsWith(own) && !a.incarnation.IsKnownVoid(earlier.Incarnation) {
				position++
				if a.findConflict(state, earlier) == nil {
					blockers = append(blockers, earlier.Incarnation)
				}
			}
		}
		if len(blockers) == 0 {
			if err := a.grant(state, request, dequeue.Clone()); !errors.Is(err, kv.ErrConflict) {
				return err
			}
		}
		if err := poller.sleep(ctx, position, blockers); err != nil {
			return err
		}
	}
}

func (a Advisory) grant(state *advisoryState, request meta.AdvisoryLock, operation *kv.Operation) error {
	locks := AddRange(state.own, request)
	if len(locks) > maxAdvisoryLocks {
		return syscall.ENOLCK
	}
	operation.RequireNoneNewer(kv.Prefix(meta.ClassAdvisory.Key(a.inode)), state.revision)
	commit := func() error { return a.replaceOwnLocks(state, locks, operation, len(state.queue) == 0) }
	if a.WrapGrant != nil {
		return a.WrapGrant(commit)
	}
	return commit()
}

// Unlock removes ranges from the locks of their owners. It first calls prepare, at least
// once, with whether another incarnation is waiting for a lock on the inode.
func (a Advisory) Unlock(ctx context.Context, ranges meta.AdvisoryLocks, prepare func(hasRemoteWaiter bool)) error {
	return a.removeOwnLocks(ctx, func(state *advisoryState) meta.AdvisoryLocks {
		prepare(slices.ContainsFunc(state.queue, func(pair kv.Pair) bool { return meta.GetKeyNumber(pair.Key, 1) != a.incarnation.ID }))
		return RemoveRanges(state.own, ranges)
	})
}

// UnlockOtherType removes the locks of the request's owner that differ from it in type.
func (a Advisory) UnlockOtherType(ctx context.Context, request meta.AdvisoryLock) error {
	return a.removeOwnLocks(ctx, func(state *advisoryState) meta.AdvisoryLocks {
		return slices.DeleteFunc(slices.Clone(state.own), func(lock meta.AdvisoryLock) bool {
			return haveSameOwner(lock, request) && lock.IsExclusive != request.IsExclusive
		})
	})
}

func (a Advisory) removeOwnLocks(ctx context.Context, remove func(*advisoryState) meta.AdvisoryLocks) error {
	for {
		state, err := a.getState(ctx)
		if err != nil {
			return err
		}
		locks := remove(state)
		if slices.Equal(locks, state.own) {
			return nil
		}
		if err := a.replaceOwnLocks(state, locks, &kv.Operation{}, false); errors.Is(err, kv.ErrStoreFull) {
			_ = wait.Sleep(ctx, kv.StoreFullRetryDelay) // A close cannot be repeated. The next read reports ctx.
		} else if !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

func (a Advisory) storeOwnLocks(state *advisoryState, locks meta.AdvisoryLocks, operation *kv.Operation) (revision int64, err error) {
	operation.RequireRevision(a.getOwnKey(), state.ownRevision)
	if len(locks) == 0 {
		operation.Delete(a.getOwnKey())
	} else {
		operation.Put(a.getOwnKey(), locks.Encode())
	}
	return a.incarnation.Committer.Commit(operation)
}
