package catchup

import (
	"context"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// PacingInterval is the time between two calls of Pacer.EndInterval.
	PacingInterval = 100 * time.Millisecond
	// The rate is at least minRate in bytes/s, and logRateFactor times that at which the log grows. So a catch-up ends under any load, and
	// a snapshot does so before the log that the leader retains for it reaches the size of the state.
	minRate, maxRate, logRateFactor = 8 << 20, 4 << 30, 2
	// Above that, it follows the clients' latency, which may rise to latencyFactor times its baseline plus latencyMargin.
	latencyFactor, latencyMargin = 1.1, 50 * time.Microsecond
	// maxRateStep is the largest factor by which one interval changes the rate. It rises only if minUsedShare of it was used.
	maxRateStep, minUsedShare = 1.2, 0.7
	// After maxActiveCount consecutive intervals with a transfer, one without measures the baseline again, because the load may have changed.
	maxActiveCount = 7
	// smoothing is the inverse weight of an interval in the baseline and in the log's rate.
	smoothing = 4
	// After maxInactiveCount intervals without a transfer, the next one starts at the lowest rate.
	maxInactiveCount = 50
	// maxBurstTime of the rate can be saved up, which makes up for a late wake-up.
	maxBurstTime     = 4 * time.Millisecond
	maxPacerPollTime = 10 * time.Millisecond
)

// Interval describes the leader's work for its clients during one PacingInterval.
type Interval struct {
	Length time.Duration
	// Latency is the mean of the commits, or 0 if there was none.
	Latency time.Duration
	// LogBytes is the growth of the log.
	LogBytes int
}

// Pacer limits the bytes that a leader sends to the followers that are catching up, so that its clients keep their latency. It does not need to know
// whether they compete for the network, a disk or a CPU. journal/decisions/replica-catch-up.md has the measurements.
//
// The zero value does not limit the rate. It is safe for concurrent use, and its mutex is a leaf.
type Pacer struct {
	mutex sync.Mutex
	// rate and logRate are in bytes/s.
	rate, logRate float64
	baseline      time.Duration
	// nextSendTime is the monotonic time from which the bytes sent so far are within the rate.
	nextSendTime time.Duration
	// isLimited and isPaused apply to the current interval. isActive and sentBytes describe it.
	isLimited, isPaused, isActive bool
	sentBytes                     int
	activeCount, inactiveCount    int
}

// WaitToSend returns nil once byteCount bytes may be sent.
func (p *Pacer) WaitToSend(ctx context.Context, byteCount int) error {
	for {
		delay := p.trySend(byteCount, wait.GetMonotonicTime())
		if delay == 0 {
			return nil
		} else if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// trySend returns 0 if byteCount bytes may be sent at now, and otherwise the delay before the next attempt.
func (p *Pacer) trySend(byteCount int, now time.Duration) (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case !p.isLimited:
		p.nextSendTime = now
	case p.isPaused:
		return maxPacerPollTime
	case now < p.nextSendTime:
		p.isActive = true
		return min(p.nextSendTime-now, maxPacerPollTime)
	default:
		p.nextSendTime = max(p.nextSendTime, now-maxBurstTime) + time.Duration(float64(byteCount)/p.rate*float64(time.Second))
	}
	p.isActive, p.sentBytes = true, p.sentBytes+byteCount
	return 0
}

// EndInterval returns the rate of the next interval in bytes/s, or 0 if that has no transfer or no limit.
//
// An interval without a commit lifts the limit: either no client writes, or the quorum needs the follower that is catching up.
func (p *Pacer) EndInterval(interval Interval) (rate float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.logRate += (float64(interval.LogBytes)/interval.Length.Seconds() - p.logRate) / smoothing
	if p.isActive {
		p.activeCount, p.inactiveCount = p.activeCount+1, 0
		p.adjustRate(interval)
	} else {
		p.activeCount, p.inactiveCount = 0, p.inactiveCount+1
		p.updateBaseline(interval.Latency)
	}
	if p.inactiveCount > maxInactiveCount {
		p.rate = 0
	}
	p.rate = min(max(p.rate, minRate, logRateFactor*p.logRate), maxRate)
	p.isLimited, p.isPaused, p.isActive, p.sentBytes = interval.Latency != 0, p.activeCount >= maxActiveCount, false, 0
	if !p.isLimited || p.inactiveCount > 1 {
		return 0
	}
	return p.rate
}

// adjustRate raises the rate only while it is the limit. Otherwise it would grow beside a slow receiver, which then takes bursts.
func (p *Pacer) adjustRate(interval Interval) {
	step := maxRateStep
	if latency := interval.Latency; latency != 0 {
		step = min(max((latencyFactor*float64(p.baseline)+float64(latencyMargin))/float64(latency), 1/maxRateStep), maxRateStep)
	}
	if step < 1 || float64(p.sentBytes) > minUsedShare*p.rate*interval.Length.Seconds() {
		p.rate *= step
	}
}

// updateBaseline clips latency, so that one stall does not raise the rate for seconds.
func (p *Pacer) updateBaseline(latency time.Duration) {
	if p.baseline == 0 {
		p.baseline = latency
	} else if latency != 0 {
		p.baseline += (min(latency, 2*p.baseline) - p.baseline) / smoothing
	}
}
