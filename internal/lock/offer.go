package lock

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// An offer is a position of its own whose value describes a change. The holder of a ticket may commit that change together with the
// deletion of the position. Nothing else deletes the position of a live incarnation, so its absence proves that commit.
//
// A change that begins later queues behind the position. Offers are applied in queue order, so that of a dead node cannot overtake it.

// ErrOfferApplied ends the wait of a TicketRequest whose Offer another node has committed.
var ErrOfferApplied = errors.New("another node has applied the offered change")

// waitWithOffer returns once the offer of w is applied or can no longer be, whatever ends the wait. Only kv.ErrFenced leaves that unknown.
func (m *Manager) waitWithOffer(ctx context.Context, inode uint64, w *ticketWaiter) error {
	q, outcome := m.newTicketQueue(inode), make(chan error, 1)
	q.offer, q.waiters, q.arrivalCount = &w.TicketRequest, []*ticketWaiter{w}, 1
	wait.Go(func() {
		defer q.listener.close()
		err := q.translateError(q.servePosition())
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.endWaits(err, func(*ticketWaiter) bool { return true })
		outcome <- err
	})
	err := w.waitForResult(ctx)
	if err == nil {
		return nil
	}
	q.cancelWaiter(w)
	return cmp.Or(<-outcome, err)
}

// checkOffer takes the inode's record, its lock keys, and the incarnation's alive key. It returns nil while the position exists.
func (p *position) checkOffer(snapshot kv.Snapshot) error {
	if slices.ContainsFunc(snapshot.Results[1].Pairs, func(pair kv.Pair) bool { return pair.Key == p.key }) {
		return nil
	} else if !snapshot.Results[2].GetFirst().Exists() {
		return kv.ErrFenced
	}
	if record, err := meta.DecodeInode(snapshot.Results[0].GetFirst()); err == nil && p.queue.offer.NoteAppliedOffer != nil {
		p.queue.offer.NoteAppliedOffer(record, snapshot.Revision)
	}
	return ErrOfferApplied
}

// withdrawOffer follows a wait that has ended without a ticket, with cause or nil. It outlasts a full store.
func (p *position) withdrawOffer(cause error) error {
	incarnation := p.queue.incarnation
	for !errors.Is(cause, ErrOfferApplied) {
		var operation kv.Operation
		operation.RequirePresent(p.key)
		operation.Delete(p.key)
		switch _, err := incarnation.Committer.Commit(&operation); {
		case err == nil:
			go p.queue.WakeSuccessors(p.queue.inode, 0)
			return cause
		case errors.Is(err, kv.ErrConflict):
			if _, cause = p.listBlockers(); !errors.Is(cause, ErrOfferApplied) {
				return kv.ErrFenced
			}
		case errors.Is(err, kv.ErrFenced) || wait.Sleep(incarnation.Lifetime, kv.StoreFullRetryDelay) != nil:
			return kv.ErrFenced
		}
	}
	return cause
}

// ListOffers returns the offers behind the ticket, in queue order. It is empty unless the request has had an Offer.
func (t *Ticket) ListOffers() (offers []kv.Pair) {
	for _, pair := range t.followers {
		if len(pair.Value) > 0 {
			offers = append(offers, pair)
		}
	}
	return offers
}

// ConsumeOffers accompanies ConsumeWithoutWakeUp in an operation that applies the first offerCount results of ListOffers. It wakes their
// nodes, and the new head of the queue. The operation fails if one of those offers is withdrawn, or if its node has lost its lease.
func (t *Ticket) ConsumeOffers(operation *kv.Operation, offerCount int) {
	isWoken, hasHead := map[uint64]bool{}, false
	for _, pair := range t.followers {
		owner := getLockOwner(pair)
		if len(pair.Value) > 0 && offerCount > 0 {
			offerCount--
			operation.RequireRevision(pair.Key, pair.ModRevision)
			operation.RequirePresent(meta.ClassAlive.Key(owner))
			operation.Delete(pair.Key)
		} else if hasHead {
			continue
		} else {
			hasHead = true
		}
		if !isWoken[owner] {
			isWoken[owner] = true
			PlanWakeUp(operation, t.queue.inode, owner)
		}
	}
}
