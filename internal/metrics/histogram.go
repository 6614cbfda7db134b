package metrics

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// The bounds of the buckets double from firstBound. One more bucket has no bound.
	firstBound = 25 * time.Microsecond
	boundCount = 20
)

// Histogram counts durations. An observation touches one or two cache lines, where the library's touches about
// eight; see journal/tuning.md.
type Histogram struct {
	totalMicroseconds atomic.Int64
	counts            [boundCount + 1]atomic.Uint64
	description       *prometheus.Desc
}

func newHistogram(name, help string, labels prometheus.Labels) *Histogram {
	h := &Histogram{description: prometheus.NewDesc(name, help, nil, labels)}
	prometheus.MustRegister(h)
	return h
}

// Observe counts one duration in seconds.
func (h *Histogram) Observe(seconds float64) {
	duration := max(time.Duration(seconds*float64(time.Second)), 0)
	h.counts[min(bits.Len64(uint64((duration-1)/firstBound)), boundCount)].Add(1)
	h.totalMicroseconds.Add(int64((duration + time.Microsecond/2) / time.Microsecond))
}

// Describe implements prometheus.Collector.
func (h *Histogram) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- h.description }

// Collect implements prometheus.Collector.
func (h *Histogram) Collect(metrics chan<- prometheus.Metric) {
	var count uint64
	buckets := make(map[float64]uint64, boundCount)
	for index := range h.counts {
		if count += h.counts[index].Load(); index < boundCount {
			buckets[firstBound.Seconds()*float64(int(1)<<index)] = count
		}
	}
	metrics <- prometheus.MustNewConstHistogram(h.description, count, float64(h.totalMicroseconds.Load())*time.Microsecond.Seconds(), buckets)
}
