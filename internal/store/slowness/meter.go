// Package slowness decides whether another replica would commit faster than the leader.
//
// Every replica measures its local delay, which is the part of a commit that its own machine and disk would cause, and its steal time.
// The leader also measures its commit latency, and a Selector compares the two. journal/decisions/leader-choice.md has the reasons.
//
// The package has no mutex.
package slowness

import (
	"cmp"
	"time"
)

const (
	// WindowLength is the interval between two calls of Meter.EndWindow.
	WindowLength = time.Second
	// wakeUpCount is about the number of consecutive wake-ups that a commit needs on the leader's machine.
	wakeUpCount = 4
)

// Samples accumulates the durations of one kind in one window.
type Samples struct {
	count            int
	sum, minimum     time.Duration
	sumSquareSeconds float64
}

// AddSample records duration, which is not negative.
func (s *Samples) AddSample(duration time.Duration) {
	if s.count++; s.count == 1 || duration < s.minimum {
		s.minimum = duration
	}
	s.sum += duration
	s.sumSquareSeconds += duration.Seconds() * duration.Seconds()
}

// ComputeMean returns 0 without a sample.
func (s *Samples) ComputeMean() time.Duration { return s.sum / time.Duration(max(s.count, 1)) }

// computeResidual returns the mean time for which a request that arrives at a random instant of windowLength waits for the end of a
// sample. The mean alone would hide a stall, during which only one sample is taken. The samples must not overlap.
func (s *Samples) computeResidual(windowLength time.Duration) time.Duration {
	return time.Duration(s.sumSquareSeconds / 2 / windowLength.Seconds() * float64(time.Second))
}

// Window has the results of one window.
type Window struct {
	// LocalDelay and StealRatio are comparable between the leader and its followers. Replicas on one machine have the same StealRatio.
	LocalDelay time.Duration
	StealRatio float64
	// Latency is the mean duration of a commit for a client, and NetworkFloor the part of it that no leader avoids. Only a leader has them.
	Latency, NetworkFloor time.Duration
}

// Meter collects the samples of the current window. The zero value is ready.
type Meter struct {
	// WakeUps has the delays of a sleeping thread. They include steal time, a CPU quota and other processes, but hardly the replica's own load.
	WakeUps, LogWrites Samples
	// Commits last from an entry's first request to its apply. RoundTrips are those of heartbeats, and stand for the path to a client.
	Commits, RoundTrips Samples
	// CPUTimes are those at the end of the window, if they are known.
	CPUTimes CPUTimes

	lastCPUTimes     CPUTimes
	lastLogWriteMean time.Duration
}

// EndWindow evaluates and clears the samples of the last windowLength.
func (m *Meter) EndWindow(windowLength time.Duration, isLeader bool) Window {
	// A sparse write can fall into different windows on two replicas. A window without one must not favor the follower.
	logWriteMean := m.LogWrites.ComputeMean()
	lastLogWriteMean := cmp.Or(logWriteMean, m.lastLogWriteMean)
	if !isLeader {
		logWriteMean = lastLogWriteMean
	}
	residual := m.WakeUps.computeResidual(windowLength) + m.LogWrites.computeResidual(windowLength)
	window := Window{LocalDelay: wakeUpCount*m.WakeUps.ComputeMean() + logWriteMean + residual, StealRatio: m.CPUTimes.computeStealRatio(m.lastCPUTimes, windowLength)}
	if isLeader {
		window.Latency, window.NetworkFloor = m.Commits.ComputeMean()+m.RoundTrips.ComputeMean()+residual, 2*m.RoundTrips.minimum
	}
	*m = Meter{lastCPUTimes: m.CPUTimes, lastLogWriteMean: lastLogWriteMean}
	return window
}
