package metrics

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestHistogramEqualsThatOfTheLibrary(t *testing.T) {
	actual := &Histogram{description: prometheus.NewDesc("actual", "", nil, nil)}
	expected := prometheus.NewHistogram(prometheus.HistogramOpts{Name: "expected", Buckets: prometheus.ExponentialBuckets(25e-6, 2, 20)})
	for _, seconds := range []float64{0, 1e-6, 25e-6, 26e-6, 50e-6, 51e-6, 0.0032, 0.0033, 1, 13.1, 13.2, 3600} {
		actual.Observe(seconds)
		expected.Observe(seconds)
	}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(actual, expected)
	families, err := registry.Gather()
	require.NoError(t, err)
	actualValue, expectedValue := families[0].GetMetric()[0].GetHistogram(), families[1].GetMetric()[0].GetHistogram()
	require.Equal(t, expectedValue.GetBucket(), actualValue.GetBucket())
	require.Equal(t, expectedValue.GetSampleCount(), actualValue.GetSampleCount())
	require.InDelta(t, expectedValue.GetSampleSum(), actualValue.GetSampleSum(), 1e-7)
}
