package history

import (
	"time"

	"golang.org/x/sys/unix"
)

// Clock returns bounds on the current time, in nanoseconds. A call is recorded with the earliest
// time and a return with the latest.
type Clock func() (earliest, latest int64)

// ReadMonotonicClock is the Clock for recorders on one machine, which all read it exactly alike.
func ReadMonotonicClock() (earliest, latest int64) {
	now := readMonotonicTime()
	return now, now
}

func readMonotonicTime() int64 {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(err) // Linux always has this clock.
	}
	return now.Nano()
}

// NewWallClock returns the Clock for machines with synchronized wall clocks, whose uncertainty is
// stated to MergeRecords. It reads the wall clock once and then advances with the monotonic clock,
// so a later step of the wall clock has no effect on the record.
func NewWallClock() Clock {
	start := time.Now()
	return func() (int64, int64) {
		now := start.UnixNano() + int64(time.Since(start))
		return now, now
	}
}
