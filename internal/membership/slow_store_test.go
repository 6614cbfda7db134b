package membership_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestSlowStoreGetsNoRepeatedRequestsAndCausesNoLapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, slowLatency = 20 * time.Second, 700 * time.Millisecond
		v := memvolume.Format(t, 4)
		var latency, requestCount atomic.Int64
		member := v.Join(v.NewConfig(func() memstore.Delivery {
			requestCount.Add(1)
			return memstore.Delivery{ReplyDelay: time.Duration(latency.Load())}
		}, nil))
		latency.Store(int64(slowLatency))
		time.Sleep(5 * time.Second)
		requestCount.Store(0)
		for start := time.Now(); time.Since(start) < duration; time.Sleep(10 * time.Millisecond) {
			require.Less(t, member.Now(), member.GetValidUntil())
		}
		const loopCount = 4 // The renewal, the heartbeat, and the checks of members and leases
		require.LessOrEqual(t, requestCount.Load(), int64(loopCount*duration/slowLatency))

		latency.Store(0)
		time.Sleep(2 * membership.ValidityWindow)
		latency.Store(int64(time.Minute))
		time.AfterFunc(time.Millisecond, func() { latency.Store(0) })
		start := time.Now()
		_, err := member.Client.ReadKey(t.Context(), "key")
		require.NoError(t, err)
		require.Less(t, time.Since(start), 500*time.Millisecond, "the retry after a lost reply, once the store is fast again")
	})
}
