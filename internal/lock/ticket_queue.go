package lock

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

// reservationTimeout is below the time after which another node's change stalls, or one stall would cause the next.
const reservationTimeout = 20 * time.Millisecond

// ticketQueue has this node's waiters for one inode, in order of arrival. One goroutine serves them through one
// position in the store, which moves to the tail after each ticket, so the nodes are served round-robin.
type ticketQueue struct {
	*Manager
	inode      uint64
	listener   *listener
	ticketEnds chan struct{}
	// offer, unless it is nil, is the request of the only waiter. The queue is then not in Manager.ticketQueues.
	offer *TicketRequest

	// These are guarded by Manager.mutex.
	waiters      []*ticketWaiter
	arrivalCount uint64
	// sharedTicket is the current ticket, if isConcurrent.
	sharedTicket *Ticket
}

// position is one key of a ticketQueue in the store, and the ticket that it leads to.
type position struct {
	Ticket
	enqueueRevision int64
	// predecessor is the position directly ahead in the last listing, or the zero Pair.
	predecessor kv.Pair
	isRecalled  map[uint64]bool
	// recallRevision is that of the last recall, or of its last extension that prevented an eviction.
	recallRevision int64
	// recalledAt is a boot time after the last recall.
	recalledAt time.Duration
	// reservedUntil is the boot time until which the position lasts without a waiter.
	reservedUntil time.Duration
	// stalledFor is the time spent waiting for recalledHolders.
	recalledHolders []uint64
	stalledFor      time.Duration
	// timeSinceCommit has been spent waiting since kv.Committer.CountCommits reached commitCount, and is not yet in stalledFor.
	commitCount     uint64
	timeSinceCommit time.Duration
	// hasDiskOutage is set if this member could not write at the last deadline of a recall.
	hasDiskOutage bool
}

// isConcurrent reports whether all waiters for lockNumber have tickets at once.
func isConcurrent(lockNumber uint64) bool {
	_, isChildrenLock := meta.ParseChildrenLock(lockNumber)
	return isChildrenLock || isTimeLease(lockNumber)
}

func (q *ticketQueue) getForeignSharedSpans() [2]kv.Span {
	all, ownKey := ListSharedKeys(q.inode).Span, GetSharedKey(q.inode, q.incarnation.ID)
	return [2]kv.Span{{Start: all.Start, End: ownKey}, all.After(ownKey)}
}

// endWaits requires Manager.mutex.
func (q *ticketQueue) endWaits(err error, isSelected func(*ticketWaiter) bool) {
	q.waiters = slices.DeleteFunc(q.waiters, func(w *ticketWaiter) bool {
		if !isSelected(w) {
			return false
		}
		w.result <- err
		return true
	})
}

func (q *ticketQueue) serveWaiters() {
	defer q.listener.close()
	for !q.removeIfEmpty() {
		if err := q.servePosition(); err != nil {
			q.mutex.Lock()
			q.endWaits(q.translateError(err), func(*ticketWaiter) bool { return true })
			q.mutex.Unlock()
		}
	}
}

func (q *ticketQueue) removeIfEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiters) == 0 {
		delete(q.ticketQueues, q.inode)
	}
	return len(q.waiters) == 0
}

// servePosition joins the queue in the store, and leaves it after one ticket or when no waiter remains.
func (q *ticketQueue) servePosition() (err error) {
	p := &position{isRecalled: map[uint64]bool{}}
	p.queue, p.key = q, meta.ClassLock.Key(q.inode, meta.LockWaiting, q.incarnation.ID, q.lastPosition.Add(1))
	var enqueue, dequeue kv.Operation
	var value []byte
	if q.offer != nil {
		value = q.offer.Offer
	}
	enqueue.Put(p.key, value)
	if p.enqueueRevision, err = q.incarnation.Committer.Commit(&enqueue); err != nil {
		return err
	}
	isIssued, err := p.waitForBlockers()
	if isIssued {
		select {
		case <-q.ticketEnds:
		case <-q.incarnation.Lifetime.Done():
			return kv.ErrFenced
		}
	} else if q.offer != nil {
		return p.withdrawOffer(err)
	} else {
		p.Successor = 0 // It may not be at the head.
	}
	if !p.isConsumed {
		p.planDequeue(&dequeue)
		q.commitRelease(&dequeue)
	}
	if !isConcurrent(q.inode) {
		go q.WakeSuccessors(q.inode, p.Successor)
	}
	return err
}

func (p *position) waitForBlockers() (isIssued bool, _ error) {
	q, ctx := p.queue, p.queue.incarnation.Lifetime
	for {
		isPoll := q.listener.startCheck()
		q.mutex.Lock()
		arrivalCount, isEmpty := q.arrivalCount, len(q.waiters) == 0
		if q.mutex.Unlock(); isEmpty {
			if remaining := p.reservedUntil - q.incarnation.Now(); remaining <= 0 {
				return false, nil
			} else if err := q.listener.waitForWakeUp(ctx, remaining, nil); err != nil {
				return false, err
			}
			continue
		}
		b, err := p.readBlockers(isPoll)
		if err != nil {
			return false, err
		}
		holders, isIssued, isEmpty := p.tryIssueTicket(b, arrivalCount)
		switch q.listener.followers = nil; {
		case isIssued:
			return true, nil
		case isEmpty:
		case len(b.waiters) > 0:
			if !q.listener.hasSilentBlocker { // Each earlier waiter is checked by its own successor.
				b.waiters = b.waiters[len(b.waiters)-1:]
			}
			err = q.listener.waitForWakeUp(q.getWaitContext(), membership.HeartbeatInterval, b.waiters)
		default:
			waitContext := q.getWaitContext()
			if membership.AllowsExpiry(waitContext) { // The loss of a lock with pages ends the incarnation of its holder.
				q.listener.followers = slices.DeleteFunc(b.readers, func(id uint64) bool { return slices.Contains(b.writers, id) })
			}
			err = p.waitForHolders(waitContext, holders)
		}
		if errors.Is(err, membership.ErrSilentBlocker) { // The position must not keep other calls from ending that member's lease.
			q.mutex.Lock()
			q.endWaits(err, func(w *ticketWaiter) bool { return !w.allowsExpiry })
			q.mutex.Unlock()
		} else if err != nil {
			return false, err
		}
	}
}

// getWaitContext returns the context in which to wait for the blockers of the first waiter.
func (q *ticketQueue) getWaitContext() context.Context {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiters) > 0 && q.waiters[0].allowsExpiry {
		return q.incarnation.Lifetime
	}
	return membership.WithoutExpiry(q.incarnation.Lifetime)
}

// blockers has the other members that are queued ahead of a position, or that hold a lock.
type blockers struct {
	waiters, writers, readers []uint64
	// lockKeys has the values that tell content locks from shared ones.
	lockKeys []kv.Pair
}

// readBlockers returns only the predecessor if isPoll and that is still queued, so the polls of N waiters read N keys instead of N².
func (p *position) readBlockers(isPoll bool) (b blockers, _ error) {
	q := p.queue
	if !isPoll || q.offer != nil || !p.predecessor.Exists() || !q.isOtherMember(getLockOwner(p.predecessor)) {
		return p.listBlockers()
	}
	snapshot, err := q.incarnation.Client.Read(q.incarnation.Lifetime, kv.Get(meta.ClassInode.Key(q.inode)), kv.Get(p.predecessor.Key))
	if err != nil {
		return b, err
	} else if !snapshot.Results[1].GetFirst().Exists() {
		return p.listBlockers()
	}
	p.Record, err = meta.DecodeInode(snapshot.Results[0].GetFirst())
	return blockers{waiters: []uint64{getLockOwner(p.predecessor)}}, err
}

func (p *position) listBlockers() (b blockers, _ error) {
	q := p.queue
	p.predecessor = kv.Pair{}
	queries := []kv.Query{kv.Get(meta.ClassInode.Key(q.inode)), kv.List(meta.ClassLock.Key(q.inode))}
	if q.offer != nil {
		queries = append(queries, kv.Get(meta.ClassAlive.Key(q.incarnation.ID)))
	}
	snapshot, err := q.incarnation.Client.Read(q.incarnation.Lifetime, queries...)
	if err == nil && q.offer != nil {
		err = p.checkOffer(snapshot)
	}
	if err != nil {
		return b, err
	}
	if p.Record, err = meta.DecodeInode(snapshot.Results[0].GetFirst()); err != nil {
		return b, err
	} else if p.Record != nil && q.isOtherMember(p.Record.Writer) {
		b.writers = []uint64{p.Record.Writer}
	}
	var waiters []kv.Pair
	b.lockKeys = snapshot.Results[1].Pairs
	b.readers, waiters = q.splitLockKeys(b.lockKeys)
	b.readers, p.Revision, p.Successor = removeElement(b.readers, q.incarnation.ID), snapshot.Revision, 0
	if !isConcurrent(q.inode) {
		for _, pair := range waiters {
			if comparePositions(pair, kv.Pair{Key: p.key, ModRevision: p.enqueueRevision}) > 0 {
				p.Successor = getLockOwner(pair)
				break
			}
			b.waiters, p.predecessor = append(b.waiters, getLockOwner(pair)), pair
		}
	}
	if q.offer != nil {
		p.followers = waiters[len(b.waiters):]
	}
	p.WasContested = p.WasContested || len(b.writers)+len(b.waiters) > 0
	if len(b.readers) > 0 && p.haveLeasesExpired(b.readers) {
		b.readers, err = nil, p.DeleteExpiredLeases()
	} else if len(p.isRecalled) > 0 && hook.IsSet(hook.SkipRecallWait) {
		b.readers, b.writers = nil, nil
	}
	return b, err
}

// tryIssueTicket returns the holders that block the first waiter. The read of b began after arrivalCount arrivals.
func (p *position) tryIssueTicket(b blockers, arrivalCount uint64) (holders []uint64, isIssued, isEmpty bool) {
	q := p.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.endWaits(kv.ErrConflict, func(w *ticketWaiter) bool {
		return w.isSatisfied() || (w.arrivalIndex < arrivalCount && w.IsObsolete != nil && w.IsObsolete(p.Record))
	})
	if len(q.waiters) == 0 {
		return nil, false, true
	}
	p.setRecallKind(q.waiters[0].KeepsContent && !isConcurrent(q.inode))
	if holders = b.writers; p.KeepsContent {
		holders = slices.Concat(b.writers, omitContentHolders(b.readers, b.lockKeys))
	} else if q.waiters[0].IsExclusive {
		holders = slices.Concat(b.writers, b.readers)
	}
	if len(holders)+len(b.waiters) > 0 {
		return holders, false, false
	}
	if len(b.readers) > 0 && p.tryEndReservationsKeepingContent() {
		return nil, false, true
	} else if len(b.readers) == 0 {
		if q.endWaits(nil, func(w *ticketWaiter) bool { return w.isReservation }); len(q.waiters) == 0 {
			p.reservedUntil = cmp.Or(p.reservedUntil, q.incarnation.Now()+reservationTimeout)
			return nil, false, true
		}
	}
	count := 1
	if isConcurrent(q.inode) {
		count, q.sharedTicket = len(q.waiters), &p.Ticket
	}
	for _, w := range q.waiters[:count] {
		w.issueTicket(&p.Ticket)
	}
	q.waiters = slices.Delete(q.waiters, 0, count)
	return nil, true, false
}
