package lock

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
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

// Advisory operates on the flock and fcntl locks of one inode. All state is in the store, where each
// incarnation has one key with its locks.
type Advisory struct {
	Incarnation *membership.Incarnation
	Inode       uint64
}

// advisoryState is the locks and the queue of an inode at a revision.
type advisoryState struct {
	revision    int64
	ownRevision int64
	own         meta.AdvisoryLocks
	held        []HeldLock
	queue       []kv.Pair
}

func (a Advisory) getOwnKey() string { return meta.ClassAdvisory.Key(a.Inode, a.Incarnation.ID) }

func (a Advisory) readState(ctx context.Context) (advisoryState, error) {
	snapshot, err := a.Incarnation.Client.Read(ctx, kv.List(meta.ClassAdvisory.Key(a.Inode)), kv.List(meta.ClassAdvisoryWait.Key(a.Inode)))
	if err != nil {
		return advisoryState{}, err
	}
	state := advisoryState{revision: snapshot.Revision, queue: snapshot.Results[1].Pairs}
	for _, pair := range snapshot.Results[0].Pairs {
		locks, err := meta.DecodeAdvisoryLocks(pair)
		if err != nil {
			return advisoryState{}, err
		}
		holder := meta.GetKeyNumber(pair.Key, 1)
		if holder == a.Incarnation.ID {
			state.own, state.ownRevision = locks, pair.ModRevision
		}
		for _, lock := range locks {
			if !a.Incarnation.IsKnownVoid(holder) {
				state.held = append(state.held, HeldLock{lock, holder})
			}
		}
	}
	return state, nil
}

func (s advisoryState) findConflict(request HeldLock) (HeldLock, bool) {
	if index := slices.IndexFunc(s.held, request.conflictsWith); index >= 0 {
		return s.held[index], true
	}
	return HeldLock{}, false
}

// readConflict is readState and findConflict, ignoring the locks of fenced members.
func (a Advisory) readConflict(ctx context.Context, request meta.AdvisoryLock) (advisoryState, *HeldLock, error) {
	for {
		state, err := a.readState(ctx)
		conflict, isBlocked := state.findConflict(HeldLock{request, a.Incarnation.ID})
		if err != nil || !isBlocked {
			return state, nil, err
		}
		if isVoid, err := a.Incarnation.IsVoid(ctx, conflict.Incarnation); !isVoid {
			return state, &conflict, err
		}
	}
}

// FindConflict returns a lock that prevents request, or nil.
func (a Advisory) FindConflict(ctx context.Context, request meta.AdvisoryLock) (*HeldLock, error) {
	_, conflict, err := a.readConflict(ctx, request)
	return conflict, err
}

// TryLock acquires or converts a lock, or returns syscall.EAGAIN.
func (a Advisory) TryLock(ctx context.Context, request meta.AdvisoryLock) error {
	for attempt := 0; ; attempt++ {
		state, conflict, err := a.readConflict(ctx, request)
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
	key := meta.ClassAdvisoryWait.Key(a.Inode, a.Incarnation.ID, waiterSequence.Add(1))
	var enqueue, dequeue kv.Operation
	enqueue.Put(key, meta.AdvisoryLocks{request}.Encode())
	dequeue.Delete(key)
	revision, err := a.Incarnation.Committer.Commit(&enqueue)
	if err != nil {
		return err
	}
	if err := a.waitInQueue(ctx, request, key, revision, &dequeue); err != nil {
		a.Incarnation.Committer.DeferRelease(&dequeue)
		return err
	}
	return nil
}

func (a Advisory) waitInQueue(ctx context.Context, request meta.AdvisoryLock, key string, revision int64, dequeue *kv.Operation) error {
	own := HeldLock{request, a.Incarnation.ID}
	for poller := (queuePoller{incarnation: a.Incarnation}); ; {
		state, err := a.readState(ctx)
		if err != nil {
			return err
		}
		var blockers []uint64
		if conflict, isBlocked := state.findConflict(own); isBlocked {
			blockers = append(blockers, conflict.Incarnation)
		}
		position := 0
		for _, pair := range state.queue {
			requests, err := meta.DecodeAdvisoryLocks(pair)
			if err != nil || len(requests) != 1 {
				return errors.Join(meta.ErrCorrupt, err)
			}
			earlier := HeldLock{requests[0], meta.GetKeyNumber(pair.Key, 1)}
			if isQueuedAhead(pair, key, revision) && earlier.conflictsWith(own) && !a.Incarnation.IsKnownVoid(earlier.Incarnation) {
				position++
				if _, isBlocked := state.findConflict(earlier); !isBlocked {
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

func (a Advisory) grant(state advisoryState, request meta.AdvisoryLock, operation *kv.Operation) error {
	locks := addRange(state.own, request)
	if len(locks) > maxAdvisoryLocks {
		return syscall.ENOLCK
	}
	operation.RequireNoneNewer(kv.Prefix(meta.ClassAdvisory.Key(a.Inode)), state.revision)
	return a.storeOwnLocks(state, locks, operation)
}

// Unlock removes the request's range from the locks of its owner. It first calls prepare, at least
// once, with whether another incarnation is waiting for a lock on the inode.
func (a Advisory) Unlock(ctx context.Context, request meta.AdvisoryLock, prepare func(hasRemoteWaiter bool)) error {
	return a.removeOwnLocks(ctx, func(state advisoryState) meta.AdvisoryLocks {
		prepare(slices.ContainsFunc(state.queue, func(pair kv.Pair) bool { return meta.GetKeyNumber(pair.Key, 1) != a.Incarnation.ID }))
		return removeRange(state.own, request)
	})
}

// UnlockOtherType removes the locks of the request's owner that differ from it in type.
func (a Advisory) UnlockOtherType(ctx context.Context, request meta.AdvisoryLock) error {
	return a.removeOwnLocks(ctx, func(state advisoryState) meta.AdvisoryLocks {
		return slices.DeleteFunc(slices.Clone(state.own), func(lock meta.AdvisoryLock) bool {
			return haveSameOwner(lock, request) && lock.IsExclusive != request.IsExclusive
		})
	})
}

func (a Advisory) removeOwnLocks(ctx context.Context, remove func(advisoryState) meta.AdvisoryLocks) error {
	for {
		state, err := a.readState(ctx)
		if err != nil {
			return err
		}
		locks := remove(state)
		if slices.Equal(locks, state.own) {
			return nil
		}
		if err := a.storeOwnLocks(state, locks, &kv.Operation{}); errors.Is(err, kv.ErrStoreFull) {
			_ = wait.Sleep(ctx, kv.StoreFullRetryDelay) // A close cannot be repeated. The next read reports ctx.
		} else if !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

func (a Advisory) storeOwnLocks(state advisoryState, locks meta.AdvisoryLocks, operation *kv.Operation) error {
	operation.RequireRevision(a.getOwnKey(), state.ownRevision)
	if len(locks) == 0 {
		operation.Delete(a.getOwnKey())
	} else {
		operation.Put(a.getOwnKey(), locks.Encode())
	}
	_, err := a.Incarnation.Committer.Commit(operation)
	return err
}
