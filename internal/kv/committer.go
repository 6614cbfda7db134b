package kv

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// StoreFullRetryDelay is the time between attempts to release something while the store is full.
	StoreFullRetryDelay = time.Second

	// Operations wait while Client.getOrdinaryLaneCount transactions are in flight, so that they share the next one.
	// The other lanes are for expedited operations.
	laneCount = 6
	// deferredDelay is how long a deferred operation waits for a transaction to share.
	deferredDelay = 20 * time.Millisecond
	// maxRejections bounds the search of a long queue for operations that fit a batch.
	maxRejections = 32
)

// Committer group-commits the operations of one incarnation. Every transaction is conditional on
// the incarnation's alive key.
//
// Operations that are in the queue together may commit in any order. A caller that needs an order
// waits for the first, or makes the second conditional. Completion reports the true outcome, except
// that after ErrFenced the operation may or may not have taken effect.
type Committer struct {
	// CheckValue, if set before the first operation, fails each operation that stores a pair which it refuses.
	CheckValue func(Pair) error
	// These two must be set before the first operation with an inline log. CheckInlineLog is like CheckValue.
	// PlanSpill adds up to maxSpillWrites writes of new keys that store entries.
	CheckInlineLog func(entries []byte) error
	PlanSpill      func(spill *Operation, entries []byte)

	ctx    context.Context
	client *Client
	lanes  []*lane
	// running counts the lanes in use, and 1 until the committer has stopped.
	running  sync.WaitGroup
	deferral *time.Timer
	// waiters holds idle values of *commitWaiter.
	waiters sync.Pool

	mutex sync.Mutex
	queue []submission
	// expeditedCount is the number of expedited operations in queue.
	expeditedCount int
	idleLanes      []*lane
	// isUrgent means that queue is to be sent as soon as it may use a lane, which is not yet.
	isUrgent      bool
	deferralArmed bool
	stopped       bool
	background    backgroundQueue
}

// commitWaiter is the state of a call of Commit.
type commitWaiter struct {
	// lane is set if the caller is to send the batch with its operation.
	lane *lane
	// wakeUp is signaled once: for lane unless isEnqueuing, or else for the outcome. Committer.mutex guards isEnqueuing.
	wakeUp      chan struct{}
	isEnqueuing bool
	// enqueuedAt is a monotonic time.
	enqueuedAt time.Duration
	revision   int64
	err        error
}

func (w *commitWaiter) setOutcome(revision int64, err error) {
	if w.revision, w.err = revision, err; w.lane == nil {
		w.wakeUp <- struct{}{}
	}
}

// NewCommitter starts a committer that keeps its sequence keys under sequencePrefix, which must be
// new. It runs until ctx ends, and calls onFenced if it learns that it cannot continue.
func NewCommitter(ctx context.Context, client *Client, aliveKey, sequencePrefix string, onFenced func()) *Committer {
	c := &Committer{ctx: ctx, client: client}
	c.deferral = time.AfterFunc(time.Hour, c.sendDeferred)
	c.deferral.Stop()
	newLane := func(index byte) *lane {
		sequenceKey := sequencePrefix + string([]byte{index})
		return &lane{client: client, aliveKey: aliveKey, sequenceKey: sequenceKey, outcomeQuery: List(sequenceKey), onFenced: onFenced}
	}
	for index := range byte(laneCount) {
		c.idleLanes = append(c.idleLanes, newLane(index))
	}
	c.lanes, c.background.lane = slices.Clone(c.idleLanes), newLane(laneCount)
	c.running.Add(1)
	context.AfterFunc(ctx, c.failQueue)
	return c
}

// Commit runs the operation and returns its revision, or ErrConflict. It cannot be cancelled,
// because a transaction that was sent may commit at any later time.
func (c *Committer) Commit(operation *Operation) (int64, error) {
	w, isPooled := c.waiters.Get().(*commitWaiter)
	if !isPooled {
		w = &commitWaiter{wakeUp: make(chan struct{}, 1)}
	}
	defer c.waiters.Put(w)
	w.enqueuedAt = wait.GetMonotonicTime()
	if hasLane := c.enqueue(submission{operation: operation, waiter: w}); !hasLane {
		<-w.wakeUp
	}
	if w.lane != nil {
		c.serveLane(w.lane)
		w.lane = nil
	}
	return w.revision, w.err
}

// Defer queues an operation that is not urgent, to share the next transaction. complete may be nil,
// and must not block.
func (c *Committer) Defer(operation *Operation, complete func(revision int64, err error)) {
	c.enqueue(submission{operation: operation, callback: complete})
}

// DeferRelease is Defer for an operation that gives up a lock, pin or area. It outlasts a full store,
// because nothing else would release them while the incarnation lives.
func (c *Committer) DeferRelease(operation *Operation) {
	c.Defer(operation, func(_ int64, err error) {
		if errors.Is(err, ErrStoreFull) {
			time.AfterFunc(StoreFullRetryDelay, func() { c.DeferRelease(operation) })
		}
	})
}

// CountCommits returns the number of transactions that the store has accepted.
func (c *Committer) CountCommits() (commitCount uint64) {
	for _, l := range c.lanes {
		commitCount += l.commitCount.Load()
	}
	return commitCount
}

// Wait returns once the context has ended and every operation has completed.
func (c *Committer) Wait() { c.running.Wait() }

func (c *Committer) enqueue(s submission) (hasLane bool) {
	if err := c.checkOperation(s.operation); err != nil {
		s.complete(0, err)
		return false
	}
	c.mutex.Lock()
	if c.stopped {
		c.mutex.Unlock()
		s.complete(0, ErrFenced)
		return false
	}
	defer c.mutex.Unlock()
	if s.operation.isBackground && len(s.operation.inlineLog) == 0 {
		c.enqueueBackground(s)
		return false
	} else if s.operation.isExpedited {
		c.expeditedCount++
	}
	if c.queue = append(c.queue, s); s.waiter != nil {
		s.waiter.isEnqueuing = true
		c.sendQueue()
		s.waiter.isEnqueuing = false
		return s.waiter.lane != nil
	} else if !c.deferralArmed {
		c.deferralArmed = true
		c.deferral.Reset(deferredDelay)
	}
	return false
}

func (c *Committer) sendDeferred() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendQueue()
}

// sendQueue makes the queue urgent, and starts a batch from it if it may use an idle lane. It requires mutex.
func (c *Committer) sendQueue() {
	last := len(c.idleLanes) - 1
	if c.isUrgent = len(c.queue) > 0; !c.maySend(len(c.idleLanes)) {
		return
	}
	l := c.idleLanes[last]
	c.idleLanes = c.idleLanes[:last]
	c.running.Add(1)
	c.startBatch(l)
}

// maySend reports whether the queue may use one of freeLaneCount lanes. It requires mutex.
func (c *Committer) maySend(freeLaneCount int) bool {
	if c.isUrgent && freeLaneCount > 0 && c.expeditedCount > 0 {
		c.client.pacer.noteUnpacedSend()
		return true
	}
	return c.isUrgent && freeLaneCount > laneCount-c.client.getOrdinaryLaneCount() && c.client.pacer.maySend(c)
}

func (c *Committer) sendPaced() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isUrgent {
		c.sendQueue()
	}
}

// startBatch fills l from the queue, and has it served by a caller that waits for the batch anyway, or else by a new
// goroutine. It requires mutex.
func (c *Committer) startBatch(l *lane) {
	l.takeSpillRequests()
	c.fillBatch(&l.batch)
	defer c.sendQueue()
	for _, s := range slices.Backward(l.batch.submissions) { // The last caller may still be running.
		if s.waiter != nil {
			if s.waiter.lane = l; !s.waiter.isEnqueuing {
				s.waiter.wakeUp <- struct{}{}
			}
			return
		}
	}
	wait.Go(func() { c.serveLane(l) })
}

// serveLane commits the batch of l, and then starts the next one or makes l idle.
func (c *Committer) serveLane(l *lane) {
	l.commit(c.ctx, c.PlanSpill)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.maySend(len(c.idleLanes)+1) || len(l.inlineLog.spillRequests) > 0 {
		c.startBatch(l)
		return
	}
	c.idleLanes = append(c.idleLanes, l)
	c.running.Done()
}

// fillBatch requires mutex.
func (c *Committer) fillBatch(next *batch) {
	remaining := c.queue[:0]
	for _, s := range c.queue {
		if len(remaining) >= maxRejections || !next.tryAdd(s) {
			remaining = append(remaining, s)
		} else if s.operation.isExpedited {
			c.expeditedCount--
		}
	}
	clear(c.queue[len(remaining):])
	c.queue = remaining
	if c.deferralArmed {
		c.deferralArmed = false
		c.deferral.Stop()
	}
}

func (c *Committer) failQueue() {
	defer c.running.Done()
	c.mutex.Lock()
	abandoned := slices.Concat(c.queue, c.background.submissions)
	c.queue, c.background.submissions, c.stopped, c.isUrgent = nil, nil, true, false
	c.mutex.Unlock()
	for _, s := range abandoned {
		s.complete(0, ErrFenced)
	}
}
