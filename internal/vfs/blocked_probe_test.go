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
type blockedProbeKernel struct {
	cachelessKernel
	resumed chan struct{}
}

func (k blockedProbeKernel) WaitForSuspendedWriteback(context.Context, uint64, []uint64) bool {
	select {
	case <-k.resumed:
		return true
	case <-time.After(5 * time.Second):
		return false
	}
}

func TestUnlocksReturnWhileWritebackHasNoRequestSlot(t *testing.T) {
	t.Parallel()
	const fileCount = 20
	var violation error
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 64), t.Context()
		kernel := blockedProbeKernel{resumed: make(chan struct{})}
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
		var returnedCount atomic.Int32
		for _, handle := range handles {
			unlocks.Go(func() error {
				defer returnedCount.Add(1)
				return handle.Unlock(request) // It drops the page, as a recall does.
			})
		}
		time.Sleep(100 * time.Second)
		if count := returnedCount.Load(); count < fileCount {
			violation = fmt.Errorf("%d of %d unlocks have returned after 100 s", count, fileCount)
		}
		close(kernel.resumed)
		require.NoError(t, unlocks.Wait())
	})
	knownbug.ExpectViolation(t, "E9", "unlocks have returned", violation)
}
