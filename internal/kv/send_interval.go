package kv

import (
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// A strict interval falls by at most its value in intervalDecayTime, of which each response counts at most maxDecayStep.
	intervalDecayTime = 2 * time.Second
	maxDecayStep      = 200 * time.Millisecond
)

// sendInterval is the frame.Message.SendInterval of the latest response, except that a strict one outlasts errors and falls slowly.
// A new leader starts without an interval, just when all nodes have a backlog. It may lose concurrent samples.
type sendInterval struct {
	value atomic.Int64
	// notedAt is the monotonic time of the last response under a strict interval.
	notedAt atomic.Int64
}

func (s *sendInterval) noteResponse(interval time.Duration, err error) {
	if previous := time.Duration(s.value.Load()); previous > frame.MaxLooseInterval {
		if err != nil {
			return
		}
		now := wait.GetMonotonicTime()
		elapsed := min(max(now-time.Duration(s.notedAt.Swap(int64(now))), 0), maxDecayStep)
		if decayed := previous - time.Duration(float64(previous)*elapsed.Seconds()/intervalDecayTime.Seconds()); decayed > frame.MaxLooseInterval {
			interval = max(interval, decayed)
		}
	}
	s.value.Store(int64(interval))
}
