package straggler_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk/straggler"
)

const stripeCount, unitBytes = 4, 100

func addSamples(m *straggler.Monitor, kind straggler.Kind, milliseconds [stripeCount]int) {
	for index, latency := range milliseconds {
		time.AfterFunc(time.Duration(latency)*time.Millisecond, m.StartRequest(index, kind).Finish)
	}
	time.Sleep(200 * time.Millisecond)
}

func listSlowStripes(m *straggler.Monitor) (indexes []int) {
	for index := range stripeCount {
		if m.FindSlowUnit(int64(stripeCount+index)*unitBytes, unitBytes) != 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestStripeIsSlowOnlyRelativeToTheMedian(t *testing.T) {
	for name, test := range map[string]struct {
		latencies [stripeCount]int
		expected  []int
	}{
		"all slow":     {[stripeCount]int{90, 100, 110, 150}, nil},
		"small excess": {[stripeCount]int{1, 1, 1, 5}, nil},
		"one slow":     {[stripeCount]int{5, 60, 6, 7}, []int{1}},
		"half slow":    {[stripeCount]int{5, 60, 70, 7}, []int{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				for _, kind := range []straggler.Kind{straggler.Read, straggler.Write} {
					m := straggler.NewMonitor(stripeCount, unitBytes)
					addSamples(m, kind, test.latencies)
					require.Equal(t, test.expected, listSlowStripes(m))
				}
			})
		})
	}
}

func TestSlowStripeIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := straggler.NewMonitor(stripeCount, unitBytes)
		addSamples(m, straggler.Write, [stripeCount]int{5, 60, 5, 5})
		require.EqualValues(t, 2*unitBytes, m.FindSlowUnit(unitBytes-1, 2))
		require.Zero(t, m.FindSlowUnit(0, unitBytes))
		time.Sleep(3 * time.Second)
		require.Empty(t, listSlowStripes(m))
		addSamples(m, straggler.Write, [stripeCount]int{5, 5, 5, 5})
		require.Empty(t, listSlowStripes(m), "one timely reply must replace the expired average")
	})
}

func TestStripeIsSlowWhileItDoesNotReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := straggler.NewMonitor(stripeCount, unitBytes)
		addSamples(m, straggler.Write, [stripeCount]int{5, 5, 5, 5})
		m.StartRequest(2, straggler.Write)
		time.Sleep(m.GetWriteThreshold())
		require.Empty(t, listSlowStripes(m))
		time.Sleep(time.Minute)
		require.Equal(t, []int{2}, listSlowStripes(m))
	})
}
