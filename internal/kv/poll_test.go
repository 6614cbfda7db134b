package kv

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
)

func TestPollsOfALargeClusterCoincide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = minAlignedInterval
		c, start := NewClient(&grpcBackend{}, ""), time.Now()
		for range 30 {
			time.Sleep(interval / 13)
			c.NoteMemberCount(minAlignedMemberCount - 1)
			require.Equal(t, interval, c.GetPollDelay(interval))
			c.NoteMemberCount(minAlignedMemberCount)
			require.Zero(t, (time.Since(start)+c.GetPollDelay(interval))%interval)
			require.InDelta(t, interval, c.GetPollDelay(interval), float64(interval/2))
		}
	})
}

func TestStrictIntervalOutlastsAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const strictInterval = 4 * frame.MaxLooseInterval
		var backend grpcBackend
		answerFor := func(duration, interval time.Duration, err error) time.Duration {
			for start := time.Now(); time.Since(start) < duration; time.Sleep(strictInterval) {
				backend.sendInterval.noteResponse(interval, err)
			}
			current, _ := backend.getSendInterval()
			return current
		}
		require.Equal(t, strictInterval, answerFor(time.Second, strictInterval, nil))
		require.Equal(t, strictInterval, answerFor(time.Minute, 0, errNoLeader))
		require.Greater(t, answerFor(time.Second, 0, nil), strictInterval/2)
		require.Zero(t, answerFor(2*time.Second, 0, nil))
	})
}
