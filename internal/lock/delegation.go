package lock

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// A node takes the delegation of an inode with the grant that follows grantsBeforeDelegation others
	// within one activityPeriod, and returns it when that period ends.
	grantsBeforeDelegation = 3
	activityPeriod         = time.Second
)

// AdvisoryTable tracks the inodes on which an incarnation has recently granted advisory locks.
//
// The holder of a delegation changes its own locks in memory: all of them if the delegation is exclusive,
// and otherwise only shared ones. In the store the delegation is a lock of that type on the whole file,
// which other nodes recall when it conflicts with a request. So the holder's copy of their locks has every
// one that can conflict with its grants. The commit that returns the delegation stores the holder's locks.
type AdvisoryTable struct {
	incarnation   *membership.Incarnation
	waitForCloses func(ctx context.Context, inode uint64) error
	// noSharingUntil follows the recall of a shared delegation by activityPeriod. If readers took theirs
	// again at once, a writer might never find all of them returned.
	noSharingUntil atomic.Int64

	mutex      sync.Mutex
	activities map[uint64]*activity
}

// activity is the state of an inode for one activityPeriod. It stays in the table until its delegation is returned.
type activity struct {
	hasExclusiveLock atomic.Bool

	// mutex is held across the commits that take and return the delegation.
	mutex            wait.Mutex
	grantCount       int
	hadExclusiveLock bool
	hasEnded         bool
	// delegated is nil without the delegation. Each change replaces it.
	delegated *advisoryState
}

// NewAdvisoryTable returns an empty table. waitForCloses returns once the locks of an inode are released whose
// files were closed before its call.
func NewAdvisoryTable(incarnation *membership.Incarnation, waitForCloses func(ctx context.Context, inode uint64) error) *AdvisoryTable {
	return &AdvisoryTable{incarnation: incarnation, waitForCloses: waitForCloses, activities: map[uint64]*activity{}}
}

// GetAdvisory returns the advisory locks of an inode.
func (t *AdvisoryTable) GetAdvisory(inode uint64) Advisory {
	return Advisory{AdvisoryTable: t, inode: inode}
}

func (a Advisory) findActivity() *activity {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.activities[a.inode]
}

func (a Advisory) findOrStartActivity() *activity {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.activities[a.inode] == nil {
		a.activities[a.inode] = &activity{}
		go a.expireActivity(a.activities[a.inode])
	}
	return a.activities[a.inode]
}

func (a Advisory) expireActivity(current *activity) {
	for ctx := a.incarnation.Lifetime; wait.Sleep(ctx, activityPeriod) == nil; {
		current.mutex.MustLock()
		current.hasEnded = true
		if current.mutex.Unlock(); a.returnDelegation(ctx) == nil {
			a.mutex.Lock()
			delete(a.activities, a.inode)
			a.mutex.Unlock()
			return
		}
	}
}

// HasRecentExclusiveLock reports whether this node holds an exclusive lock and has been granted a lock
// within activityPeriod. The result is a hint.
func (a Advisory) HasRecentExclusiveLock() bool {
	current := a.findActivity()
	return current != nil && current.hasExclusiveLock.Load()
}

// getDelegatedState returns nil unless this node holds the delegation.
func (a Advisory) getDelegatedState(ctx context.Context) (*advisoryState, error) {
	current := a.findActivity()
	if current == nil {
		return nil, nil
	}
	if err := current.mutex.Lock(ctx); err != nil {
		return nil, err
	}
	state := current.delegated
	if current.mutex.Unlock(); state == nil {
		return nil, nil
	}
	return state, a.incarnation.WaitUntilValid(ctx)
}

// replaceOwnLocks returns kv.ErrConflict if this node's locks have changed since state. Under the delegation it
// ignores operation. If mayDelegate, operation must require that no lock was granted since state.
func (a Advisory) replaceOwnLocks(state *advisoryState, locks meta.AdvisoryLocks, operation *kv.Operation, mayDelegate bool) error {
	current := a.findOrStartActivity()
	current.mutex.MustLock()
	unlock := sync.OnceFunc(current.mutex.Unlock)
	defer unlock()
	if mayDelegate {
		current.grantCount++
	}
	hasExclusiveLock := slices.ContainsFunc(locks, func(lock meta.AdvisoryLock) bool { return lock.IsExclusive })
	current.hadExclusiveLock = current.hadExclusiveLock || hasExclusiveLock
	next := &advisoryState{own: locks, ownRevision: state.ownRevision, foreign: state.foreign, isInMemory: true, isSharedOnly: state.isSharedOnly}
	var err error
	switch {
	case state == current.delegated:
		current.delegated = next
	case state.isInMemory || current.delegated != nil:
		return kv.ErrConflict
	case mayDelegate && a.shouldDelegate(current, state):
		next.isSharedOnly = !current.hadExclusiveLock
		if next.ownRevision, err = a.storeOwnLocks(state, meta.NewDelegation(!next.isSharedOnly), operation); err == nil {
			current.delegated = next
		}
	default:
		unlock()
		_, err = a.storeOwnLocks(state, locks, operation)
	}
	if err == nil {
		current.hasExclusiveLock.Store(hasExclusiveLock)
	}
	return err
}

// shouldDelegate requires current.mutex.
func (a Advisory) shouldDelegate(current *activity, state *advisoryState) bool {
	switch {
	case current.grantCount <= grantsBeforeDelegation || current.hasEnded:
		return false
	case current.hadExclusiveLock:
		return len(state.foreignDelegations) == 0
	}
	return a.incarnation.Now() >= time.Duration(a.noSharingUntil.Load())
}

func (a Advisory) returnDelegation(ctx context.Context) error {
	_, err := a.returnDelegationWith(ctx, &kv.Operation{})
	return err
}

// returnDelegationWith commits operation only if this node holds a delegation, whose last state it returns.
func (a Advisory) returnDelegationWith(ctx context.Context, operation *kv.Operation) (returned *advisoryState, err error) {
	current := a.findActivity()
	if current == nil {
		return nil, nil
	}
	if err := current.mutex.Lock(ctx); err != nil {
		return nil, err
	}
	defer current.mutex.Unlock()
	if returned = current.delegated; returned == nil {
		return nil, nil
	}
	if _, err = a.storeOwnLocks(returned, returned.own, operation); err == nil {
		current.delegated, current.grantCount = nil, 0
	}
	return returned, err
}

func (a Advisory) getRecallKey(holder uint64) string {
	return meta.ClassRecall.Key(holder, meta.GetDelegationNumber(a.inode))
}

// ServeRecall completes pending closes, returns the delegation, and deletes the recall key that was read at
// revision. After a failure the key is reported again.
func (a Advisory) ServeRecall(revision int64) {
	if a.waitForCloses(a.incarnation.Lifetime, a.inode) != nil {
		return
	}
	var operation kv.Operation
	operation.RequireRevision(a.getRecallKey(a.incarnation.ID), revision)
	operation.Delete(a.getRecallKey(a.incarnation.ID))
	if returned, err := a.returnDelegationWith(a.incarnation.Lifetime, &operation); returned == nil && err == nil {
		_, _ = a.incarnation.Committer.Commit(&operation)
	} else if returned != nil && returned.isSharedOnly {
		a.noSharingUntil.Store(int64(a.incarnation.Now() + activityPeriod))
	}
}

// recallDelegations asks for the delegations in state that are newer than recalledRevision, and advances that.
// A recall that is lost only makes the caller wait for the end of the holder's activityPeriod.
func (a Advisory) recallDelegations(state *advisoryState, recalledRevision *int64) error {
	var recalls errgroup.Group
	for _, pair := range state.foreignDelegations {
		if pair.ModRevision > *recalledRevision {
			recalls.Go(func() error { return a.recallDelegation(pair) })
		}
	}
	*recalledRevision = state.revision
	return recalls.Wait()
}

func (a Advisory) recallDelegation(delegation kv.Pair) error {
	var operation kv.Operation
	operation.RequireRevision(delegation.Key, delegation.ModRevision)
	if _, err := a.createRecall(meta.GetKeyNumber(delegation.Key, 1), &operation); !errors.Is(err, kv.ErrConflict) {
		return err
	}
	return nil
}
