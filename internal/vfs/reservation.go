package vfs

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

// turnHoldTimeout is how long a transaction keeps its turns while it waits for another. It doubles each
// time it expires, so that a change of several contended inodes is not starved.
const turnHoldTimeout = 250 * time.Millisecond

// ErrStalled reports that a change has had no effect, because a lock stayed with another node for
// StallPolicy.Timeout.
var ErrStalled = errors.New("another node has not released a lock")

// StallPolicy moves a change's wait for other nodes' locks into a call of Reserve.
type StallPolicy struct {
	// Timeout, if not 0, limits the wait.
	Timeout time.Duration
	// IsRetriable, if not nil, is called at the timeout. If it reports false, the wait continues.
	IsRetriable func() bool
	// Reservation, if not nil, is consumed.
	Reservation *Reservation
}

type stallPolicyKey struct{}

// WithStallPolicy returns a context for one change that follows policy.
func WithStallPolicy(ctx context.Context, policy *StallPolicy) context.Context {
	return context.WithValue(ctx, stallPolicyKey{}, policy)
}

// applyStallPolicy runs before the first attempt.
func (t *transaction) applyStallPolicy() {
	if t.stallPolicy, _ = t.ctx.Value(stallPolicyKey{}).(*StallPolicy); t.stallPolicy == nil {
		return
	}
	if r := t.stallPolicy.Reservation; r != nil && r.session == t.session {
		t.awaitedAppends = r.awaitedAppends
		if turns := r.turns.Swap(nil); turns != nil {
			t.turns = *turns
		}
	}
}

// waitForTurn returns kv.ErrConflict once isTurnObsolete reports true, or ErrStalled. A long wait
// releases the transaction's other turns, so that a dead holder of n blocks no call on their inodes.
func (t *transaction) waitForTurn(n *inode) (*lock.Turn, error) {
	isStalled, yieldsAt := false, t.session.Now()+turnHoldTimeout<<t.yieldCount
	turn, err := lock.WaitForTurn(t.ctx, t.session.Incarnation, n.number, true, func(record *meta.Inode) bool {
		if len(t.turns) > 0 && t.session.Now() >= yieldsAt {
			t.releaseTurns()
			t.yieldCount++
		}
		isStalled = t.hasStalled()
		return isStalled || (t.isTurnObsolete != nil && t.isTurnObsolete(record))
	})
	if isStalled {
		return nil, ErrStalled
	}
	return turn, err
}

// hasStalled measures the timeout from its first call.
func (t *transaction) hasStalled() bool {
	switch policy := t.stallPolicy; {
	case policy == nil || policy.Timeout == 0:
	case t.stallsAt == 0:
		t.stallsAt = t.session.Now() + policy.Timeout
	case t.session.Now() >= t.stallsAt:
		t.stallPolicy = nil
		return policy.IsRetriable == nil || policy.IsRetriable()
	}
	return false
}

// turnWaits describes this node's changes of an inode that wait for a turn.
type turnWaits struct {
	count atomic.Int32
	// startedAt is the boot time since which count has been positive.
	startedAt atomic.Int64
}

func (s *session) countTurnWait(inodes []*inode) (endWait func()) {
	for _, n := range inodes {
		if n.turnWaits.count.Load() == 0 {
			n.turnWaits.startedAt.Store(int64(s.Now()))
		}
		n.turnWaits.count.Add(1)
	}
	return func() {
		for _, n := range inodes {
			n.turnWaits.count.Add(-1)
		}
	}
}

// HasStalledChange reports whether this node's changes of an inode have been waiting for locks for at least timeout.
func (fs *FileSystem) HasStalledChange(number uint64, timeout time.Duration) bool {
	n := fs.table.find(number)
	return n != nil && n.turnWaits.count.Load() > 0 && fs.config.Membership.Now()-time.Duration(n.turnWaits.startedAt.Load()) >= timeout
}

// Name is an entry of a directory.
type Name struct {
	Parent uint64
	Name   string
}

// Scope identifies the inodes that a change edits: Inode if that is not 0, and otherwise those that
// Source and Target lead to. For a removal the two names are equal.
type Scope struct {
	Inode          uint64
	Source, Target Name
}

// Reservation holds the turns of the inodes in a Scope, so no other node locks those inodes or
// rebinds their names. Whoever swaps out turns owns them.
type Reservation struct {
	session *session
	turns   atomic.Pointer[map[*inode]*lock.Turn]
	// awaitedAppends passes to the transaction.
	awaitedAppends []uint64
}

// Reserve waits for the locks that a change of scope has to recall. Other nodes wait until the result
// is consumed or released. It is empty if scope.Source does not exist.
func (fs *FileSystem) Reserve(ctx context.Context, scope Scope) (*Reservation, error) {
	s, err := fs.getSession(ctx)
	if err != nil {
		return nil, err
	}
	t := &transaction{session: s, ctx: ctx, isFresh: true}
	for {
		err := t.reserveScope(scope)
		if t.releaseReferences(); err == nil {
			reservation := &Reservation{session: s, awaitedAppends: t.awaitedAppends}
			reservation.turns.Store(&t.turns)
			return reservation, nil
		} else if !errors.Is(err, kv.ErrConflict) {
			t.releaseTurns()
			return nil, err
		}
	}
}

// reserveScope returns kv.ErrConflict after a wait, during which the scope may have changed.
func (t *transaction) reserveScope(scope Scope) error {
	unsorted, err := t.listLocks(scope)
	if err != nil || len(unsorted) == 0 {
		t.releaseTurns()
		return err
	}
	inodes := slices.Compact(sortInodes(unsorted...))
	if !slices.ContainsFunc(inodes, func(n *inode) bool { return t.turns[n] == nil }) {
		return nil
	}
	// A rename that has a turn takes the source as published. Appends may queue behind a turn.
	if t.releaseTurns(); scope.Inode != 0 || scope.Source != scope.Target {
		if err := t.session.publishBeforeChange(t.ctx, unsorted[0]); err != nil {
			return err
		} else if err := t.requireNoBufferedAppends(unsorted[0]); err != nil {
			return err
		}
	}
	if err := t.waitForTurns(inodes); err != nil {
		return err
	}
	return kv.ErrConflict
}

// listLocks returns the inodes of scope, starting with the source, the children locks that can cover them,
// and the time leases of the directories that change.
func (t *transaction) listLocks(scope Scope) ([]*inode, error) {
	inodes, err := t.listInodes(scope)
	for _, n := range inodes {
		v, err := t.session.fs.readView(t.ctx, n, 0, 0)
		if isGone(err) && scope.Inode == 0 {
			return nil, kv.ErrConflict
		} else if err != nil {
			return nil, err
		} else if v.record.Name != "" {
			inodes = append(inodes, t.acquire(meta.GetChildrenLock(v.record.Parent)))
		}
	}
	for _, directory := range []uint64{scope.Source.Parent, scope.Target.Parent} {
		if directory != 0 && len(inodes) > 0 {
			inodes = append(inodes, t.acquire(meta.GetTimeLease(directory)))
		}
	}
	return inodes, err
}

func (t *transaction) listInodes(scope Scope) ([]*inode, error) {
	if scope.Inode != 0 {
		return []*inode{t.acquire(scope.Inode)}, nil
	}
	bindings, err := t.resolve(nameKey{scope.Source.Parent, scope.Source.Name}, nameKey{scope.Target.Parent, scope.Target.Name})
	if err != nil || bindings[0].inode == nil {
		return nil, err
	} else if bindings[1].inode == nil {
		return []*inode{bindings[0].inode}, nil
	}
	return []*inode{bindings[0].inode, bindings[1].inode}, nil
}

// Release gives up the reservation, unless it was consumed.
func (r *Reservation) Release() {
	if turns := r.turns.Swap(nil); turns != nil {
		(&transaction{session: r.session, turns: *turns}).releaseTurns()
	}
}
