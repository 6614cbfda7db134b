package vfs

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

// ticketHoldTimeout is how long a transaction keeps its tickets while it waits for another. It doubles each
// time it expires, so that a change of several contended inodes is not starved.
const ticketHoldTimeout = 250 * time.Millisecond

// scopeLifetime is the wait after which Reserve resolves its scope a second time.
const scopeLifetime = 250 * time.Millisecond

// ErrStalled reports that a change has had no effect, because a lock stayed with another node for
// StallPolicy.Timeout.
var ErrStalled = errors.New("another node has not released a lock")

// StallPolicy moves a change's wait for other nodes' locks into a call of Reserve.
type StallPolicy struct {
	// Timeout, if not 0, limits the wait.
	Timeout time.Duration
	// IsRetriable, if not nil, is called at the timeout. If it reports false, the wait continues.
	IsRetriable func() bool
}

type stallPolicyKey struct{}

// WithStallPolicy returns a context for one change that follows policy.
func WithStallPolicy(ctx context.Context, policy *StallPolicy) context.Context {
	return context.WithValue(ctx, stallPolicyKey{}, policy)
}

// applyStallPolicy runs before the first attempt.
func (t *transaction) applyStallPolicy() {
	t.stallPolicy, _ = t.ctx.Value(stallPolicyKey{}).(*StallPolicy)
}

// satisfactionPollInterval covers a lock that this node has taken without the end of a ticket. A truncation that stayed in the
// queue would block the writeback that the recall of that lock needs.
const satisfactionPollInterval = 100 * time.Millisecond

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
		if request.IsSatisfied == nil || err != nil {
			return delay, err
		} else if request.IsSatisfied() {
			return 0, kv.ErrConflict
		}
		return min(cmp.Or(delay, satisfactionPollInterval), satisfactionPollInterval), nil
	}
	return t.session.locks.WaitForTicket(t.ctx, n.number, request)
}

// takeTicketRecord returns the current record of n on the first call after its ticket was issued, or nil. Until the
// ticket ends, only this node can change it, unless it is in shared append mode.
func (t *transaction) takeTicketRecord(n *inode, ticket *lock.Ticket) *meta.Inode {
	if ticket == nil || ticket.Record == nil || ticket.Record.SharedAppend || ticket.Record.Links == 0 {
		return nil
	}
	t.session.fs.observe(n, ticket.Record, ticket.Revision)
	ticket.Record = nil
	return n.record.Load()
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
	// successor is the lock.Ticket.Successor from the latest exclusive lock, or 0.
	successor atomic.Uint64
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
	// KeepsTarget means that the inode under Target, if any, gets a new name too.
	KeepsTarget bool
}

// Reserve waits for the locks that a change of scope has to recall. It holds no ticket for the change, which
// may first need a kernel lock of a call that waits for that ticket. See lock.Manager.Reserve.
// The change repeats every check, because it may belong to a later call.
func (fs *FileSystem) Reserve(ctx context.Context, scope Scope) error {
	s, err := fs.getSession(ctx)
	if err != nil {
		return err
	}
	for t := (&transaction{session: s, ctx: ctx, isFresh: true, isReservation: true}); ; {
		start := s.Now()
		err := t.reserveScope(scope)
		if t.releaseReferences(); err == nil && (s.Now()-start < scopeLifetime || t.attempt > 0) {
			return nil
		} else if err == nil {
			t.attempt++
		} else if !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

func (t *transaction) reserveScope(scope Scope) error {
	inodes, err := t.listLocks(scope)
	if err != nil || len(inodes) == 0 {
		return err
	}
	published := inodes[:1]
	if scope.KeepsTarget && len(inodes) > 1 && inodes[1].record.Load() != nil { // A lock has no record.
		published = inodes[:2]
	} else if scope.Inode == 0 && scope.Source == scope.Target {
		published = nil
	}
	for _, n := range published {
		if err := t.publishForReservation(n, scope); errors.Is(err, ErrIncompleteFile) {
			return nil // The rename reports it.
		} else if err != nil {
			return err
		}
	}
	var reservations errgroup.Group
	for _, n := range inodes {
		reservations.Go(func() error { return t.session.locks.Reserve(t.ctx, n.number) })
	}
	return reservations.Wait()
}

// publishForReservation publishes n, or the files below it. If it gets a new name, that ends the wait of waitUntilStall.
func (t *transaction) publishForReservation(n *inode, scope Scope) error {
	if scope.Inode == 0 && n.record.Load().IsDirectory() {
		return t.requireCompleteTree(n.number)
	} else if err := t.session.publishBeforeChange(t.ctx, n); err != nil {
		return err
	} else if err := t.requireNoBufferedAppends(n); err != nil || scope.Target.Name == "" {
		return err
	} else if err := t.requirePublishedStores(n); err != nil {
		return err
	}
	return t.session.propagateSize(t.ctx, n)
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
