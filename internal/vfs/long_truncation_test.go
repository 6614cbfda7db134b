package vfs_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// truncatingKernel has the writeback of one page suspended until resumed is closed.
type truncatingKernel struct {
	cachelessKernel
	resumed chan struct{}
	// copiesPages selects the behavior before Linux 6.16, where only the probe waits for that page.
	copiesPages bool
}

func (k truncatingKernel) InvalidatePages(_, _, _ uint64) {
	if !k.copiesPages {
		<-k.resumed
	}
}

func (k truncatingKernel) WaitForSuspendedWriteback(context.Context, uint64, []uint64) bool {
	select {
	case <-k.resumed:
		return true
	case <-time.After(5 * time.Second):
		return false
	}
}

// storeToPage changes the first byte of the file to "x" in the page cache.
func (k truncatingKernel) storeToPage(t *testing.T, handle *vfs.Handle) (resumeWriteback func() error) {
	page := make([]byte, 4096)
	_, err := handle.ReadPages(t.Context(), 0, page)
	require.NoError(t, err)
	page[0] = 'x'
	return func() error {
		defer close(k.resumed)
		return handle.WritePages(t.Context(), 0, page)
	}
}

// dropPagesDuringTruncation drops a dirty page for a recall or an unlock, while a truncation runs truncate. It returns the
// error of the page's writeback.
func dropPagesDuringTruncation(t *testing.T, isRecall bool, truncate func(mapped *vfs.Handle)) (writebackError error) {
	return dropPagesOfKernel(t, true, isRecall, func(_ context.Context, mapped *vfs.Handle) { truncate(mapped) })
}

// dropPagesOfKernel is dropPagesDuringTruncation for either kind of truncatingKernel. An interrupt of the request cancels ctx.
func dropPagesOfKernel(t *testing.T, copiesPages, isRecall bool, truncate func(ctx context.Context, mapped *vfs.Handle)) (writebackError error) {
	synctest.Test(t, func(t *testing.T) {
		v, kernel := memvolume.Format(t, 4), truncatingKernel{resumed: make(chan struct{}), copiesPages: copiesPages}
		mapped, inode := createLog(t, startNodeWithKernel(t, v, nil, kernel))
		reader, request := openFile(t, startNode(t, v, nil), inode, vfs.OpenOptions{}), meta.AdvisoryLock{Owner: 1, End: 1, IsExclusive: true}
		if !isRecall {
			require.NoError(t, mapped.Lock(t.Context(), request, false))
		}
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		resumeWriteback, answer := kernel.storeToPage(t, mapped), mapped.StartTruncationRequest(interrupt)
		var calls errgroup.Group
		calls.Go(func() error {
			if !isRecall {
				return mapped.Unlock(request)
			}
			_, err := reader.Read(t.Context(), 0, make([]byte, 1))
			return err
		})
		truncate(ctx, mapped)
		answer()
		writebackError = resumeWriteback()
		if err := calls.Wait(); writebackError == nil {
			require.NoError(t, err)
			require.Equal(t, "xaved", string(readLog(t, reader)))
		}
	})
	return writebackError
}

func TestLongTruncationKeepsQueuedWriteback(t *testing.T) {
	t.Parallel()
	for _, isRecall := range []bool{false, true} {
		assert.NoError(t, dropPagesDuringTruncation(t, isRecall, func(*vfs.Handle) { time.Sleep(25 * time.Second) }), "isRecall=%t", isRecall)
	}
}

func TestDropAdmitsFillsDuringALongTruncation(t *testing.T) {
	t.Parallel()
	require.NoError(t, dropPagesDuringTruncation(t, false, func(mapped *vfs.Handle) {
		time.Sleep(time.Second)
		_, err := mapped.ReadPages(context.Background(), 4096, make([]byte, 4096))
		assert.NoError(t, err)
	}))
}

func TestTruncationBeyondTheRetryTimeoutKeepsQueuedWriteback(t *testing.T) {
	t.Parallel()
	require.NoError(t, dropPagesDuringTruncation(t, true, func(*vfs.Handle) { time.Sleep(time.Minute) }))
}

func TestTruncationThatWaitsForTheReleaseIsInterrupted(t *testing.T) {
	t.Parallel()
	for _, copiesPages := range []bool{false, true} {
		assert.NoError(t, dropPagesOfKernel(t, copiesPages, true, func(ctx context.Context, _ *vfs.Handle) {
			start := time.Now()
			select {
			case <-ctx.Done():
			case <-time.After(time.Minute):
			}
			assert.InDelta(t, 21, time.Since(start).Seconds(), 2, "seconds until the interrupt")
		}), "copiesPages=%t", copiesPages)
	}
}

// truncateDuringDiskStall truncates a recalled file with a dirty page and a buffered write, whose publication takes 25 s. With
// isDeadlocked, the request then waits for its interrupt.
func truncateDuringDiskStall(t *testing.T, copiesPages, isDeadlocked bool) {
	const stallDuration = 25 * time.Second
	v, kernel := memvolume.Format(t, 4), truncatingKernel{resumed: make(chan struct{}), copiesPages: copiesPages}
	var stallEnd atomic.Int64
	config := v.NewConfig(nil, func(memdisk.Request) memdisk.Plan {
		return memdisk.Plan{Latency: max(0, time.Until(time.Unix(0, stallEnd.Load())))}
	})
	fs, err := vfs.Start(t.Context(), vfs.Config{Membership: config, Volume: v.Volume, Disk: v.Disk, Kernel: kernel, WallClock: time.Now})
	require.NoError(t, err)
	defer func() { assert.NoError(t, fs.Close(context.Background())) }()
	mapped, inode := createLog(t, fs)
	reader := openFile(t, startNode(t, v, nil), inode, vfs.OpenOptions{})
	require.NoError(t, mapped.Write(t.Context(), 8192, make([]byte, 40000), vfs.WriteOptions{}))
	resumeWriteback, start := kernel.storeToPage(t, mapped), time.Now()
	stallEnd.Store(start.Add(stallDuration).UnixNano())

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	answer := mapped.StartTruncationRequest(interrupt)
	var calls errgroup.Group
	calls.Go(func() error {
		time.Sleep(time.Second)
		_, err := reader.Read(t.Context(), 0, make([]byte, 1))
		return err
	})
	assert.NoError(t, mapped.Truncate(ctx, 4))
	assert.NoError(t, ctx.Err())
	assert.GreaterOrEqual(t, time.Since(start), stallDuration)
	if isDeadlocked {
		assert.Error(t, wait.Sleep(ctx, time.Minute), "the request was not interrupted")
	}
	answer()
	assert.NoError(t, resumeWriteback())
	require.NoError(t, calls.Wait())
	require.Equal(t, "xave", string(readLog(t, reader)))
}

func TestDiskStallDoesNotInterruptATruncation(t *testing.T) {
	t.Parallel()
	for _, copiesPages := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) { truncateDuringDiskStall(t, copiesPages, false) })
	}
}

func TestDeadlockAfterADiskStallEndsBeforeTheRecallDeadline(t *testing.T) {
	t.Parallel()
	for _, copiesPages := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) { truncateDuringDiskStall(t, copiesPages, true) })
	}
}

// The request continues after SetAttributes has returned, and so does the suspension of writeback.
func TestTruncationRequestOutlastsSetAttributes(t *testing.T) {
	t.Parallel()
	require.NoError(t, dropPagesDuringTruncation(t, false, func(mapped *vfs.Handle) {
		assert.NoError(t, mapped.Truncate(context.Background(), uint64(len("saved"))))
		time.Sleep(15 * time.Second)
	}))
}

func TestTruncationDelaysNoRecallWhileItWaitsForAnAppender(t *testing.T) {
	t.Parallel()
	for name, copiesPages := range map[string]bool{"blocked invalidation": false, "blocked probe": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				v, kernel := memvolume.Format(t, 8), truncatingKernel{resumed: make(chan struct{}), copiesPages: copiesPages}
				truncator := startNodeWithKernel(t, v, nil, kernel)
				mapped, inode := createLog(t, truncator)
				appender := openAndAppend(t, startNode(t, v, nil), inode, "old") // Its publication sends the recall.
				resumeWriteback := kernel.storeToPage(t, mapped)
				caller, change := new(stoppableCaller), vfs.AttributeChange{Size: new(uint64(2)), Handle: mapped}
				change.Control = caller
				start := time.Now()
				_, err := truncator.SetAttributes(t.Context(), inode, change)
				assert.NoError(t, resumeWriteback())
				require.ErrorIs(t, err, syscall.EINTR)
				require.NoError(t, caller.waitForOutcomes())
				require.Less(t, time.Since(start), 5*time.Second)
				require.Equal(t, "xavedold", string(readLog(t, mapped)))
				change.Control, change.IsRestarted = new(stoppableCaller), true
				_, err = truncator.SetAttributes(t.Context(), inode, change)
				require.NoError(t, err)
				require.NoError(t, appender.Sync(t.Context()))
				require.Equal(t, "xa", string(readLog(t, mapped)))
			})
		})
	}
}
