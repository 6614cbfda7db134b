package vfs_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestModifyTimeStartsOneDiskWriteOfABuffer(t *testing.T) {
	for name, test := range map[string]struct {
		pieces             []string
		expectedWriteCount int64
	}{"last write": {[]string{"abc"}, 1}, "further writes": {[]string{"a", "b", "c"}, 2}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx := memvolume.Format(t, 4), t.Context()
				var writeCount atomic.Int64
				config := v.NewConfig(nil, func(request memdisk.Request) memdisk.Plan {
					if request == memdisk.Write {
						writeCount.Add(1)
					}
					return memdisk.Plan{Latency: time.Millisecond}
				})
				writer, err := vfs.Start(ctx, vfs.Config{Membership: config, Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
				require.NoError(t, err)
				defer func() { assert.NoError(t, writer.Close(context.Background())) }()
				caller := vfs.Caller{PID: 7}
				handle, file, err := writer.Create(ctx, describeFile("file"), vfs.OpenOptions{IsWritable: true, PID: caller.PID})
				require.NoError(t, err)
				time.Sleep(100 * time.Millisecond) // A new coordinator writes to the disk.
				writeCount.Store(0)
				for offset, piece := range test.pieces {
					require.NoError(t, handle.Write(ctx, uint64(offset), []byte(piece), vfs.WriteOptions{}))
					_, err := writer.SetAttributes(ctx, file.Inode, vfs.AttributeChange{Caller: caller, ModifyTime: new(int64(1))})
					require.NoError(t, err)
					synctest.Wait()
					require.EqualValues(t, 1, writeCount.Load())
				}
				require.NoError(t, handle.Flush(ctx, 0))
				require.Equal(t, test.expectedWriteCount, writeCount.Load())
				require.Equal(t, "abc", string(readLog(t, openFile(t, startNode(t, v, nil), file.Inode, vfs.OpenOptions{}))))
			})
		})
	}
}

func TestFlushUsesTheDiskWriteThatHasStartedBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		var writeCount atomic.Int64
		config := v.NewConfig(nil, func(request memdisk.Request) memdisk.Plan {
			if request == memdisk.Write {
				writeCount.Add(1)
			}
			return memdisk.Plan{Latency: time.Millisecond}
		})
		writer, err := vfs.Start(ctx, vfs.Config{Membership: config, Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
		require.NoError(t, err)
		defer func() { assert.NoError(t, writer.Close(context.Background())) }()
		handle, file, err := writer.Create(ctx, describeFile("file"), vfs.OpenOptions{IsWritable: true})
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond) // A new coordinator writes to the disk.
		writeCount.Store(0)
		require.Nil(t, handle.StartDiskWrite(), "without a buffer")
		require.NoError(t, handle.Write(ctx, 0, []byte("abc"), vfs.WriteOptions{}))
		<-handle.StartDiskWrite()
		require.EqualValues(t, 1, writeCount.Load())
		require.NoError(t, handle.Flush(ctx, 0))
		require.EqualValues(t, 1, writeCount.Load())
		require.Equal(t, "abc", string(readLog(t, openFile(t, startNode(t, v, nil), file.Inode, vfs.OpenOptions{}))))
	})
}
