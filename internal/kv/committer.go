package kv

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// StoreFullRetryDelay is the time between attempts to release something while the store is full.
	StoreFullRetryDelay = time.Second

	// Operations wait while ordinaryLaneCount transactions are in flight, so that they share the next one.
	// The other lanes are for expedited operations.
	ordinaryLaneCount = 2
	laneCount         = 6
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

	ctx context.Context
	// running counts the lanes in use, and 1 until the committer has stopped.
	running  sync.WaitGroup
	deferral *time.Timer

	mutex sync.Mutex
	queue []submission
	// expeditedCount is the number of expedited operations in queue.
	expeditedCount int
	idleLanes      []*lane
	// isUrgent means that queue is to be sent as soon as it may use a lane, which is not yet.
	isUrgent      bool
	deferralArmed bool
	stopped       bool
}

// NewCommitter starts a committer that keeps its sequence keys under sequencePrefix, which must be
// new. It runs until ctx ends, and calls onFenced if it learns that it cannot continue.
func NewCommitter(ctx context.Context, client *Client, aliveKey, sequencePrefix string, onFenced func()) *Committer {
	c := &Committer{ctx: ctx}
	c.deferral = time.AfterFunc(time.Hour, c.sendDeferred)
	c.deferral.Stop()
	for index := range byte(laneCount) {
		c.idleLanes = append(c.idleLanes, &lane{
			client: client, aliveKey: aliveKey, sequenceKey: sequencePrefix + string([]byte{index}), onFenced: onFenced,
			batch: batch{writtenKeys: map[string]struct{}{}},
		})
	}
	c.running.Add(1)
	context.AfterFunc(ctx, c.failQueue)
	return c
}

// Commit runs the operation and returns its revision, or ErrConflict. It cannot be cancelled,
// because a transaction that was sent may commit at any later time.
func (c *Committer) Commit(operation *Operation) (revision int64, err error) {
	var done sync.WaitGroup
	done.Add(1)
	// The caller drives an idle lane itself, which saves two switches between goroutines.
	l := c.enqueue(submission{operation, func(committedRevision int64, outcome error) {
		revision, err = committedRevision, outcome
		done.Done()
	}}, false)
	if l != nil {
		if l.commit(c.ctx); c.refillLane(l) {
			wait.Go(func() { c.serveLane(l) })
		}
	}
	done.Wait()
	return revision, err
}

// Defer queues an operation that is not urgent, to share the next transaction. complete may be nil,
// and must not block.
func (c *Committer) Defer(operation *Operation, complete func(revision int64, err error)) {
	if complete == nil {
		complete = func(int64, error) {}
	}
	c.enqueue(submission{operation, complete}, true)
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

// Wait returns once the context has ended and every operation has completed.
func (c *Committer) Wait() { c.running.Wait() }

// enqueue returns a lane with a batch that the caller must commit, or nil.
func (c *Committer) enqueue(s submission, isDeferred bool) *lane {
	if c.CheckValue != nil {
		if err := s.operation.CheckValues(c.CheckValue); err != nil {
			s.complete(0, err)
			return nil
		}
	}
	c.mutex.Lock()
	if c.stopped {
		c.mutex.Unlock()
		s.complete(0, ErrFenced)
		return nil
	}
	defer c.mutex.Unlock()
	if s.operation.isExpedited {
		c.expeditedCount++
	}
	if c.queue = append(c.queue, s); !isDeferred {
		return c.takeLane()
	}
	if !c.deferralArmed {
		c.deferralArmed = true
		c.deferral.Reset(deferredDelay)
	}
	return nil
}

func (c *Committer) sendDeferred() {
	c.mutex.Lock()
	l := c.takeLane()
	if c.mutex.Unlock(); l != nil {
		c.serveLane(l)
	}
}

// takeLane makes the queue urgent, and returns an idle lane with a batch from it, or nil. It requires mutex.
func (c *Committer) takeLane() *lane {
	last := len(c.idleLanes) - 1
	if c.isUrgent = len(c.queue) > 0; !c.maySend(len(c.idleLanes)) {
		return nil
	}
	l := c.idleLanes[last]
	c.idleLanes = c.idleLanes[:last]
	c.running.Add(1)
	c.fillBatch(&l.batch)
	return l
}

// maySend reports whether the queue may use one of freeLaneCount lanes. It requires mutex.
func (c *Committer) maySend(freeLaneCount int) bool {
	return c.isUrgent && (freeLaneCount > laneCount-ordinaryLaneCount || (freeLaneCount > 0 && c.expeditedCount > 0))
}

func (c *Committer) serveLane(l *lane) {
	for l.commit(c.ctx); c.refillLane(l); {
		l.commit(c.ctx)
	}
}

// refillLane reports whether it gave l another batch. Otherwise l is idle.
func (c *Committer) refillLane(l *lane) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.maySend(len(c.idleLanes) + 1) {
		c.fillBatch(&l.batch)
		return true
	}
	c.idleLanes = append(c.idleLanes, l)
	c.running.Done()
	return false
}

// fillBatch requires mutex and a queue that is not empty.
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
	if other := c.takeLane(); other != nil {
		wait.Go(func() { c.serveLane(other) })
	}
}

func (c *Committer) failQueue() {
	defer c.running.Done()
	c.mutex.Lock()
	abandoned := c.queue
	c.queue, c.stopped, c.isUrgent = nil, true, false
	c.mutex.Unlock()
	for _, s := range abandoned {
		s.complete(0, ErrFenced)
	}
}
