package lock

import (
	"context"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

// Ticket is the head of an inode's queue after all conflicting holders have released their locks.
// While it lasts, no other node is granted a lock or changes the inode, except to compact appends.
// The waiters for a children lock or time lease only keep it from being granted, so they all have tickets at once.
type Ticket struct {
	// WasContested means that another node wrote to the inode or was queued ahead.
	WasContested bool
	// Successor is the incarnation that was next in the queue when the ticket was issued, or 0.
	Successor uint64
	// KeepsContent is that of the request. Other nodes may then have content locks.
	KeepsContent bool
	// Record, which is nil if there is none, comes from the read at Revision that found no blocker.
	Record   *meta.Inode
	Revision int64

	queue *ticketQueue
	key   string
	// followers has the later positions of other members in queue order, if the request has had an Offer.
	followers []kv.Pair
	// These two are guarded by Manager.mutex.
	holderCount int
	isConsumed  bool
}

// TicketRequest describes a wait for a Ticket. Each function may be nil.
type TicketRequest struct {
	// IsExclusive recalls the shared holders, and not only the exclusive one.
	IsExclusive bool
	// KeepsContent limits IsExclusive to a change that leaves the size and extents, and so spares content locks.
	KeepsContent bool
	// Offer, unless it is nil, describes a change that another node may apply, which ends the wait with ErrOfferApplied; see offer.go.
	Offer []byte
	// NoteAppliedOffer precedes ErrOfferApplied. It gets the record, which is nil if there is none, from a later read at revision.
	NoteAppliedOffer func(record *meta.Inode, revision int64)
	// The wait ends with kv.ErrConflict once IsSatisfied returns true after another ticket of this node, or IsObsolete
	// for a record that was read during the wait, which is nil if there is none. Both run on another goroutine, and must not block.
	IsSatisfied func() bool
	IsObsolete  func(*meta.Inode) bool
	// CheckTimeouts is called at the start, and again after each positive delay that it returns. An error ends the wait.
	CheckTimeouts func() (delay time.Duration, err error)
}

type ticketWaiter struct {
	TicketRequest
	isReservation bool
	// allowsExpiry is membership.AllowsExpiry for the context of the wait.
	allowsExpiry bool
	// arrivalIndex counts the earlier waiters of the queue.
	arrivalIndex uint64
	// ticket is set before result receives nil.
	ticket *Ticket
	result chan error
}

// WaitForTicket queues for the inode. The caller must Release the ticket, or commit an operation that
// Consumes it and then call MarkConsumed.
func (m *Manager) WaitForTicket(ctx context.Context, inode uint64, request TicketRequest) (*Ticket, error) {
	return m.runTicketWaiter(ctx, inode, &ticketWaiter{TicketRequest: request})
}

// Reserve returns once this node is at the head of the inode's queue, and no other node holds a lock. Its next
// WaitForTicket within reservationTimeout gets that position. Any number of callers share it.
func (m *Manager) Reserve(ctx context.Context, inode uint64) error {
	return m.reserve(ctx, inode, false)
}

func (m *Manager) reserve(ctx context.Context, inode uint64, keepsContent bool) error {
	shared, err := m.runTicketWaiter(ctx, inode, &ticketWaiter{TicketRequest: TicketRequest{IsExclusive: true, KeepsContent: keepsContent}, isReservation: true})
	if shared != nil {
		shared.Release()
	}
	return err
}

func (m *Manager) runTicketWaiter(ctx context.Context, inode uint64, w *ticketWaiter) (*Ticket, error) {
	w.result, w.allowsExpiry = make(chan error, 1), membership.AllowsExpiry(ctx)
	start, waitForTicket := time.Now(), m.waitInSharedPosition
	if w.Offer != nil {
		waitForTicket = m.waitWithOffer
	}
	if err := waitForTicket(ctx, inode, w); err != nil {
		return nil, err
	}
	metrics.LockWaitDuration.Observe(time.Since(start).Seconds())
	return w.ticket, nil
}

func (m *Manager) waitInSharedPosition(ctx context.Context, inode uint64, w *ticketWaiter) error {
	q := m.addTicketWaiter(inode, w)
	err := w.waitForResult(ctx)
	if err != nil {
		q.cancelWaiter(w)
	}
	return err
}

func (m *Manager) newTicketQueue(inode uint64) *ticketQueue {
	return &ticketQueue{Manager: m, inode: inode, listener: m.addListener(topic{lockNumber: inode}), ticketEnds: make(chan struct{}, 1)}
}

func (m *Manager) addTicketWaiter(inode uint64, w *ticketWaiter) *ticketQueue {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	q := m.ticketQueues[inode]
	if q == nil {
		q = m.newTicketQueue(inode)
		m.ticketQueues[inode] = q
		wait.Go(q.serveWaiters)
	}
	if q.sharedTicket != nil {
		w.issueTicket(q.sharedTicket)
		return q
	} else if len(q.waiters) == 0 {
		wait.Signal(q.listener.wakeUps)
	}
	w.arrivalIndex, q.arrivalCount, q.waiters = q.arrivalCount, q.arrivalCount+1, append(q.waiters, w)
	return q
}

func (w *ticketWaiter) isSatisfied() bool { return w.IsSatisfied != nil && w.IsSatisfied() }

// issueTicket requires Manager.mutex.
func (w *ticketWaiter) issueTicket(t *Ticket) {
	t.holderCount++
	w.ticket = t
	w.result <- nil
}

func (w *ticketWaiter) waitForResult(ctx context.Context) error {
	for {
		var timeout <-chan time.Time
		if w.CheckTimeouts != nil {
			if delay, err := w.CheckTimeouts(); err != nil {
				return err
			} else if delay > 0 {
				timeout = time.After(delay)
			}
		}
		select {
		case err := <-w.result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
		}
	}
}

func (q *ticketQueue) cancelWaiter(w *ticketWaiter) {
	q.mutex.Lock()
	if index := slices.Index(q.waiters, w); index >= 0 {
		if q.waiters = slices.Delete(q.waiters, index, index+1); index == 0 {
			wait.Signal(q.listener.wakeUps)
		}
	}
	if q.mutex.Unlock(); w.ticket != nil {
		w.ticket.Release()
	}
}

// Consume is RequireNoLaterHolder, and gives up the queue position when the operation commits.
func (t *Ticket) Consume(operation *kv.Operation) {
	t.RequireNoLaterHolder(operation)
	t.planDequeue(operation)
}

// ConsumeWithoutWakeUp is Consume for an operation that takes the exclusive lock. The caller must wake Successor with its release.
func (t *Ticket) ConsumeWithoutWakeUp(operation *kv.Operation) {
	t.RequireNoLaterHolder(operation)
	operation.Delete(t.key)
}

func (t *Ticket) planDequeue(operation *kv.Operation) {
	operation.Delete(t.key)
	PlanWakeUp(operation, t.queue.inode, t.Successor)
}

// RequireNoLaterHolder adds the condition that no other node was granted a shared lock since the ticket
// was issued. This node's own lock is exempt, because nobody recalls it.
func (t *Ticket) RequireNoLaterHolder(operation *kv.Operation) {
	for _, span := range t.queue.getForeignSharedSpans() {
		operation.RequireNoneNewer(span, t.Revision)
	}
}

// MarkConsumed ends the ticket after the commit of an operation that Consumes it.
func (t *Ticket) MarkConsumed() { t.removeHolder(true) }

// Release ends the ticket without a change.
func (t *Ticket) Release() { t.removeHolder(false) }

func (t *Ticket) removeHolder(isConsumed bool) {
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if t.holderCount--; t.holderCount == 0 {
		t.isConsumed, q.sharedTicket = isConsumed, nil
		q.endWaits(kv.ErrConflict, (*ticketWaiter).isSatisfied)
		wait.Signal(q.ticketEnds)
	}
}
