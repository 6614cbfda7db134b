package txn

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/wait"
)

// conflictsBeforeQueuing is how often a transaction loses a race before it queues for its inodes.
const conflictsBeforeQueuing = 4

// ErrNeedsTicket makes Run wait for the tickets of the attempt's inodes.
var ErrNeedsTicket = errors.New("an inode is locked by another node")

// editedInode is one record that an attempt writes.
type editedInode struct {
	inode *metacache.Inode
	// record is written at commit. A directory with no links is deleted instead.
	record *meta.Inode
	// previous is the version that record replaces, or nil.
	previous *meta.Inode
	receipt  completeness.Receipt
	// With mayTakeLease, leased is the result of Cache.AskForClosingLease.
	mayTakeLease bool
	leased       *metacache.LeasedEntry
}

// Transaction is an optimistic change to the namespace or to inodes.
//
// The first attempt plans from remembered records, which the operation's conditions verify. Later
// attempts read afresh, and if other nodes hold locks they first wait for a ticket on each inode.
type Transaction struct {
	// Operation takes the keys for which there is no method: locks, extents and appends.
	kv.Operation
	manager *Manager
	ctx     context.Context
	// now is the timestamp of the change.
	now     int64
	isFresh bool
	// KeepsMutex leaves the edited inode's mutex with the caller after a commit.
	KeepsMutex bool
	// DelaysWakeUp leaves it to the caller to wake GetSuccessor after a commit.
	DelaysWakeUp bool
	// KeepsWriters omits Files.StartEdit. The plan must refuse a record that has a lock or a mark, or limits reads.
	KeepsWriters bool
	// CanSkipCompaction makes Run return alloc.ErrContended instead of waiting for contended blocks after RequestEndOfSharedAppend.
	CanSkipCompaction bool
	// IsDeferred means that the kernel holds no lock of a directory during the commit.
	IsDeferred bool
	// PromisesVisibility means that the caller then waits until all kernels have the size and permissions of the edited inode.
	PromisesVisibility bool

	// resolved has the bindings that this attempt has read from the store.
	resolved []Binding
	edits    []editedInode
	touched  []*metacache.Inode
	// Victim is the inode that loses a name. Its edit does not depend on the publication of its buffer.
	Victim *metacache.Inode
	// These are set for one attempt, by RequireNoCycle and MakeBroadcastExclusive.
	rewritesTopology, isBroadcastExclusive bool
	// orphaned is the edited record that loses its last name.
	orphaned *meta.Inode
	// locked and referenced are released after each attempt.
	locked, referenced []*metacache.Inode
	// recordlessLocks are the children locks and time leases that need a ticket.
	recordlessLocks []*metacache.Inode
	// addedNames may be new.
	addedNames   []metacache.NameKey
	invalidation metacache.Invalidation

	attempt       int
	contentPolicy contentPolicy
	tickets       map[*metacache.Inode]*lock.Ticket
	// TicketRequest can end a wait for a ticket, which starts the next attempt. Its Offer applies only to the first wait.
	TicketRequest lock.TicketRequest
	stallPolicy   *StallPolicy
	stallsAt      time.Duration
	// yieldCount is how often tickets were released during a long wait for another.
	yieldCount int
	// compactionTarget must leave shared append mode before the next attempt.
	compactionTarget *metacache.Inode

	changeBuffer [maxEdits]Change
	// These back the results of Resolve, Edit and EditBound, which are valid until the next call.
	bindingBuffer             [maxEdits]Binding
	editedBuffer, boundBuffer [maxEdits]*meta.Inode
}

// maxEdits is the number of names, and of inodes, that one transaction can change.
const maxEdits = 2

var idleTransactions = sync.Pool{New: func() any { return new(Transaction) }}

// newTransaction returns an empty transaction, which the caller must recycle.
func (m *Manager) newTransaction(ctx context.Context) *Transaction {
	t := idleTransactions.Get().(*Transaction)
	t.manager, t.ctx = m, ctx
	return t
}

// clearSlice returns elements with length 0, and without references to its former content.
func clearSlice[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}

// recycle releases the tickets, and keeps the memory of the empty slices for another transaction.
func (t *Transaction) recycle() {
	t.ReleaseTickets()
	t.Reset()
	*t = Transaction{
		Operation: t.Operation, edits: t.edits, touched: t.touched, locked: t.locked, referenced: t.referenced,
		addedNames: t.addedNames, invalidation: t.invalidation,
	}
	idleTransactions.Put(t)
}

// Run commits the change that plan builds. An errno from plan is returned only if it rests on
// fresh reads, during which the names that plan has resolved stayed bound.
func (m *Manager) Run(ctx context.Context, plan func(*Transaction) error) error {
	t := m.newTransaction(ctx)
	t.stallPolicy, _ = ctx.Value(stallPolicyKey{}).(*StallPolicy)
	defer t.recycle()
	for ; ; t.attempt++ {
		if err := m.incarnation.WaitUntilValid(ctx); err != nil {
			return err
		}
		t.Reset()
		t.now, t.isFresh, t.KeepsMutex, t.Victim = m.config.Clock.GetNext(), t.attempt > 0, false, nil
		t.rewritesTopology, t.isBroadcastExclusive = false, false
		err := plan(t)
		if err == nil {
			err = t.commit()
		} else {
			err = t.confirmErrno(err)
		}
		recordlessLocks := t.endInvalidation()
		contended := append(t.unlockInodes(err == nil), recordlessLocks...)
		_, isErrno := errors.AsType[syscall.Errno](err)
		switch {
		case errors.Is(err, ErrNeedsTicket):
			endWait := m.countTicketWait(contended)
			err = t.waitForTickets(contended)
			endWait()
		case !errors.Is(err, ErrLostWrites) && (errors.Is(err, kv.ErrConflict) || (!t.isFresh && isErrno)):
			err = wait.Backoff(ctx, t.attempt)
		default:
			t.ReleaseReferences()
			return err
		}
		if t.ReleaseReferences(); err != nil {
			return err
		}
	}
}

// Acquire returns an inode that stays referenced until the attempt ends.
func (t *Transaction) Acquire(number uint64) *metacache.Inode {
	for _, n := range t.referenced {
		if n.GetNumber() == number {
			return n
		}
	}
	n := t.manager.config.Table.Acquire(number)
	t.referenced = append(t.referenced, n)
	return n
}

// unlockInodes ends an attempt, and returns the inodes that it tried to edit. The next attempt overwrites them.
func (t *Transaction) unlockInodes(isCommitted bool) []*metacache.Inode {
	locked := t.locked
	for _, n := range locked {
		if !isCommitted || !t.KeepsMutex {
			n.Mutex.Unlock()
		}
	}
	t.locked, t.resolved, t.edits, t.touched, t.orphaned = locked[:0], nil, clearSlice(t.edits), clearSlice(t.touched), nil
	return locked
}

// ReleaseReferences ends the references of Acquire and Resolve.
func (t *Transaction) ReleaseReferences() {
	for _, n := range t.referenced {
		t.manager.config.Table.Release(n)
	}
	t.referenced = clearSlice(t.referenced)
}

// Context returns the context of the call.
func (t *Transaction) Context() context.Context { return t.ctx }

// GetTime returns the timestamp of the change. Edit advances it.
func (t *Transaction) GetTime() int64 { return t.now }

// IsFresh reports whether the attempt reads the store. Any other must return kv.ErrConflict in place of an error that is no errno,
// if that rests on remembered records.
func (t *Transaction) IsFresh() bool { return t.isFresh }

// StartInspection returns a fresh transaction for reads and waits, which never commits. The caller must call ReleaseReferences.
func (m *Manager) StartInspection(ctx context.Context) *Transaction {
	return &Transaction{manager: m, ctx: ctx, isFresh: true}
}
