// Package straggler finds the servers of a striped disk that answer much later than the others.
//
// Blocks are allocated in sequence, so every writer passes through each stripe, and would spend most of its time at the slowest. The
// result is a hint for the placement of new data. journal/decisions/slow-stripes.md has the figures.
//
// The mutex of a Monitor is a leaf.
package straggler

import (
	"slices"
	"sync"
	"time"
)

// Kind separates requests whose latencies are not comparable.
type Kind int

// The kinds of requests.
const (
	Read Kind = iota
	Write
	kindCount
)

const (
	// A stripe is slow above slowFactor times the median of all stripes, plus ignoredDelay.
	slowFactor, ignoredDelay = 2, 4 * time.Millisecond
	// smoothing is the inverse weight of a sample in the average.
	smoothing = 4
	// Without a further sample, an average counts for lifetimeFactor times itself, up to maxLifetime. A stripe that gets no writes
	// is then tried again, which takes a small share of the time.
	lifetimeFactor, maxLifetime = 40, 5 * time.Second
	// thresholdLifetime is how long a median is reused.
	thresholdLifetime = 50 * time.Millisecond
)

// meter has the requests of one kind to one stripe.
type meter struct {
	average      time.Duration
	sampledAt    time.Time
	pendingCount int
	// silentSince is the later of the last reply and the start of the oldest request after it. It is valid while pendingCount is positive.
	silentSince time.Time
}

func (m *meter) hasSample(now time.Time) bool {
	return now.Sub(m.sampledAt) < min(lifetimeFactor*m.average, maxLifetime)
}

func (m *meter) exceeds(threshold time.Duration, now time.Time) bool {
	return (m.hasSample(now) && m.average > threshold) || (m.pendingCount > 0 && now.Sub(m.silentSince) > threshold)
}

// Monitor has the recent latencies of all stripes. It is safe for concurrent use.
type Monitor struct {
	unitBytes int64

	mutex  sync.Mutex
	meters [kindCount][]meter
	// thresholds is from computedAt.
	thresholds [kindCount]time.Duration
	computedAt time.Time
}

// NewMonitor returns a Monitor for a disk that has unitBytes consecutive bytes on each of stripeCount stripes in turn.
func NewMonitor(stripeCount int, unitBytes int64) *Monitor {
	return &Monitor{unitBytes: unitBytes, meters: [kindCount][]meter{make([]meter, stripeCount), make([]meter, stripeCount)}}
}

// Request is a running request. The zero value is not measured.
type Request struct {
	monitor *Monitor
	meter   *meter
	start   time.Time
}

// StartRequest precedes a request to the stripe at stripeIndex. The caller must Finish the result.
func (m *Monitor) StartRequest(stripeIndex int, kind Kind) Request {
	r := Request{m, &m.meters[kind][stripeIndex], time.Now()}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if r.meter.pendingCount++; r.meter.pendingCount == 1 {
		r.meter.silentSince = r.start
	}
	return r
}

// Finish follows the reply or failure of the request.
func (r Request) Finish() {
	if r.monitor == nil {
		return
	}
	now, m := time.Now(), r.meter
	r.monitor.mutex.Lock()
	defer r.monitor.mutex.Unlock()
	// A low average stays, so that one late reply does not replace it.
	if latency := now.Sub(r.start); m.sampledAt.IsZero() || (latency < m.average && !m.hasSample(now)) {
		m.average = latency
	} else {
		m.average += (latency - m.average) / smoothing
	}
	m.sampledAt, m.silentSince, m.pendingCount = now, now, m.pendingCount-1
}

// updateThresholds requires mutex. The lower median keeps at least half of the measured stripes below the threshold.
func (m *Monitor) updateThresholds(now time.Time) {
	if now.Sub(m.computedAt) < thresholdLifetime {
		return
	}
	m.computedAt = now
	for kind, meters := range m.meters {
		averages := make([]time.Duration, 0, len(meters))
		for _, measured := range meters {
			if !measured.sampledAt.IsZero() {
				averages = append(averages, measured.average)
			}
		}
		if slices.Sort(averages); len(averages) == 0 {
			m.thresholds[kind] = maxLifetime
		} else {
			m.thresholds[kind] = slowFactor*averages[(len(averages)-1)/2] + ignoredDelay
		}
	}
}

// GetWriteThreshold returns the time after which a write without a reply makes its stripe slow.
func (m *Monitor) GetWriteThreshold() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.updateThresholds(time.Now())
	return m.thresholds[Write]
}

// FindSlowUnit returns the end of the last unit of a slow stripe that length bytes at offset overlap, or 0.
func (m *Monitor) FindSlowUnit(offset, length int64) (end int64) {
	if len(m.meters[Write]) == 1 {
		return 0
	}
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.updateThresholds(now)
	for unit := (offset + length - 1) / m.unitBytes; unit >= offset/m.unitBytes; unit-- {
		for kind, meters := range m.meters {
			if meters[unit%int64(len(meters))].exceeds(m.thresholds[kind], now) {
				return (unit + 1) * m.unitBytes
			}
		}
	}
	return 0
}
