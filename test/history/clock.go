package history

import (
	"time"

	"golang.org/x/sys/unix"
)

// Clock returns the current time in nanoseconds.
type Clock func() int64

// ReadMonotonicClock is the Clock for recorders on one machine, which all read it exactly alike.
func ReadMonotonicClock() int64 {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(err) // Linux always has this clock.
	}
	return now.Nano()
}

// NewWallClock returns the Clock for recorders on separate machines. It reads the wall clock
// once and then advances with the monotonic clock, so a later step of the wall clock has no
// effect on the record.
func NewWallClock() Clock {
	start := time.Now()
	return func() int64 { return start.UnixNano() + int64(time.Since(start)) }
}
