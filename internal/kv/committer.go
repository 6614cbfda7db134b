package kv

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// StoreFullRetryDelay is the time between attempts to release something while the store is full.
	StoreFullRetryDelay = time.Second

	laneCount = 2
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
	wakeup   chan struct{}
	lanes    sync.WaitGroup
	deferral *time.Timer

	mutex         sync.Mutex
	queue         []submission
	deferralArmed bool
	stopped       bool
}

// NewCommitter starts a committer that keeps its sequence keys under sequencePrefix, which must be
// new. It runs until ctx ends, and calls onFenced if it learns that it cannot continue.
func NewCommitter(ctx context.Context, client *Client, aliveKey, sequencePrefix string, onFenced func()) *Committer {
	c := &Committer{wakeup: make(chan struct{}, 1)}
	c.deferral = time.AfterFunc(deferredDelay, func() { wait.Signal(c.wakeup) })
	for index := range byte(laneCount) {
		l := &lane{client: client, aliveKey: aliveKey, sequenceKey: sequencePrefix + string([]byte{index}), onFenced: onFenced}
		c.lanes.Go(func() { c.serveLane(ctx, l) })
	}
	return c
}

// Commit runs the operation and returns its revision, or ErrConflict. It cannot be cancelled,
// because a transaction that was sent may commit at any later time.
func (c *Committer) Commit(operation *Operation) (revision int64, err error) {
	done := make(chan struct{})
	c.enqueue(submission{operation, func(committedRevision int64, outcome error) {
		revision, err = committedRevision, outcome
		close(done)
	}}, false)
	<-done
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
func (c *Committer) Wait() { c.lanes.Wait() }

func (c *Committer) enqueue(s submission, isDeferred bool) {
	c.mutex.Lock()
	if c.stopped {
		c.mutex.Unlock()
		s.complete(0, ErrFenced)
		return
	}
	c.queue = append(c.queue, s)
	if isDeferred && !c.deferralArmed {
		c.deferralArmed = true
		c.deferral.Reset(deferredDelay)
	}
	c.mutex.Unlock()
	if !isDeferred {
		wait.Signal(c.wakeup)
	}
}

func (c *Committer) serveLane(ctx context.Context, l *lane) {
	next := &batch{writtenKeys: map[string]struct{}{}}
	for {
		select {
		case <-c.wakeup:
		case <-ctx.Done():
			c.failQueue()
			return
		}
		if c.fillBatch(next); len(next.submissions) > 0 {
			start := time.Now()
			l.commit(ctx, next)
			metrics.StoreCommitDuration.Observe(time.Since(start).Seconds())
			metrics.StoreOperations.Add(float64(len(next.submissions)))
			next.reset()
		}
	}
}

func (c *Committer) fillBatch(next *batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	remaining := c.queue[:0]
	for _, s := range c.queue {
		if len(remaining) >= maxRejections || !next.tryAdd(s) {
			remaining = append(remaining, s)
		}
	}
	clear(c.queue[len(remaining):])
	c.queue = remaining
	if c.deferralArmed {
		c.deferralArmed = false
		c.deferral.Stop()
	}
	if len(remaining) > 0 {
		wait.Signal(c.wakeup)
	}
}

func (c *Committer) failQueue() {
	c.mutex.Lock()
	abandoned := c.queue
	c.queue, c.stopped = nil, true
	c.mutex.Unlock()
	for _, s := range abandoned {
		s.complete(0, ErrFenced)
	}
}
