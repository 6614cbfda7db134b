// Package monotonic has the values of a node that only increase. They are lock-free.
package monotonic

import (
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
)

// Clock gives timestamps that follow the wall clock, but exceed every ctime that this node
// has read. An output is therefore never older than its inputs, whatever the skew between nodes.
type Clock struct {
	WallClock func() time.Time
	last      atomic.Int64
}

// GetNext returns a timestamp above all earlier ones.
func (c *Clock) GetNext() int64 {
	c.AdvanceTo(c.WallClock().Add(hook.GetDuration(hook.ClockOffset)).UnixNano() - 1)
	return c.last.Add(1)
}

// AdvanceTo makes all later timestamps exceed timestamp.
func (c *Clock) AdvanceTo(timestamp int64) { RaiseTo(&c.last, timestamp) }

// RaiseTo sets variable to minimum if it is lower.
func RaiseTo(variable *atomic.Int64, minimum int64) {
	for current := variable.Load(); current < minimum && !variable.CompareAndSwap(current, minimum); {
		current = variable.Load()
	}
}

// GetAge returns the wall clock time since timestamp, which is negative if that is from a clock that is ahead.
func (c *Clock) GetAge(timestamp int64) time.Duration {
	return time.Duration(c.WallClock().UnixNano() - timestamp)
}
