package kv

import "time"

// congestionLatency is the latency of a read from which a client keeps one read and one ordinary commit in flight. A
// congested leader thus gets fewer packets, which shortens all round trips; see journal/network-limits.md.
const congestionLatency = 8 * time.Millisecond

// A paced client has this many requests in flight at most, so that a slow one does not skip an interval.
const pacedReadConcurrency, pacedLaneCount = 2, 3

// Without congestion, the number of ordinary lanes is commitLatencyBudget divided by the latency of a commit, within these
// limits. So operations rarely wait while the store has spare capacity; see journal/commit-lanes.md.
const (
	commitLatencyBudget  = 24 * time.Millisecond
	minOrdinaryLaneCount = 2
	maxOrdinaryLaneCount = 4
)

// multiplexer is a Backend that may send concurrent requests on one connection.
type multiplexer interface {
	isMultiplexed() bool
	// getSendInterval returns the latest frame.Message.SendInterval.
	getSendInterval() time.Duration
}

func (c *Client) isPaced() bool { return c.pacer.getInterval() > 0 }

func (c *Client) isMultiplexed() bool {
	backend, isMultiplexer := c.backend.(multiplexer)
	return isMultiplexer && backend.isMultiplexed()
}

// IsCongested reports whether the bundled store answers so slowly that a request should wait to share another.
func (c *Client) IsCongested() bool {
	return c.isPaced() || (c.GetTiming().ReadLatency > congestionLatency && c.isMultiplexed())
}

func (c *Client) getReadConcurrency() int {
	if !c.isMultiplexed() {
		return readConcurrency
	} else if c.isPaced() {
		return pacedReadConcurrency
	}
	return max(1, divideBudget(congestionLatency, c.GetTiming().ReadLatency, multiplexedReadConcurrency))
}

func (c *Client) getOrdinaryLaneCount() int {
	if c.isPaced() {
		return pacedLaneCount
	} else if c.IsCongested() {
		return 1
	} else if !c.isMultiplexed() {
		return minOrdinaryLaneCount
	}
	return max(minOrdinaryLaneCount, divideBudget(commitLatencyBudget, c.GetTiming().CommitLatency, maxOrdinaryLaneCount))
}

// divideBudget returns budget/latency, up to limit.
func divideBudget(budget, latency time.Duration, limit int) int {
	return int(budget / max(latency, budget/time.Duration(limit)))
}
