package vfs_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestAppendsReopenTheGateOfALogThatCannotBeCompacted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		a, firstDevice := startCountingNode(t, v)
		b, secondDevice := startCountingNode(t, v)
		spare, _ := createFile(t, a, "spare")
		require.NoError(t, spare.Write(ctx, 0, make([]byte, 2*meta.ChunkSize), synchronousWrite))
		spare.Close()
		firstDevice.setLatency(time.Minute) // This delays the compaction.
		secondDevice.setLatency(time.Minute)
		first, number := createFile(t, a, "log")
		second := openFile(t, b, number, writable)
		require.NoError(t, first.Write(ctx, 0, []byte("1"), synchronousAppend))
		require.NoError(t, second.Write(ctx, 0, make([]byte, 8*meta.ChunkSize), synchronousAppend))
		fillAllBlocks(t, a, "filler")
		firstDevice.setLatency(0)
		secondDevice.setLatency(0)
		time.Sleep(2 * time.Minute)
		require.NoError(t, a.Remove(ctx, meta.RootInode, "spare", false))
		require.ErrorIs(t, first.Write(ctx, 0, []byte("x"), synchronousWrite), syscall.ENOSPC)
		require.Zero(t, v.CountKeys(meta.ClassAppendGate))

		require.NoError(t, second.Write(ctx, 0, []byte("last"), vfs.WriteOptions{IsAppend: true}))
		require.NoError(t, second.Flush(ctx, 0))
		requireContent(t, openFile(t, a, number, vfs.OpenOptions{}), 1+8*meta.ChunkSize, []byte("last"))
		checkVolume(t, v)
	})
}
