package txn

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// ticketHoldTimeout is how long a transaction keeps its tickets while it waits for another. It doubles each
// time it expires, so that a change of several contended inodes is not starved.
const ticketHoldTimeout = 250 * time.Millisecond

// satisfactionPollInterval covers a lock that this node has taken without the end of a ticket. A truncation that stayed in the
// queue would block the writeback that the recall of that lock needs.
const satisfactionPollInterval = 100 * time.Millisecond

// waitForTicket returns kv.ErrConflict once TicketRequest is satisfied or obsolete, or ErrStalled. A long wait
// releases the transaction's other tickets, so that a dead holder of n blocks no call on their inodes.
func (t *Transaction) waitForTicket(n *metacache.Inode) (*lock.Ticket, error) {
	request, yieldsAt := t.TicketRequest, t.manager.incarnation.Now()+ticketHoldTimeout<<t.yieldCount
	if t.TicketRequest.Offer = nil; request.Offer != nil {
		request.NoteAppliedOffer = func(record *meta.Inode, revision int64) {
			if record != nil && !record.IsReclaimed() {
				t.manager.config.Table.UpdateCachedRecord(n, record, revision)
			}
		}
	}
	request.IsExclusive, request.KeepsContent = true, t.contentPolicy == keepsContent
	request.CheckTimeouts = func() (time.Duration, error) {
		delay, err := t.CheckStall()
		switch yieldDelay := yieldsAt - t.manager.incarnation.Now(); {
		case len(t.tickets) == 0:
		case yieldDelay <= 0:
			t.ReleaseTickets()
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
	return t.manager.config.Locks.WaitForTicket(t.ctx, n.GetNumber(), request)
}

// takeTicketRecord returns the current record of n on the first call after its ticket was issued, or nil. Until the
// ticket ends, only this node can change it, unless it is in shared append mode.
func (t *Transaction) takeTicketRecord(n *metacache.Inode, ticket *lock.Ticket) *meta.Inode {
	if !hasCurrentRecord(ticket) {
		return nil
	}
	t.manager.config.Table.UpdateCachedRecord(n, ticket.Record, ticket.Revision)
	ticket.Record = nil
	return n.GetRecord()
}

// hasCurrentRecord accepts a nil ticket.
func hasCurrentRecord(ticket *lock.Ticket) bool {
	return ticket != nil && ticket.Record != nil && !ticket.Record.SharedAppend && ticket.Record.Links > 0
}

// WasContested reports whether one of the tickets was issued after a wait for another node.
func (t *Transaction) WasContested() bool {
	for _, ticket := range t.tickets {
		if ticket.WasContested {
			return true
		}
	}
	return false
}

// RequestEndOfSharedAppend returns the error with which plan has all appends to n compacted. The ticket
// keeps appenders from starting shared append mode again before the next attempt.
func (t *Transaction) RequestEndOfSharedAppend(n *metacache.Inode) error {
	if !t.isFresh {
		return kv.ErrConflict
	}
	t.compactionTarget = n
	return ErrNeedsTicket
}

// waitForTickets queues for inodes, which are in order of number.
func (t *Transaction) waitForTickets(inodes []*metacache.Inode) error {
	if slices.ContainsFunc(inodes, func(n *metacache.Inode) bool { return t.tickets[n] == nil }) {
		t.ReleaseTickets()
		for _, n := range inodes {
			ticket, err := t.waitForTicket(n)
			if errors.Is(err, kv.ErrConflict) {
				break
			} else if err != nil {
				return err
			}
			if t.manager.config.Table.Retain(n); t.tickets == nil {
				t.tickets = map[*metacache.Inode]*lock.Ticket{}
			}
			t.tickets[n] = ticket
		}
		// An appender that was queued behind the one that started shared append mode joins it.
		t.compactionTarget = nil
	}
	if n := t.compactionTarget; n != nil {
		t.compactionTarget = nil
		releaseTickets := t.ReleaseTickets
		if t.CanSkipCompaction {
			releaseTickets = nil
		}
		if err := t.manager.files.EndSharedAppend(t.ctx, n, releaseTickets); !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	return nil
}

// ReleaseTickets precedes a wait for a call that may queue behind a ticket.
func (t *Transaction) ReleaseTickets() {
	for n, ticket := range t.tickets {
		ticket.Release()
		t.manager.config.Table.Release(n)
	}
	t.tickets = nil
}

// HasTicket reports whether the transaction has a ticket for n.
func (t *Transaction) HasTicket(n *metacache.Inode) bool { return t.tickets[n] != nil }

// GetTicket returns the transaction's ticket for n, or nil.
func (t *Transaction) GetTicket(n *metacache.Inode) *lock.Ticket { return t.tickets[n] }

// HasAnyTicket reports whether the transaction has a ticket for any inode.
func (t *Transaction) HasAnyTicket() bool { return len(t.tickets) > 0 }

// GetSuccessor returns the lock.Ticket.Successor for n, or 0 without a ticket.
func (t *Transaction) GetSuccessor(n *metacache.Inode) uint64 {
	if ticket := t.tickets[n]; ticket != nil {
		return ticket.Successor
	}
	return 0
}
