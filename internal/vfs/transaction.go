package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/retention"
	"github.com/leasefs/leasefs/internal/wait"
)

// conflictsBeforeQueuing is how often a transaction loses a race before it queues for its inodes.
const conflictsBeforeQueuing = 4

var errNeedsTicket = errors.New("an inode is locked by another node")

type editedInode struct {
	inode *inode
	// record is written at commit. A directory with no links is deleted instead.
	record *meta.Inode
	// previous is the version that record replaces, or nil.
	previous *meta.Inode
	receipt  completeness.Receipt
	// With mayTakeLease, leased is the result of askForClosingLease.
	mayTakeLease bool
	leased       *leasedEntry
}

// transaction is an optimistic change to the namespace or to inodes.
//
// The first attempt plans from remembered records, which the operation's conditions verify. Later
// attempts read afresh, and if other nodes hold locks they first wait for a ticket on each inode.
type transaction struct {
	kv.Operation
	session *session
	ctx     context.Context
	// now is the timestamp of the change.
	now     int64
	isFresh bool
	// keepsMutex leaves the edited inode's mutex with the caller after a commit.
	keepsMutex bool
	// isDeferred means that the kernel holds no lock of a directory during the commit.
	isDeferred bool
	// promisesVisibility means that the caller then waits until all kernels have the size and permissions of the edited inode.
	promisesVisibility bool

	// resolved has the bindings that this attempt has read from the store.
	resolved []binding
	edits    []editedInode
	touched  []*inode
	// victim is the inode that loses a name. Its edit does not depend on the publication of its buffer.
	victim *inode
	// orphaned is the edited record that loses its last name.
	orphaned *meta.Inode
	// locked and referenced are released after each attempt.
	locked, referenced []*inode
	// uncovered count this attempt in their editCount, and recordlessLocks are the children locks and time leases that need a ticket.
	uncovered, recordlessLocks []*inode
	// addedNames may be new, and leasedChanges count this attempt as started.
	addedNames    []nameKey
	leasedChanges []*leasedChanges

	attempt int
	tickets map[*inode]*lock.Ticket
	// ticketRequest can end a wait for a ticket, which starts the next attempt.
	ticketRequest lock.TicketRequest
	stallPolicy   *StallPolicy
	stallsAt      time.Duration
	// yieldCount is how often tickets were released during a long wait for another.
	yieldCount int
	// awaitedAppends has the inodes for which waitForAppenders has succeeded during this call.
	awaitedAppends []uint64
	// awaitedWriters has those for which waitForOtherWriters has.
	awaitedWriters []uint64
	// awaitedStores has those for which requirePublishedStores has.
	awaitedStores []uint64
	// isReservation means that the transaction belongs to Reserve, during which the kernel holds no lock.
	isReservation bool
	// checkedTrees has the results of checkTree during this call.
	checkedTrees map[uint64]error
	// compactionTarget must leave shared append mode before the next attempt.
	compactionTarget *inode

	// These back the results of resolve, edit and editBound, which are valid until the next call.
	bindingBuffer             [maxEdits]binding
	editedBuffer, boundBuffer [maxEdits]*meta.Inode
}

// maxEdits is the number of names, and of inodes, that one transaction can change.
const maxEdits = 2

var idleTransactions = sync.Pool{New: func() any { return new(transaction) }}

// newTransaction returns an empty transaction, which the caller must recycle.
func (s *session) newTransaction(ctx context.Context) *transaction {
	t := idleTransactions.Get().(*transaction)
	t.session, t.ctx = s, ctx
	return t
}

// clearSlice returns elements with length 0, and without references to its former content.
func clearSlice[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}

// recycle releases the tickets, and keeps the memory of the empty slices for another transaction.
func (t *transaction) recycle() {
	t.releaseTickets()
	t.Reset()
	*t = transaction{
		Operation: t.Operation, edits: t.edits, touched: t.touched, locked: t.locked, referenced: t.referenced, uncovered: t.uncovered,
		addedNames: t.addedNames, leasedChanges: t.leasedChanges,
	}
	idleTransactions.Put(t)
}

// transact commits the change that plan builds. An errno from plan is returned only if it rests on
// fresh reads, during which the names that plan has resolved stayed bound.
func (s *session) transact(ctx context.Context, plan func(*transaction) error) error {
	t := s.newTransaction(ctx)
	t.applyStallPolicy()
	defer t.recycle()
	for ; ; t.attempt++ {
		if err := s.WaitUntilValid(ctx); err != nil {
			return err
		}
		t.Reset()
		t.now, t.isFresh, t.keepsMutex, t.victim = s.fs.clock.getNext(), t.attempt > 0, false, nil
		err := plan(t)
		if err == nil {
			err = t.commit()
		} else {
			err = t.confirmErrno(err)
		}
		t.endLeasedChanges()
		recordlessLocks := t.endUncovering()
		contended := append(t.unlockInodes(err == nil), recordlessLocks...)
		_, isErrno := errors.AsType[syscall.Errno](err)
		switch {
		case errors.Is(err, errNeedsTicket):
			endWait := s.countTicketWait(contended)
			err = t.waitForTickets(contended)
			endWait()
		case !errors.Is(err, errLostWrites) && (errors.Is(err, kv.ErrConflict) || (!t.isFresh && isErrno)):
			err = wait.Backoff(ctx, t.attempt)
		default:
			t.releaseReferences()
			return err
		}
		if t.releaseReferences(); err != nil {
			return err
		}
	}
}

// acquire returns an inode that stays referenced until the attempt ends.
func (t *transaction) acquire(number uint64) *inode {
	for _, n := range t.referenced {
		if n.number == number {
			return n
		}
	}
	n := t.session.fs.table.acquire(number)
	t.referenced = append(t.referenced, n)
	return n
}

// requireDirectory returns a directory's record, and adds the condition that it is unchanged.
func (t *transaction) requireDirectory(number uint64) (*meta.Inode, error) {
	n := t.acquire(number)
	record := n.record.Load()
	if record == nil || t.isFresh {
		v, err := t.session.fs.readView(t.ctx, n, 0, 0)
		if isGone(err) {
			return nil, syscall.ENOENT
		} else if err != nil {
			return nil, err
		}
		record = v.record
	}
	if !record.IsDirectory() {
		return nil, syscall.ENOTDIR
	}
	t.RequireRevision(n.getDirectoryKeys().inode, record.Revision)
	return record, nil
}

// sortInodes returns inodes in the order in which their mutexes and tickets are taken.
func sortInodes(inodes ...*inode) []*inode {
	return appendSorted(nil, inodes)
}

func appendSorted(empty, inodes []*inode) []*inode {
	sorted := append(empty, inodes...) //nolint:gocritic // The result uses the memory of empty.
	if len(sorted) > 1 {
		slices.SortFunc(sorted, func(x, y *inode) int { return cmp.Compare(x.number, y.number) })
	}
	return sorted
}

// edit returns copies of the records of distinct inodes, which are written at commit. It publishes
// their buffered writes first. An attempt calls it at most once.
func (t *transaction) edit(inodes ...*inode) ([]*meta.Inode, error) {
	if err := t.lockInodes(inodes...); err != nil {
		return nil, err
	}
	return t.editLocked(inodes...)
}

// lockInodes holds the mutexes of inodes until the attempt ends.
func (t *transaction) lockInodes(inodes ...*inode) error {
	for _, n := range appendSorted(make([]*inode, 0, maxEdits), inodes) {
		if err := t.session.lockInode(t.ctx, n); err != nil {
			return err
		}
		t.locked = append(t.locked, n)
	}
	return nil
}

// editLocked is edit after lockInodes.
func (t *transaction) editLocked(inodes ...*inode) ([]*meta.Inode, error) {
	records := t.editedBuffer[:len(inodes)]
	for index, n := range inodes {
		if n.buffer != nil && (n != t.victim || n.retention.GetCause() == retention.None) {
			if err := t.session.waitForPublicationSpace(t.ctx, n.buffer.CountUnallocatedBlocks()); err != nil {
				return nil, err
			}
			// A loss is reported to the file's writers.
			if err := t.session.publish(n, keepLock, &kv.Operation{}); n != t.victim && retention.GetCause(err) != retention.None {
				return nil, err
			}
		}
		record, err := t.requireUnlocked(n)
		if err == nil {
			err = t.requireUncovered(n, record)
		}
		if err == nil && record.IsDirectory() {
			err = t.advanceClockPastEntries(n)
		}
		if err != nil {
			return nil, err
		}
		meta.RequireUnchanged(&t.Operation, record)
		records[index] = record.Clone()
		receipt := n.updateCompleteness(t.session, records[index], n.buffer != nil)
		t.edits = append(t.edits, editedInode{inode: n, record: records[index], previous: record, receipt: receipt})
	}
	t.now = t.session.fs.clock.getNext()
	return records, nil
}

// requireUnlocked returns an inode's record, and adds the condition that no other node has it locked.
func (t *transaction) requireUnlocked(n *inode) (*meta.Inode, error) {
	s, record, ticket := t.session, n.record.Load(), t.tickets[n]
	isBlocked := t.attempt > conflictsBeforeQueuing
	if current := t.takeTicketRecord(n, ticket); current != nil {
		record = current
	} else if t.isFresh || record == nil || s.isOtherMember(record.Writer) {
		snapshot, err := s.Client.Read(t.ctx, kv.Get(meta.ClassInode.Key(n.number)), lock.ListKeys(n.number))
		if err != nil {
			return nil, err
		}
		if record, err = decodeLiveInode(snapshot.Results[0].GetFirst()); err != nil {
			return nil, err
		}
		s.fs.observe(n, record, snapshot.Revision)
		ownKey := lock.GetSharedKey(n.number, s.ID)
		isBlocked = isBlocked || s.isOtherMember(record.Writer) ||
			slices.ContainsFunc(snapshot.Results[1].Pairs, func(pair kv.Pair) bool { return pair.Key != ownKey })
	}
	switch mode := n.getMode(); {
	case record.IsDirectory() && record.Links == 0:
		return nil, errGone // Only this node's memory has the record of a removed directory.
	case ticket != nil:
		ticket.Consume(&t.Operation)
	case mode == exclusive:
	case isBlocked:
		return nil, errNeedsTicket
	case mode == shared:
		lock.RequireUncontended(&t.Operation, n.number, s.ID)
	default:
		lock.RequireUncontended(&t.Operation, n.number, 0)
	}
	return record, nil
}

// insert adds a new inode, whose mutex the caller holds.
func (t *transaction) insert(n *inode, record *meta.Inode) {
	t.edits = append(t.edits, editedInode{inode: n, record: record})
}

func (t *transaction) wasContested() bool {
	for _, ticket := range t.tickets {
		if ticket.WasContested {
			return true
		}
	}
	return false
}

// requestEndOfSharedAppend returns the error with which plan has all appends to n compacted. The ticket
// keeps appenders from starting shared append mode again before the next attempt.
func (t *transaction) requestEndOfSharedAppend(n *inode) error {
	if !t.isFresh {
		return kv.ErrConflict
	}
	t.compactionTarget = n
	return errNeedsTicket
}

func (t *transaction) commit() error {
	s := t.session
	if err := t.requireTouchable(); err != nil {
		return err
	}
	changes := make([]inodeChange, 0, maxEdits)
	for index, edit := range t.edits {
		if changes = append(changes, edit.inode.describeChange(edit.record, t.promisesVisibility)); edit.record.IsDirectory() && edit.record.Links == 0 {
			if err := t.deleteDirectory(edit.inode, edit.record); err != nil {
				return err
			}
			s.quotas.LogChange(&t.Operation, edit.previous, nil)
		} else {
			meta.PutInode(&t.Operation, edit.record)
			s.quotas.LogChange(&t.Operation, edit.previous, edit.record)
		}
		if edit.mayTakeLease {
			t.edits[index].leased = s.askForClosingLease(&t.Operation, edit.inode, edit.record)
		}
	}
	if t.orphaned != nil {
		s.reclaimer.PlanUnlink(&t.Operation, t.orphaned)
		defer s.horizon.Release(s.horizon.Acquire())
	}
	revision, err := s.commitChanges(&t.Operation, changes...)
	if err != nil {
		return err
	}
	for index, edit := range t.edits {
		n, record := edit.inode, edit.record
		if changes[index].affectsKernels || record.Revision == 0 {
			n.kernel.notifier.markNotified(record)
		}
		if record.Revision == 0 && record.Writer == s.ID {
			n.hasCreationLock.Store(true)
		}
		record.Revision = revision
		if s.fs.observe(n, record, revision); n == t.victim && n.buffer != nil {
			n.rebaseBuffer(record)
		}
		n.keepClosingLease(edit.leased)
		n.completeness.Confirm(edit.receipt)
		n.completeness.FinishCommit(record, s.ID)
		n.lockGeneration.Add(1) // Leases offered for the previous version must not be confirmed.
		s.fs.table.setName(n, nameKey{record.Parent, record.Name})
		if record.Writer == s.ID {
			s.setMode(n, exclusive)
		}
		if ticket := t.tickets[n]; ticket != nil {
			ticket.MarkConsumed()
			delete(t.tickets, n)
			s.fs.table.release(n)
		}
	}
	for _, directory := range t.touched {
		raiseTo(&directory.lastTouch, t.now)
		raiseTo(&directory.times.ownRevision, revision)
	}
	if t.orphaned != nil {
		s.reclaimer.AddUnlinked(t.orphaned)
	}
	return nil
}

// unlockInodes ends an attempt, and returns the inodes that it tried to edit. The next attempt overwrites them.
func (t *transaction) unlockInodes(isCommitted bool) []*inode {
	locked := t.locked
	for _, n := range locked {
		if !isCommitted || !t.keepsMutex {
			n.mutex.Unlock()
		}
	}
	t.locked, t.resolved, t.edits, t.touched, t.orphaned = locked[:0], nil, clearSlice(t.edits), clearSlice(t.touched), nil
	return locked
}

func (t *transaction) releaseReferences() {
	for _, n := range t.referenced {
		t.session.fs.table.release(n)
	}
	t.referenced = clearSlice(t.referenced)
}

// waitForTickets queues for inodes, which are in order of number.
func (t *transaction) waitForTickets(inodes []*inode) error {
	if slices.ContainsFunc(inodes, func(n *inode) bool { return t.tickets[n] == nil }) {
		t.releaseTickets()
		for _, n := range inodes {
			ticket, err := t.waitForTicket(n)
			if errors.Is(err, kv.ErrConflict) {
				break
			} else if err != nil {
				return err
			}
			if t.session.fs.table.retain(n); t.tickets == nil {
				t.tickets = map[*inode]*lock.Ticket{}
			}
			t.tickets[n] = ticket
		}
		// An appender that was queued behind the one that started shared append mode joins it.
		t.compactionTarget = nil
	}
	if n := t.compactionTarget; n != nil {
		t.compactionTarget = nil
		return t.session.endSharedAppend(t.ctx, n)
	}
	return nil
}

func (t *transaction) releaseTickets() {
	for n, ticket := range t.tickets {
		ticket.Release()
		t.session.fs.table.release(n)
	}
	t.tickets = nil
}
