package vfs

import (
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
)

// hybridClock gives timestamps that follow the wall clock, but exceed every ctime that this node
// has read. An output is therefore never older than its inputs, whatever the skew between nodes.
type hybridClock struct {
	wallClock func() time.Time
	last      atomic.Int64
}

func (c *hybridClock) getNext() int64 {
	c.observe(c.wallClock().Add(hook.GetDuration(hook.ClockOffset)).UnixNano() - 1)
	return c.last.Add(1)
}

func (c *hybridClock) observe(timestamp int64) { raiseTo(&c.last, timestamp) }

func raiseTo(variable *atomic.Int64, minimum int64) {
	for current := variable.Load(); current < minimum && !variable.CompareAndSwap(current, minimum); {
		current = variable.Load()
	}
}
