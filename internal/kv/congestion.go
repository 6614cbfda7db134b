package kv

import "time"

// congestionLatency is the latency of a read from which a client keeps one read and one ordinary commit in flight. A
// congested leader thus gets fewer packets, which shortens all round trips; see journal/network-limits.md.
const congestionLatency = 8 * time.Millisecond

// multiplexer is a Backend that may send concurrent requests on one connection.
type multiplexer interface{ isMultiplexed() bool }

func (c *Client) isMultiplexed() bool {
	backend, isMultiplexer := c.backend.(multiplexer)
	return isMultiplexer && backend.isMultiplexed()
}

// IsCongested reports whether the bundled store answers so slowly that a request should wait to share another.
func (c *Client) IsCongested() bool {
	return c.GetTiming().ReadLatency > congestionLatency && c.isMultiplexed()
}

func (c *Client) getReadConcurrency() int {
	if !c.isMultiplexed() {
		return readConcurrency
	}
	return max(1, int(congestionLatency/max(c.GetTiming().ReadLatency, congestionLatency/multiplexedReadConcurrency)))
}

func (c *Client) getOrdinaryLaneCount() int {
	if c.IsCongested() {
		return 1
	}
	return ordinaryLaneCount
}
