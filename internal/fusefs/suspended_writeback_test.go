package fusefs

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

func TestBlockedWritebackProbesStayBelowTheThreadLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A drop makes about 6 attempts before its node is fenced.
		const fileCount, attemptCount, maxThreadCount = 200, 6, 200
		limiter, resumed := wait.NewLimiter(maxWritebackProbeCount, writebackProbeStallTimeout), make(chan struct{})
		defer close(resumed)
		var threadCount atomic.Int32
		var files sync.WaitGroup
		for range fileCount {
			files.Go(func() {
				for range attemptCount {
					start := time.Now()
					assert.ErrorIs(t, runOverlappingProbes(t.Context(), limiter, func(context.Context) error {
						threadCount.Add(1)
						<-resumed
						return nil
					}), context.DeadlineExceeded)
					assert.Equal(t, writebackProbeTimeout, time.Since(start), "an earlier failure counts as a refused probe")
				}
			})
		}
		files.Wait()
		require.Less(t, int(threadCount.Load()), maxThreadCount)
		require.NoError(t, runOverlappingProbes(t.Context(), limiter, func(context.Context) error { return nil }), "the blocked probes exclude all others")
	})
}

func TestWaitForSuspendedWritebackUsesTheSharedLimiter(t *testing.T) {
	var lastAdmission time.Time
	for range maxWritebackProbeCount {
		lastAdmission = time.Now()
		release, err := writebackProbes.Acquire(t.Context())
		require.NoError(t, err)
		defer release()
	}
	s := &Server{proc: procinfo.Host, device: &transport.Device{CopiesPagesForWriteback: true}, operations: &operations{}}
	s.operations.server = s
	require.False(t, s.WaitForSuspendedWriteback(t.Context(), 2, []uint64{0}), "the server has no mount")
	require.GreaterOrEqual(t, time.Since(lastAdmission), writebackProbeStallTimeout)
}
