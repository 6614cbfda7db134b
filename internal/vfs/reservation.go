package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

// ticketHoldTimeout is how long a transaction keeps its tickets while it waits for another. It doubles each
// time it expires, so that a change of several contended inodes is not starved.
const ticketHoldTimeout = 250 * time.Millisecond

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
		if tickets := r.tickets.Swap(nil); tickets != nil {
			t.tickets = *tickets
		}
	}
}

// waitForTicket returns kv.ErrConflict once ticketRequest is satisfied or obsolete, or ErrStalled. A long wait
// releases the transaction's other tickets, so that a dead holder of n blocks no call on their inodes.
func (t *transaction) waitForTicket(n *inode) (*lock.Ticket, error) {
	request, yieldsAt := t.ticketRequest, t.session.Now()+ticketHoldTimeout<<t.yieldCount
	request.IsExclusive = true
	request.CheckTimeouts = func() (time.Duration, error) {
		delay, err := t.checkStall()
		switch yieldDelay := yieldsAt - t.session.Now(); {
		case len(t.tickets) == 0:
		case yieldDelay <= 0:
			t.releaseTickets()
			t.yieldCount++
		case delay == 0 || yieldDelay < delay:
			delay = yieldDelay
		}
		return delay, err
	}
	return t.session.locks.WaitForTicket(t.ctx, n.number, request)
}

// checkStall returns the rest of the stall timeout, which starts with its first call, or 0 if none applies.
func (t *transaction) checkStall() (remaining time.Duration, _ error) {
	policy, now := t.stallPolicy, t.session.Now()
	if policy == nil || policy.Timeout == 0 {
		return 0, nil
	} else if t.stallsAt = cmp.Or(t.stallsAt, now+policy.Timeout); now < t.stallsAt {
		return t.stallsAt - now, nil
	}
	if t.stallPolicy = nil; policy.IsRetriable == nil || policy.IsRetriable() {
		return 0, ErrStalled
	}
	return 0, nil
}

// ticketWaits describes this node's changes of an inode that wait for a ticket.
type ticketWaits struct {
	count atomic.Int32
	// startedAt is the boot time since which count has been positive.
	startedAt atomic.Int64
}

func (s *session) countTicketWait(inodes []*inode) (endWait func()) {
	for _, n := range inodes {
		if n.ticketWaits.count.Load() == 0 {
			n.ticketWaits.startedAt.Store(int64(s.Now()))
		}
		n.ticketWaits.count.Add(1)
	}
	return func() {
		for _, n := range inodes {
			n.ticketWaits.count.Add(-1)
		}
	}
}

// HasStalledChange reports whether this node's changes of an inode have been waiting for locks for at least timeout.
func (fs *FileSystem) HasStalledChange(number uint64, timeout time.Duration) bool {
	n := fs.table.find(number)
	return n != nil && n.ticketWaits.count.Load() > 0 && fs.config.Membership.Now()-time.Duration(n.ticketWaits.startedAt.Load()) >= timeout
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

// Reservation holds the tickets of the inodes in a Scope, so no other node locks those inodes or
// rebinds their names. Whoever swaps out tickets owns them.
type Reservation struct {
	session *session
	tickets atomic.Pointer[map[*inode]*lock.Ticket]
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
			reservation.tickets.Store(&t.tickets)
			return reservation, nil
		} else if !errors.Is(err, kv.ErrConflict) {
			t.releaseTickets()
			return nil, err
		}
	}
}

// reserveScope returns kv.ErrConflict after a wait, during which the scope may have changed.
func (t *transaction) reserveScope(scope Scope) error {
	unsorted, err := t.listLocks(scope)
	if err != nil || len(unsorted) == 0 {
		t.releaseTickets()
		return err
	}
	inodes := slices.Compact(sortInodes(unsorted...))
	if !slices.ContainsFunc(inodes, func(n *inode) bool { return t.tickets[n] == nil }) {
		return nil
	}
	// A rename that has a ticket takes the source as published. Appends may queue behind a ticket.
	if t.releaseTickets(); scope.Inode != 0 || scope.Source != scope.Target {
		if err := t.session.publishBeforeChange(t.ctx, unsorted[0]); err != nil {
			return err
		} else if err := t.requireNoBufferedAppends(unsorted[0]); err != nil {
			return err
		}
	}
	if err := t.waitForTickets(inodes); err != nil {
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
	if tickets := r.tickets.Swap(nil); tickets != nil {
		(&transaction{session: r.session, tickets: *tickets}).releaseTickets()
	}
}
