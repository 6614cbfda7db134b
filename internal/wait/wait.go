// Package wait has the clock and the cancellable blocking primitives that the file system and the
// key store share. All of them block on channels or timers, so their users also run under testing/synctest.
//
// Lock order: the inner mutexes of Mutex and Pool are leaves.
package wait

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// maxShortSleep is the longest sleep that the event loop must not delay.
const maxShortSleep = 8 * time.Millisecond

var shortSleepCount atomic.Int32

// HasShortSleep reports whether a Sleep of a few milliseconds is running.
func HasShortSleep() bool { return shortSleepCount.Load() > 0 }

// Sleep blocks for duration, or returns the error of ctx when it ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	// Under synctest, an expired timer can crash the race detector; see journal/flaky-tests.md.
	if duration <= 0 {
		return ctx.Err()
	}
	if duration <= maxShortSleep {
		shortSleepCount.Add(1)
		defer shortSleepCount.Add(-1)
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Backoff sleeps for a random time that grows with attempt, up to 64 ms. Attempts 0 and 1 do not sleep.
func Backoff(ctx context.Context, attempt int) error {
	if attempt < 2 {
		return ctx.Err()
	}
	return Sleep(ctx, rand.N(250*time.Microsecond<<min(attempt, 8)))
}

// Repeat calls task, then sleeps for interval, until ctx ends.
func Repeat(ctx context.Context, interval time.Duration, task func()) {
	for ctx.Err() == nil {
		task()
		_ = Sleep(ctx, interval)
	}
}

// Signal wakes one receiver of a channel with capacity 1, and never blocks.
func Signal(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}
