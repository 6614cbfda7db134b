package kv

import "time"

// The numbers of ordinary lanes. The requests of a multiplexed connection share packets, whose rate only the leader's pacing
// limits: a client cannot tell a queue at the leader from a long or slow path. See journal/decisions/network-commit.md.
const ordinaryLaneCount, multiplexedOrdinaryLaneCount = 2, 4

// multiplexer is a Backend that may send concurrent requests on one connection.
type multiplexer interface {
	isMultiplexed() bool
	// getSendInterval returns the latest frame.Message.SendInterval; see frame.MaxLooseInterval.
	getSendInterval() (interval time.Duration, isStrict bool)
}

func (c *Client) isMultiplexed() bool {
	backend, isMultiplexer := c.backend.(multiplexer)
	return isMultiplexer && backend.isMultiplexed()
}

// IsCongested reports whether the leader asks for an interval between packets, so that a request should wait to share another.
func (c *Client) IsCongested() bool {
	interval, _ := c.pacer.getInterval()
	return interval > 0
}

func (c *Client) getReadConcurrency() int {
	if c.isMultiplexed() {
		return multiplexedReadConcurrency
	}
	return readConcurrency
}

func (c *Client) getOrdinaryLaneCount() int {
	if c.isMultiplexed() {
		return multiplexedOrdinaryLaneCount
	}
	return ordinaryLaneCount
}
