package lock

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// A node with minWaitersForTimeSlice equal requests takes the delegation with the first grant, and serves no recall
	// until its queue is empty or timeSlice has passed. Their hand-overs then need no commit.
	minWaitersForTimeSlice = 3
	timeSlice              = 5 * time.Millisecond
)

// AdvisoryTable tracks the inodes on which an incarnation has recently granted advisory locks.
//
// The holder of a delegation changes its own locks in memory: all of them if the delegation is exclusive,
// and otherwise only shared ones. In the store the delegation is a lock of that type on the whole file,
// which other nodes recall when it conflicts with a request. So the holder's copy of their locks has every
// one that can conflict with its grants. The commit that returns the delegation stores the holder's locks.
type AdvisoryTable struct {
	manager       *Manager
	incarnation   *membership.Incarnation
	waitForCloses func(ctx context.Context, inode uint64) error
	// noSharingUntil follows the recall of a shared delegation by activityPeriod. If readers took theirs
	// again at once, a writer might never find all of them returned.
	noSharingUntil atomic.Int64

	mutex      sync.Mutex
	activities map[uint64]*activity
	queues     map[uint64]*advisoryQueue
	// nextRecalls has an entry while a goroutine runs the recalls of a target. It is nil if no caller waits for another.
	nextRecalls  map[recallTarget]*recallRound
	reservations reservations
}

// activity is the state of an inode for one activityPeriod. It stays in the table until its delegation is returned.
type activity struct {
	hasExclusiveLock atomic.Bool
	// contendedState follows a grant for which other nodes were queued. It may be out of date, and saves the unlock its read.
	contendedState atomic.Pointer[advisoryState]

	// mutex is held across the commits that take and return the delegation.
	mutex            wait.Mutex
	grantCount       int
	hadExclusiveLock bool
	hasEnded         bool
	// timeSliceEnd is a boot time.
	timeSliceEnd time.Duration
	// delegated is nil without the delegation. Each change replaces it.
	delegated *advisoryState
}

// NewAdvisoryTable returns an empty table. waitForCloses returns once the locks of an inode are released whose
// files were closed before its call.
func NewAdvisoryTable(manager *Manager, waitForCloses func(ctx context.Context, inode uint64) error) *AdvisoryTable {
	return &AdvisoryTable{
		manager: manager, incarnation: manager.incarnation, waitForCloses: waitForCloses,
		activities: map[uint64]*activity{}, queues: map[uint64]*advisoryQueue{}, nextRecalls: map[recallTarget]*recallRound{},
		reservations: reservations{claims: map[uint64]chan struct{}{}},
	}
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

// replaceOwnLocks returns kv.ErrConflict if this node's locks have changed since state.
func (a Advisory) replaceOwnLocks(state *advisoryState, change lockChange) error {
	locks, mayDelegate := change.locks, change.isGrant && len(state.queue) == 0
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
	case (mayDelegate || change.startsTimeSlice) && !slices.ContainsFunc(locks, meta.AdvisoryLock.IsExecution) && a.shouldDelegate(current, state, change.startsTimeSlice):
		next.isSharedOnly, change.locks = !current.hadExclusiveLock, meta.NewDelegation(current.hadExclusiveLock)
		if next.ownRevision, err = a.storeOwnLocks(state, change, &kv.Operation{}); err == nil {
			if current.delegated = next; change.startsTimeSlice {
				current.timeSliceEnd = a.incarnation.Now() + timeSlice
			}
		}
	case a.tryClaim(state, change):
	default:
		unlock()
		_, err = a.storeOwnLocks(state, change, &kv.Operation{})
	}
	if err == nil {
		current.hasExclusiveLock.Store(hasExclusiveLock)
		a.manager.wakeListeners(a.getQueueTopic())
	}
	return err
}

// shouldDelegate requires current.mutex.
func (a Advisory) shouldDelegate(current *activity, state *advisoryState, startsTimeSlice bool) bool {
	switch {
	case (current.grantCount <= grantsBeforeDelegation && !startsTimeSlice) || current.hasEnded:
		return false
	case current.hadExclusiveLock:
		return len(state.delegates) == 0
	}
	return startsTimeSlice || a.incarnation.Now() >= time.Duration(a.noSharingUntil.Load())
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
	if _, err = a.storeOwnLocks(returned, lockChange{locks: returned.own}, operation); err == nil {
		defer a.manager.wakeListeners(a.getQueueTopic())
		current.delegated, current.grantCount = nil, 0
	}
	return returned, err
}

func (a Advisory) waitForTimeSlice() {
	current, q := a.findActivity(), a.findQueue()
	if current == nil || q == nil {
		return
	}
	current.mutex.MustLock()
	remaining := current.timeSliceEnd - a.incarnation.Now()
	if current.mutex.Unlock(); remaining > 0 {
		select {
		case <-q.drained:
		case <-time.After(remaining):
		}
	}
}

// ServeRecall completes pending closes, returns the delegation, and acknowledges recall. After a failure
// the key is reported again.
func (a Advisory) ServeRecall(recall kv.Pair) {
	if a.completeCloses(a.incarnation.Lifetime) != nil {
		return
	}
	a.waitForTimeSlice()
	var operation kv.Operation
	PlanAcknowledgement(&operation, recall)
	if returned, err := a.returnDelegationWith(a.incarnation.Lifetime, &operation); returned == nil && err == nil {
		_, _ = a.incarnation.Committer.Commit(&operation)
	} else if returned != nil && returned.isSharedOnly {
		a.noSharingUntil.Store(int64(a.incarnation.Now() + activityPeriod))
	}
}
