package vfs_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/simulation/model"
)

// A program that has its write acknowledged goes on to close the file while the write still runs.
func TestASyncAfterAnAcknowledgementReportsTheOutcomeOfTheWrite(t *testing.T) {
	for _, isDiskFailing := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			v, ctx, data := memvolume.Format(t, 16), t.Context(), model.GetData(1, 16*meta.ChunkSize)
			config := v.NewConfig(nil, func(memdisk.Request) memdisk.Plan { return memdisk.Plan{IsRefused: isDiskFailing} })
			config.Fence = damagingFence{config.Fence}
			writer, err := vfs.Start(ctx, vfs.Config{Membership: config, Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
			require.NoError(t, err)
			defer func() { assert.NoError(t, writer.Close(context.Background())) }()
			output, inode := createFile(t, writer, "file")
			synced := make(chan error, 1)
			_ = output.Write(ctx, 0, data, vfs.WriteOptions{Acknowledge: func() {
				go func() { synced <- output.Sync(ctx) }()
				synctest.Wait()
			}})
			if err := <-synced; isDiskFailing {
				require.ErrorIs(t, err, memdisk.ErrInjected)
			} else {
				require.NoError(t, err)
				requireContent(t, openFile(t, startNode(t, v, nil), inode, vfs.OpenOptions{}), 0, data)
			}
		})
	}
}

func TestAnAppendAfterTheEndOfSharedAppendModeIsWrittenOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 8
		v, ctx, options := memvolume.Format(t, 1), t.Context(), vfs.WriteOptions{IsAppend: true, IsSynchronous: true}
		var writtenBlocks atomic.Uint64
		v.Disk.OnWrite = func(_, firstBlock, count uint64) {
			if firstBlock >= meta.FirstDataBlock {
				writtenBlocks.Add(count)
			}
		}
		first, second := startNode(t, v, nil), startNode(t, v, nil)
		firstLog, inode := createFile(t, first, "log")
		require.NoError(t, openFile(t, second, inode, writable).Write(ctx, 0, []byte("a"), options))
		_, err := first.GetAttributes(ctx, inode)
		require.NoError(t, err)
		require.Equal(t, 1, v.CountKeys(meta.ClassAppendGate))
		time.Sleep(10 * time.Second)
		require.Zero(t, v.CountKeys(meta.ClassAppendGate))

		writtenBlocks.Store(0)
		require.NoError(t, firstLog.Write(ctx, 0, model.GetData(1, blockCount*4096-1), options))
		require.EqualValues(t, blockCount, writtenBlocks.Load())
	})
}
