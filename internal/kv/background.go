package kv

import (
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

// backgroundDelay is how long the first background operation waits for others to share its transaction.
const backgroundDelay = 2 * time.Millisecond

// backgroundQueue has the operations for which no call waits. They have a lane of their own, so that they neither fill the
// ordinary ones nor share a transaction with a call: the store delays a whole transaction for one write of a leased key.
type backgroundQueue struct {
	lane *lane
	// Committer.mutex guards these two. isServed means that a goroutine owns lane, and will find the submissions.
	submissions []submission
	isServed    bool
}

// SetBackground has a Committer send the operation apart from those of calls, and later. It has no effect on
// an operation with an inline log, which only the ordinary lanes spill.
func (o *Operation) SetBackground() { o.isBackground = true }

// enqueueBackground requires mutex.
func (c *Committer) enqueueBackground(s submission) {
	if c.background.submissions = append(c.background.submissions, s); !c.background.isServed {
		c.background.isServed = true
		c.running.Add(1)
		go c.serveBackgroundLane()
	}
}

func (c *Committer) serveBackgroundLane() {
	defer c.running.Done()
	_ = wait.Sleep(c.ctx, backgroundDelay) // After an error, the commit or failQueue completes the submissions.
	for c.tryFillBackgroundBatch() {
		c.client.pacer.noteUnpacedSend()
		c.background.lane.commit(c.ctx, c.PlanSpill)
	}
}

// tryFillBackgroundBatch gives up the lane if no submission waits.
func (c *Committer) tryFillBackgroundBatch() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q := &c.background
	for len(q.submissions) > 0 && q.lane.batch.tryAdd(q.submissions[0]) {
		q.submissions[0], q.submissions = submission{}, q.submissions[1:]
	}
	q.isServed = len(q.lane.batch.submissions) > 0
	return q.isServed
}
