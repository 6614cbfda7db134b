package fusefs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheReaderWaitsWhileRequestsExceedTheirMemory(t *testing.T) {
	const eventDelay = stalledReadInterval / 4
	for name, test := range map[string]struct {
		event        func(*requestMemory)
		expectedWait time.Duration
	}{
		"release of too little": {func(m *requestMemory) { m.release(1) }, eventDelay + stalledReadInterval},
		"release":               {func(m *requestMemory) { m.release(2) }, eventDelay},
		"invalidation":          {func(m *requestMemory) { m.suspendLimit() }, eventDelay},
		"nothing":               {func(*requestMemory) {}, stalledReadInterval},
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
