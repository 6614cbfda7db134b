// Package vmpause notices that a hypervisor has paused this machine together with its CLOCK_BOOTTIME, as QEMU's stop command does.
// Every lease then appears to last longer than it does for other machines.
//
// It compares that clock with one that the host keeps. The result never changes a time: it only tells a holder to distrust the leases
// that it got earlier. So a step of the host's clock costs a wait, and can neither extend a lease nor shorten the wait for another's.
//
// detector.mutex is a leaf.
package vmpause

import (
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// rateToleranceInverse is the inverse of the share by which the clocks' rates may differ.
	rateToleranceInverse = 20
	// sampleInterval keeps that tolerance from adding up to a pause while nobody asks.
	sampleInterval = 500 * time.Millisecond
	// A slow clock is read again after costFactor times the duration of its last read, and after maxReadInterval at the latest.
	costFactor      = 100
	maxReadInterval = 20 * time.Millisecond
)

// hostClock keeps running while the machine is paused.
type hostClock struct {
	read func() (time.Duration, error)
	// resolution bounds how far a reading is behind.
	resolution time.Duration
	// isSlow means that a read for each request would cost more than the request.
	isSlow bool
}

type detector struct {
	clock       hostClock
	getBootTime func() time.Duration
	// Both are boot times.
	nextReadAt, resumedAt atomic.Int64

	mutex sync.Mutex
	// maxOffset bounds the host's time minus the boot time, at sampledAt.
	maxOffset, sampledAt time.Duration
}

func newDetector(clock hostClock, getBootTime func() time.Duration) *detector {
	return &detector{clock: clock, getBootTime: getBootTime, maxOffset: math.MaxInt64 / 2}
}

var getDetector = sync.OnceValue(func() *detector {
	clock, isFound := findHostClock()
	if !isFound {
		return nil
	}
	d := newDetector(clock, wait.GetBootTime)
	go func() {
		for ; ; time.Sleep(sampleInterval) {
			d.getResumeTime()
		}
	}()
	return d
})

// Start precedes the first lease.
func Start() { GetResumeTime() }

// GetResumeTime returns a boot time after the latest pause, or 0 if it knows of none. A lease that was requested earlier may have expired.
//
// With KVM's PTP clock, it knows of each pause of over 1 ms before the call. With only an RTC, it knows of each of over 1 s
// that has ended 20 ms before the call.
func GetResumeTime() time.Duration {
	if d := getDetector(); d != nil {
		return d.getResumeTime()
	}
	return 0
}

func (d *detector) getResumeTime() time.Duration {
	if start := d.getBootTime(); start >= time.Duration(d.nextReadAt.Load()) {
		d.sample(start)
	}
	return time.Duration(d.resumedAt.Load())
}

// sample reads the host's clock, unless another call has started to since requestedAt.
func (d *detector) sample(requestedAt time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sampledAt > requestedAt {
		return
	}
	start := d.getBootTime()
	hostTime, err := d.clock.read()
	end := d.getBootTime()
	if d.clock.isSlow || err != nil {
		d.nextReadAt.Store(int64(end + min(costFactor*(end-start), maxReadInterval)))
	}
	if err != nil {
		return // The next reading shows the pause.
	}
	d.maxOffset += (end - d.sampledAt) / rateToleranceInverse
	if lostTime := hostTime - end - d.maxOffset; lostTime > 0 {
		slog.Warn("this machine was paused with its clock; waiting for its earlier leases to expire", "min_duration", lostTime)
		d.resumedAt.Store(int64(end))
		d.maxOffset = math.MaxInt64
	}
	d.maxOffset, d.sampledAt = min(d.maxOffset, hostTime+d.clock.resolution-start), start
}
