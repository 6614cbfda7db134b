package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheReaderWaitsWhileRequestsExceedTheirMemory(t *testing.T) {
	const eventDelay = blockedTimeout / 4
	for name, test := range map[string]struct {
		event        func(*requestMemory)
		expectedWait time.Duration
	}{
		"release of too little": {func(m *requestMemory) { m.release(1) }, eventDelay + blockedTimeout},
		"release":               {func(m *requestMemory) { m.release(2) }, eventDelay},
		"invalidation":          {func(m *requestMemory) { m.suspendLimit() }, eventDelay},
		"nothing":               {func(*requestMemory) {}, blockedTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m, start := &requestMemory{limitBytes: 10, changed: make(chan struct{}, 1)}, time.Now()
				m.add(12)
				time.AfterFunc(eventDelay, func() { test.event(m) })
				m.waitForRoom()
				require.Equal(t, test.expectedWait, time.Since(start))
			})
		})
	}
}

func TestBlockedRequestsRaiseTheLimitUntilTheyEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes = 10
		m := &requestMemory{limitBytes: limitBytes, changed: make(chan struct{}, 1)}
		admitRequests := func(count int) time.Duration {
			start := time.Now()
			for range count {
				m.add(1)
				m.waitForRoom()
			}
			return time.Since(start)
		}
		for range 2 {
			require.Equal(t, (maxLimitFactor-1)*blockedTimeout, admitRequests(maxLimitFactor*limitBytes))
			require.Equal(t, 2*stalledReadInterval, admitRequests(2))
			m.release(maxLimitFactor*limitBytes + 2)
		}
	})
}
