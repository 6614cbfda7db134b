package top

import (
	"maps"
	"math"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
)

// histogram maps each upper bound in seconds, +Inf included, to a cumulative count.
type histogram map[float64]float64

// addMetric adds the counts of metric, multiplied by sign.
func (h histogram) addMetric(metric *dto.Metric, sign float64) {
	for _, bucket := range metric.GetHistogram().GetBucket() {
		h[bucket.GetUpperBound()] += sign * float64(bucket.GetCumulativeCount())
	}
}

func (h histogram) getCount() float64 { return h[math.Inf(1)] }

// formatQuantile interpolates within a bucket, as Prometheus does.
func (h histogram) formatQuantile(quantile float64) string {
	if h.getCount() <= 0 {
		return "-"
	}
	rank := quantile * h.getCount()
	var lowerBound, lowerCount float64
	for _, bound := range slices.Sorted(maps.Keys(h)) {
		if math.IsInf(bound, 1) {
			break
		}
		if h[bound] >= rank {
			return formatSeconds(lowerBound + (bound-lowerBound)*(rank-lowerCount)/(h[bound]-lowerCount))
		}
		lowerBound, lowerCount = bound, h[bound]
	}
	return ">" + formatSeconds(lowerBound)
}

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(10 * time.Microsecond).String()
}
