package kv

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

// A member has eight periodic requests, which alone fill the leader's network in a large cluster. So there, those
// with the same interval start together, and share a packet.
const (
	minAlignedMemberCount = 128
	minAlignedInterval    = 400 * time.Millisecond
)

func (c *Client) alignsPolls(interval time.Duration) bool {
	backend, hasRoutes := c.backend.(*grpcBackend)
	return hasRoutes && backend.memberCount.Load() >= minAlignedMemberCount && interval >= minAlignedInterval
}

// GetPollDelay returns the time until the next run of a periodic task. That is interval, or in a large cluster the time until the
// multiple of interval that is nearest to it. WaitForOtherPolls should follow the delay.
func (c *Client) GetPollDelay(interval time.Duration) time.Duration {
	if !c.alignsPolls(interval) {
		return interval
	}
	now := wait.GetMonotonicTime() - c.createdAt // The clients of one process differ in their phase.
	return (now + interval).Round(interval) - now
}

// WaitForOtherPolls returns together with the other tasks that are due.
func (c *Client) WaitForOtherPolls(ctx context.Context, interval time.Duration) {
	if _, isStrict := c.pacer.getInterval(); !isStrict && c.alignsPolls(interval) {
		_ = c.pacer.waitForTimer(ctx, 0) // The task finds the end of ctx.
	}
}

// Repeat is wait.Repeat for a task that sends requests.
func (c *Client) Repeat(ctx context.Context, interval time.Duration, task func()) {
	for ctx.Err() == nil {
		task()
		_ = wait.Sleep(ctx, c.GetPollDelay(interval))
		c.WaitForOtherPolls(ctx, interval)
	}
}
