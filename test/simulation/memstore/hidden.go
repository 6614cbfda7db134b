package memstore

import (
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/store/followerread"
	"github.com/leasefs/leasefs/internal/store/wire"
)

// hiddenWrites is the leader's state under Store.HasFollowerLeases. Its mutex precedes that of the Store.
type hiddenWrites struct {
	mutex  sync.Mutex
	leader followerread.Leader
}

func readClock() time.Duration { return time.Duration(time.Now().UnixNano()) }

// applyRequest calls apply at once, and returns how long the response must wait.
func (h *hiddenWrites) applyRequest(request *wire.Operation, hasWrites bool, leaseDelay time.Duration, apply func()) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if apply(); !hasWrites {
		return h.leader.GetHiddenDelay(readClock(), request)
	}
	h.leader.IsHiding(readClock())
	return h.leader.HideUntil(readClock(), readClock()+leaseDelay, 0, request)
}

// HasFollowerReads tells a kv.Client that writes of leased keys are hidden.
func (c *Connection) HasFollowerReads() bool { return c.Store.HasFollowerLeases }
