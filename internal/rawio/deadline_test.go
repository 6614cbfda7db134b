package rawio

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConcurrentDeadlinesLeaveATimerForTheLastOne(t *testing.T) {
	var d direction
	d.initialize()
	for start := time.Now(); time.Since(start) < 2*time.Second; {
		var setters sync.WaitGroup
		var isStopped atomic.Bool
		for _, timeout := range []time.Duration{-time.Hour, time.Hour} {
			setters.Go(func() {
				defer isStopped.Store(true)
				for count := 0; count < 200 && !isStopped.Load(); count++ {
					d.setDeadline(time.Now().Add(timeout))
				}
			})
		}
		setters.Wait()
		require.True(t, d.hasExpired() || d.timer.Stop(), "no timer ends a wait at the deadline")
	}
}
