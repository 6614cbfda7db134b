package vfs_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestHolePunchAddsNoBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 16), t.Context()
		handle, _ := createUserFile(t, startNode(t, v, nil), "sparse")
		require.NoError(t, handle.Write(ctx, 0, []byte("abcd"), synchronousWrite))
		require.NoError(t, handle.Write(ctx, meta.ChunkSize, []byte("efgh"), synchronousWrite))
		require.NoError(t, handle.Allocate(ctx, 3, meta.ChunkSize-4, holePunch))
		require.NoError(t, handle.Allocate(ctx, 1, 1, holePunch))
		require.EqualValues(t, 2, readUsage(t, v).Counters[testUser].Blocks)
		expected := make([]byte, meta.ChunkSize)
		copy(expected, "a\x00c")
		requireContent(t, handle, 0, slices.Concat(expected, []byte("efgh")))
	})
}

func TestAppendsToHolesStopAtTheByteLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const limit = 8 * meta.ChunkSize
		v, ctx := memvolume.Format(t, 100), t.Context()
		fs := startNode(t, v, nil)
		setLimits(t, v, testUser, meta.Limits{Bytes: limit})
		handle, number := createUserFile(t, fs, "sparse")
		var err error
		for size := uint64(meta.ChunkSize - 1); err == nil; size += meta.ChunkSize {
			_, err = fs.SetAttributes(ctx, number, vfs.AttributeChange{Size: &size})
			require.NoError(t, err)
			err = handle.Write(ctx, size, []byte("x"), synchronousAppend)
		}
		require.Equal(t, syscall.EDQUOT, err)
		require.EqualValues(t, limit/disk.BlockSize, readUsage(t, v).Counters[testUser].Blocks)
	})
}

func TestByteLimitRefusesASplitAppendAsAWhole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx, piece := memvolume.Format(t, 100), t.Context(), make([]byte, meta.ChunkSize)
		fs := startNode(t, v, nil)
		setLimits(t, v, testUser, meta.Limits{Bytes: 2 * meta.ChunkSize})
		handle, _ := createUserFile(t, fs, "log")
		options := vfs.WriteOptions{IsAppend: true, Call: vfs.AppendCall{ID: 1, Length: 3 * meta.ChunkSize}}
		require.Equal(t, syscall.EDQUOT, handle.Write(ctx, 0, piece, options))
		options.Call = vfs.AppendCall{ID: 2, Length: 2 * meta.ChunkSize}
		require.NoError(t, handle.Write(ctx, 0, piece, options))
		require.NoError(t, handle.Write(ctx, meta.ChunkSize, piece, options))
	})
}

func TestLinkOfATemporaryFileCountsAgainstTheInodeLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 16), t.Context()
		fs := startNode(t, v, nil)
		setLimits(t, v, testUser, meta.Limits{Inodes: 2})
		var numbers []uint64
		for range 3 {
			_, attributes, err := fs.Create(ctx, describeUserFile(""), writable)
			require.NoError(t, err)
			numbers = append(numbers, attributes.Inode)
		}
		for index, expected := range []error{nil, nil, syscall.EDQUOT} {
			_, err := fs.Link(ctx, numbers[index], meta.RootInode, fmt.Sprint(index))
			require.Equal(t, expected, err)
		}
	})
}

func TestUserWritesRightAfterAGrowth(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 100), t.Context()
		setVolume := func(volume meta.Volume) {
			var operation kv.Operation
			operation.Put(meta.ClassVolume.Key(), volume.Encode())
			_, err := v.Client.Apply(ctx, &operation)
			require.NoError(t, err)
		}
		grown := v.Volume
		v.AreaCount /= 2
		setVolume(v.Volume)
		fs := startNode(t, v, nil)
		fillUserSpace(t, fs, syscall.ENOSPC)
		handle, _ := createUserFile(t, fs, "file")
		setVolume(grown)
		require.NoError(t, handle.Write(ctx, 0, make([]byte, areaBytes), synchronousWrite))
	})
}

func TestUserWaitsForDeletedSpaceWhileTheReadHorizonIsStalled(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 100), t.Context()
		fs := startNode(t, v, nil)
		reader, device := startCountingNode(t, v)
		device.setLatency(20 * time.Second)
		handle, number := createUserFile(t, fs, "deleted")
		writeUntilRefused(t, handle, meta.ChunkSize, vfs.WriteOptions{}, syscall.ENOSPC)
		handle.Close()
		slowHandle := openFile(t, reader, number, vfs.OpenOptions{})
		go func() {
			defer slowHandle.Close()
			_, _ = slowHandle.Read(ctx, 0, make([]byte, 1)) // It holds the horizon.
		}()
		synctest.Wait()
		require.NoError(t, fs.Remove(ctx, meta.RootInode, "deleted", false))
		next, _ := createUserFile(t, fs, "next")
		require.NoError(t, next.Write(ctx, 0, make([]byte, areaBytes), synchronousWrite))
	})
}
