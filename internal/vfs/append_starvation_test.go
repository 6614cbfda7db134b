package vfs_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// The appender starts shared append mode with each ticket. The next node in the queue ends that mode during the append's disk write.
func TestAppendIsNotStarvedByLockRequestsThatCloseItsGate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const diskLatency, overwriteDuration = 100 * time.Millisecond, 30 * time.Second
		v, ctx := memvolume.Format(t, 256), t.Context()
		startSlowNode := func() *vfs.FileSystem {
			config := v.NewConfig(nil, func(memdisk.Request) memdisk.Plan { return memdisk.Plan{Latency: diskLatency} })
			fs, err := vfs.Start(ctx, vfs.Config{Membership: config, Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
			require.NoError(t, err)
			t.Cleanup(func() { assert.NoError(t, fs.Close(context.Background())) })
			return fs
		}
		appender, inode := createFile(t, startSlowNode(), "log")
		require.NoError(t, appender.Write(ctx, 0, []byte("x"), synchronousWrite))

		overwriteContext, stopOverwrites := context.WithTimeout(ctx, overwriteDuration)
		var overwriters sync.WaitGroup
		for range 3 {
			overwriter := openFile(t, startSlowNode(), inode, writable)
			overwriters.Go(func() {
				for wait.Sleep(overwriteContext, time.Millisecond) == nil {
					assert.NoError(t, overwriter.Write(ctx, 0, []byte("x"), synchronousWrite))
				}
			})
		}
		time.Sleep(time.Second)
		start := time.Now()
		err := appender.Write(ctx, 0, []byte("last"), synchronousAppend)
		duration := time.Since(start)
		stopOverwrites()
		overwriters.Wait()
		require.NoError(t, err)
		require.Greater(t, duration, 6*diskLatency, "the append must have lost its gate")
		require.Less(t, duration, overwriteDuration/3)
		requireContent(t, appender, 0, []byte("xlast"))
	})
}
