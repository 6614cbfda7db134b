package wait_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	taskLimit    = 4
	stallTimeout = 100 * time.Millisecond
)

func TestQueueRunsNoMoreTasksThanItsLimitWhileTheyAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := wait.NewQueue(wait.NewLimiter(taskLimit, stallTimeout), func() {})
		var startedCount atomic.Int32
		for range 100 * taskLimit {
			queue.Go(func() {
				startedCount.Add(1)
				time.Sleep(stallTimeout / 2)
			})
		}
		for round := range 100 {
			synctest.Wait()
			require.EqualValues(t, (round+1)*taskLimit, startedCount.Load())
			time.Sleep(stallTimeout / 2)
		}
	})
}

func TestBlockedTasksDelayLaterOnesOnlyByTheStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockedCount, quickCount = 3 * taskLimit, 1000
		queue, start, unblocked := wait.NewQueue(wait.NewLimiter(taskLimit, stallTimeout), func() {}), time.Now(), make(chan struct{})
		for range blockedCount {
			queue.Go(func() { <-unblocked })
		}
		for range quickCount {
			queue.Go(func() {})
		}
		queue.Go(func() { close(unblocked) })
		<-unblocked
		require.Equal(t, (blockedCount-taskLimit+1)*stallTimeout, time.Since(start))
	})
}

func TestQueueStartsNoTaskUntilItIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ready := make(chan struct{})
		var hasStarted atomic.Bool
		wait.NewQueue(wait.NewLimiter(taskLimit, stallTimeout), func() { <-ready }).Go(func() { hasStarted.Store(true) })
		time.Sleep(time.Hour)
		require.False(t, hasStarted.Load())
		close(ready)
		synctest.Wait()
		require.True(t, hasStarted.Load())
	})
}
