package lock

import (
	"context"
	"errors"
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
)

// AdvisoryTable tracks the inodes on which an incarnation has recently granted advisory locks.
//
// A delegation is the sole right to grant advisory locks on an inode. Its holder changes its own locks in
// memory. Other nodes can only release theirs, and recall the delegation before any grant or test, so the
// holder's copy of their locks is a superset. The commit that returns the delegation stores the holder's locks.
type AdvisoryTable struct {
	incarnation *membership.Incarnation

	mutex      sync.Mutex
	activities map[uint64]*activity
}

// activity is the state of an inode for one activityPeriod. It stays in the table until its delegation is returned.
type activity struct {
	hasExclusiveLock atomic.Bool

	// mutex is held across the commits that take and return the delegation.
	mutex      wait.Mutex
	grantCount int
	hasEnded   bool
	// delegated is nil without the delegation. Each change replaces it.
	delegated *advisoryState
}

// NewAdvisoryTable returns an empty table.
func NewAdvisoryTable(incarnation *membership.Incarnation) *AdvisoryTable {
	return &AdvisoryTable{incarnation: incarnation, activities: map[uint64]*activity{}}
}

// GetAdvisory returns the advisory locks of an inode.
func (t *AdvisoryTable) GetAdvisory(inode uint64) Advisory { return Advisory{t, inode} }

func (a Advisory) findActivity() *activity {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.activities[a.inode]
}

func (a Advisory) findOrStartActivity() *activity {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.activities[a.inode] == nil {
		a.activities[a.inode] = &activity{mutex: wait.NewMutex()}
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
	next := &advisoryState{own: locks, ownRevision: state.ownRevision, foreign: state.foreign, isInMemory: true}
	var err error
	switch {
	case state == current.delegated:
		current.delegated = next
	case state.isInMemory || current.delegated != nil:
		return kv.ErrConflict
	case mayDelegate && current.grantCount > grantsBeforeDelegation && !current.hasEnded:
		if next.ownRevision, err = a.storeOwnLocks(state, meta.NewDelegation(), operation); err == nil {
			current.delegated = next
		}
	default:
		unlock()
		_, err = a.storeOwnLocks(state, locks, operation)
	}
	if err == nil {
		current.hasExclusiveLock.Store(slices.ContainsFunc(locks, func(lock meta.AdvisoryLock) bool { return lock.IsExclusive }))
	}
	return err
}

func (a Advisory) returnDelegation(ctx context.Context) error {
	_, err := a.returnDelegationWith(ctx, &kv.Operation{})
	return err
}

// returnDelegationWith commits operation only if this node holds the delegation, and reports whether it does.
func (a Advisory) returnDelegationWith(ctx context.Context, operation *kv.Operation) (wasDelegated bool, err error) {
	current := a.findActivity()
	if current == nil {
		return false, nil
	}
	if err := current.mutex.Lock(ctx); err != nil {
		return false, err
	}
	defer current.mutex.Unlock()
	if current.delegated == nil {
		return false, nil
	}
	if _, err = a.storeOwnLocks(current.delegated, current.delegated.own, operation); err == nil {
		current.delegated, current.grantCount = nil, 0
	}
	return true, err
}

func (a Advisory) getRecallKey(holder uint64) string {
	return meta.ClassRecall.Key(holder, meta.GetDelegationNumber(a.inode))
}

// ServeRecall returns the delegation and deletes its recall key. After a failure the key is reported again.
func (a Advisory) ServeRecall() {
	var operation kv.Operation
	operation.Delete(a.getRecallKey(a.incarnation.ID))
	if wasDelegated, err := a.returnDelegationWith(a.incarnation.Lifetime, &operation); !wasDelegated && err == nil {
		_, _ = a.incarnation.Committer.Commit(&operation)
	}
}

// recallDelegation asks for the delegation in state, if there is one and recalledRevision is not yet its revision.
func (a Advisory) recallDelegation(state *advisoryState, recalledRevision *int64) error {
	if state.delegate == 0 || state.delegationRevision == *recalledRevision {
		return nil
	}
	*recalledRevision = state.delegationRevision
	var operation kv.Operation
	operation.RequirePresent(meta.ClassMember.Key(state.delegate))
	operation.RequireRevision(meta.ClassAdvisory.Key(a.inode, state.delegate), state.delegationRevision)
	operation.Put(a.getRecallKey(state.delegate), nil)
	if _, err := a.incarnation.Committer.Commit(&operation); !errors.Is(err, kv.ErrConflict) {
		return err
	}
	return nil
}
