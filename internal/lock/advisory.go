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
	// WrapGrant, if not nil, runs each attempt to commit a grant. That attempt waits for no other holder. It can also grant other
	// requests for the inode, so WrapGrant must be equivalent for all of them.
	WrapGrant func(ctx context.Context, commit func() error) error
	// NoteGrant, if not nil, follows the commit inside WrapGrant. Its error is the result of the request.
	NoteGrant func() error
	// IsHolder means that the owner of the request holds a lock, so what blocks equal requests may not block this one.
	IsHolder bool
}

// advisoryState is the locks and the queue of an inode at a revision. It is immutable.
type advisoryState struct {
	revision    int64
	ownRevision int64
	own         meta.AdvisoryLocks
	foreign     []HeldLock
	queue       []queuedRequest
	// isInMemory means that the state comes from this node's delegation, and has no revision or queue.
	isInMemory bool
	// isSharedOnly means that this delegation is shared, so foreign may lack shared locks.
	isSharedOnly bool
	// isReserved means that the key at ownRevision is a reservation, which own omits.
	isReserved bool
	// delegates has the other incarnations that hold a delegation.
	delegates []uint64
}

// covers reports whether the state has every lock that can conflict with request.
func (s *advisoryState) covers(request meta.AdvisoryLock) bool {
	return (!s.isSharedOnly || !request.IsExclusive) && (!s.isInMemory || !request.IsExecution())
}

// lockChange describes a replacement of this node's locks on an inode.
type lockChange struct {
	locks meta.AdvisoryLocks
	// isGrant requires that no other node was granted a lock meanwhile.
	isGrant bool
	// queueKeys is sorted. They are deleted unless the change stays in memory.
	queueKeys []string
	// isClaim means that a reservation has excluded the grants of other nodes.
	isClaim bool
	// startsTimeSlice takes the delegation for the requests that wait on this node.
	startsTimeSlice bool
}

func (a Advisory) getOwnKey() string { return meta.ClassAdvisory.Key(a.inode, a.incarnation.ID) }

func (a Advisory) getState(ctx context.Context) (*advisoryState, error) {
	return a.getStateForClaim(ctx, false)
}

// getStateForClaim reads the store unless this node holds the delegation. It ends a reservation unless mayClaim, which only
// the goroutine of the inode's queue sets.
func (a Advisory) getStateForClaim(ctx context.Context, mayClaim bool) (*advisoryState, error) {
	if state, err := a.getDelegatedState(ctx); state != nil || err != nil {
		return state, err
	}
	for {
		state, err := a.readStoredState(ctx)
		switch {
		case err != nil || !state.own.IsDelegation():
			return state, err
		case !state.own.IsReservation():
			err = a.returnDelegation(ctx)
		case mayClaim && a.findClaim() == nil:
			state.own, state.isReserved = nil, true
			return state, nil
		default:
			err = a.endReservation(ctx, state.ownRevision)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (a Advisory) readStoredState(ctx context.Context) (*advisoryState, error) {
	snapshot, err := a.incarnation.Client.Read(ctx, kv.List(meta.ClassAdvisory.Key(a.inode)), kv.List(meta.ClassAdvisoryWait.Key(a.inode)))
	if err != nil {
		return nil, err
	}
	state := &advisoryState{revision: snapshot.Revision}
	if state.queue, err = a.decodeQueue(snapshot.Results[1].Pairs); err != nil {
		return nil, err
	}
	return state, a.decodeHolders(state, snapshot.Results[0].Pairs)
}

func (a Advisory) decodeHolders(state *advisoryState, pairs []kv.Pair) error {
	for _, pair := range pairs {
		locks, err := meta.DecodeAdvisoryLocks(pair)
		if err != nil {
			return err
		}
		if holder := meta.GetKeyNumber(pair.Key, 1); holder == a.incarnation.ID {
			state.own, state.ownRevision = locks, pair.ModRevision
		} else if !a.incarnation.IsKnownRevoked(holder) {
			if locks.IsDelegation() {
				state.delegates = append(state.delegates, holder)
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

// readConflict is getState and findConflict. It waits until no other node holds a delegation that conflicts
// with request, and appends the incarnations that it recalls to recalled.
func (a Advisory) readConflict(ctx context.Context, request meta.AdvisoryLock, recalled *[]uint64) (*advisoryState, *HeldLock, error) {
	for {
		state, err := a.getState(ctx)
		if err != nil {
			return nil, nil, err
		}
		switch conflict := a.findConflict(state, HeldLock{request, a.incarnation.ID}); {
		case !state.covers(request):
			err = a.returnDelegation(ctx)
		case conflict == nil || conflict.Incarnation == a.incarnation.ID:
			return state, conflict, nil
		case state.isInMemory: // The other node may have released that lock.
			err = a.returnDelegation(ctx)
		case conflict.IsDelegation():
			err, *recalled = a.recallHolders(ctx, state.delegates...), append(*recalled, state.delegates...)
		default:
			return state, conflict, nil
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
		if err := a.grantLock(ctx, state, request); !errors.Is(err, kv.ErrConflict) {
			return err
		}
		if err := wait.Backoff(ctx, attempt); err != nil {
			return err
		}
	}
}

func planGrant(state *advisoryState, request meta.AdvisoryLock) (lockChange, error) {
	change := lockChange{locks: AddRange(state.own, request), isGrant: true}
	if len(change.locks) > maxAdvisoryLocks {
		return lockChange{}, syscall.ENOLCK
	}
	return change, nil
}

func (a Advisory) grantLock(ctx context.Context, state *advisoryState, request meta.AdvisoryLock) error {
	change, err := planGrant(state, request)
	if err != nil {
		return err
	}
	return a.wrapGrant(ctx, func() error {
		if err := a.replaceOwnLocks(state, change); err != nil {
			return err
		}
		return a.noteGrant()
	})
}

func (a Advisory) wrapGrant(ctx context.Context, commit func() error) error {
	if a.WrapGrant != nil {
		return a.WrapGrant(ctx, commit)
	}
	return commit()
}

func (a Advisory) noteGrant() error {
	if a.NoteGrant != nil {
		return a.NoteGrant()
	}
	return nil
}

// Unlock removes ranges from the locks of their owners. It first calls prepare, at least
// once, with whether another incarnation is waiting for a lock on the inode.
func (a Advisory) Unlock(ctx context.Context, ranges meta.AdvisoryLocks, prepare func(hasRemoteWaiter bool)) error {
	return a.updateOwnLocks(ctx, func(state *advisoryState) meta.AdvisoryLocks {
		prepare(a.hasRemoteWaiter(state))
		return RemoveRanges(state.own, ranges)
	})
}

// UnlockOtherType removes the locks of the request's owner that differ from it in type.
func (a Advisory) UnlockOtherType(ctx context.Context, request meta.AdvisoryLock) error {
	return a.updateOwnLocks(ctx, func(state *advisoryState) meta.AdvisoryLocks {
		return slices.DeleteFunc(slices.Clone(state.own), func(lock meta.AdvisoryLock) bool {
			return haveSameOwner(lock, request) && lock.IsExclusive != request.IsExclusive
		})
	})
}

func (a Advisory) updateOwnLocks(ctx context.Context, update func(*advisoryState) meta.AdvisoryLocks) error {
	if current := a.findActivity(); current != nil {
		if state := current.contendedState.Swap(nil); state != nil && a.replaceOwnLocks(state, lockChange{locks: update(state)}) == nil {
			return nil
		}
	}
	for {
		state, err := a.getState(ctx)
		if err != nil {
			return err
		}
		locks := update(state)
		if slices.Equal(locks, state.own) {
			return nil
		}
		if err := a.replaceOwnLocks(state, lockChange{locks: locks}); errors.Is(err, kv.ErrStoreFull) {
			_ = wait.Sleep(ctx, kv.StoreFullRetryDelay) // A close cannot be repeated. The next read reports ctx.
		} else if !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

// storeOwnLocks commits change together with operation, and wakes the other nodes that can then proceed.
func (a Advisory) storeOwnLocks(state *advisoryState, change lockChange, operation *kv.Operation) (revision int64, err error) {
	if operation.RequireRevision(a.getOwnKey(), state.ownRevision); change.isGrant && !change.isClaim {
		operation.RequireNoneNewer(kv.Prefix(meta.ClassAdvisory.Key(a.inode)), state.revision)
	}
	if len(change.locks) == 0 {
		operation.Delete(a.getOwnKey())
	} else {
		operation.Put(a.getOwnKey(), change.locks.Encode())
	}
	next := *state
	if next.own, next.isReserved = change.locks, false; len(change.queueKeys) > 0 {
		for _, key := range change.queueKeys {
			operation.Delete(key)
		}
		next.queue = slices.DeleteFunc(slices.Clone(state.queue), func(r queuedRequest) bool {
			_, isDeleted := slices.BinarySearch(change.queueKeys, r.key)
			return isDeleted
		})
	}
	successors := a.listSuccessors(&next)
	successors = successors[:min(len(successors), maxInlineWakeUps)]
	addWakeUps(operation, a.getQueueTopic(), successors...)
	if next.ownRevision, err = a.commitWithReservation(operation, &next, successors); err != nil {
		return 0, err
	}
	if change.isGrant && !change.locks.IsDelegation() && a.hasRemoteWaiter(&next) {
		a.findOrStartActivity().contendedState.Store(&next)
	}
	if !change.isGrant || len(state.queue) > 0 || len(state.own) > 0 {
		go a.wakeSuccessors(successors)
	}
	return next.ownRevision, nil
}
