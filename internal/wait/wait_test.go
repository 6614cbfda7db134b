package wait

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func createContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func TestGetBootTimeReadsTheBootClock(t *testing.T) {
	var before, after unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_BOOTTIME, &before))
	now := GetBootTime().Nanoseconds()
	require.NoError(t, unix.ClockGettime(unix.CLOCK_BOOTTIME, &after))
	require.IsNonDecreasing(t, []int64{before.Nano(), now, after.Nano()})
}

func TestSleepEndsAfterItsDurationOrWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, ctx := time.Now(), createContext(t, time.Minute)
		require.NoError(t, Sleep(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(start))
		require.ErrorIs(t, Sleep(ctx, time.Hour), context.DeadlineExceeded)
		require.Equal(t, time.Minute, time.Since(start))
	})
}

func TestBackoffGrowsToItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for attempt, limit := range map[int]time.Duration{0: 0, 1: 0, 2: time.Millisecond, 8: 64 * time.Millisecond, 1000: 64 * time.Millisecond} {
			var longest time.Duration
			for range 100 {
				start := time.Now()
				require.NoError(t, Backoff(t.Context(), attempt))
				longest = max(longest, time.Since(start))
			}
			require.IsNonDecreasing(t, []time.Duration{limit / 2, longest, limit}, "attempt %d", attempt)
		}
		require.ErrorIs(t, Backoff(createContext(t, 0), 0), context.DeadlineExceeded)
	})
}

func TestRepeatSleepsBetweenTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		var callTimes []time.Duration
		Repeat(createContext(t, 8*time.Second), 2*time.Second, func() {
			callTimes = append(callTimes, time.Since(start))
			time.Sleep(time.Second)
		})
		require.Equal(t, []time.Duration{0, 3 * time.Second, 6 * time.Second}, callTimes)
		require.Equal(t, 8*time.Second, time.Since(start))
	})
}

func TestMutexServesWaitersInOrderAndSkipsCancelledOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex Mutex
		mutex.MustLock()
		require.False(t, mutex.TryLock())
		var order []int
		for index, timeout := range []time.Duration{time.Hour, time.Second, time.Hour, time.Hour} {
			ctx := createContext(t, timeout)
			go func() {
				if mutex.Lock(ctx) == nil {
					order = append(order, index)
					mutex.Unlock()
				}
			}()
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		mutex.Unlock()
		synctest.Wait()
		require.Equal(t, []int{0, 2, 3}, order)
		require.True(t, mutex.TryLock())
	})
}

func TestSignalsCoalesceWithoutBlocking(t *testing.T) {
	wakeup := make(chan struct{}, 1)
	Signal(wakeup)
	Signal(wakeup)
	require.Len(t, wakeup, 1)
}

// The test fails if a goroutine of the pool remains.
func TestPoolRunsBlockedTasksConcurrentlyAndEndsItsGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool
		for round := range 3 {
			if round == 2 {
				pool.Close()
			}
			var tasks sync.WaitGroup
			start := time.Now()
			for range 2 * maxIdleGoroutines {
				tasks.Add(1)
				pool.Go(func() {
					defer tasks.Done()
					time.Sleep(time.Second)
				})
			}
			tasks.Wait()
			require.Equal(t, time.Second, time.Since(start))
		}
	})
}

func TestBootTimeFollowsTheKernelAcrossASuspension(t *testing.T) {
	readKernelClock := func() time.Duration {
		var now unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_BOOTTIME, &now))
		return time.Duration(now.Nano())
	}
	for index := range 1000 {
		// These are the offsets that a process has after it was suspended for a second.
		if offsets := calibration.Load(); offsets != nil && index%100 == 0 {
			calibration.Store(&clockOffsets{offsets.boot - time.Second, offsets.wall - time.Second})
		}
		before, actual, after := readKernelClock(), GetBootTime(), readKernelClock()
		require.GreaterOrEqual(t, actual, before)
		require.LessOrEqual(t, actual, after+maxCalibrationTime)
	}
}
