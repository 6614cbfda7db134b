package vfs_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// blockedProbeKernel is a kernel before Linux 6.16 that has no request slot for writeback until resumed is closed.
// Each probe that reaches its timeout of 5 s leaves its threads blocked until then.
type blockedProbeKernel struct {
	cachelessKernel
	resumed           chan struct{}
	blockedProbeCount *atomic.Int64
}

func (k blockedProbeKernel) WaitForSuspendedWriteback(context.Context, uint64, []uint64) bool {
	select {
	case <-k.resumed:
		return true
	case <-time.After(5 * time.Second):
		k.blockedProbeCount.Add(1)
		return false
	}
}

func TestBlockedWritebackProbesStayBelowTheThreadLimit(t *testing.T) {
	t.Parallel()
	// threadsPerProbe is the number of reads that fusefs starts in 5 s, and runtimeThreadLimit the default of debug.SetMaxThreads.
	const fileCount, threadsPerProbe, runtimeThreadLimit = 200, 12, 10_000
	var violation error
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 64), t.Context()
		kernel := blockedProbeKernel{resumed: make(chan struct{}), blockedProbeCount: &atomic.Int64{}}
		node, request := startNodeWithKernel(t, v, nil, kernel), meta.AdvisoryLock{Owner: 1, End: 1, IsExclusive: true}
		var handles []*vfs.Handle
		for i := range fileCount {
			handle, _ := createFile(t, node, fmt.Sprint("file", i))
			writeByte(t, handle, true)
			require.NoError(t, handle.Lock(ctx, request, false))
			_, err := handle.ReadPages(ctx, 0, make([]byte, 4096))
			require.NoError(t, err)
			handles = append(handles, handle)
		}
		var unlocks errgroup.Group
		for _, handle := range handles {
			unlocks.Go(func() error { return handle.Unlock(request) }) // It drops the page, as a recall does.
		}
		time.Sleep(100 * time.Second)
		threadCount := threadsPerProbe * kernel.blockedProbeCount.Load()
		close(kernel.resumed)
		require.NoError(t, unlocks.Wait())
		require.NotZero(t, threadCount)
		if threadCount >= runtimeThreadLimit {
			violation = fmt.Errorf("the probes of %d files block %d threads, and the runtime's limit is %d", fileCount, threadCount, runtimeThreadLimit)
		}
	})
	knownbug.ExpectViolation(t, "E9", "the probes of .* block", violation)
}
