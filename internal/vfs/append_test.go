package vfs_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestFirstAppendsOfManyNodesDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, roundTrip = 32, 10 * time.Millisecond
		v := memvolume.Format(t, 256)
		planDelivery := func() memstore.Delivery { return memstore.Delivery{RequestDelay: roundTrip} }
		_, inode := createFile(t, startNode(t, v, planDelivery), "log")
		var logs []*vfs.Handle
		for range nodeCount {
			logs = append(logs, openFile(t, startNode(t, v, planDelivery), inode, writable))
		}
		start := time.Now()
		var appenders sync.WaitGroup
		for _, log := range logs {
			appenders.Go(func() { assert.NoError(t, log.Write(t.Context(), 0, []byte("x"), vfs.WriteOptions{IsAppend: true})) })
		}
		appenders.Wait()
		require.Less(t, time.Since(start), 2*nodeCount*roundTrip, "in simulated time, a hand-over takes a read and a commit")
	})
}

func TestSharedAppendReplacesAFutureModifyTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		creator, appender := startNode(t, v, nil), startNode(t, v, nil)
		first, inode := createFile(t, creator, "log")
		require.NoError(t, first.Write(ctx, 0, []byte("saved"), vfs.WriteOptions{IsSynchronous: true}))
		_, err := creator.SetAttributes(ctx, inode, vfs.AttributeChange{ModifyTime: new(time.Now().Add(time.Hour).UnixNano())})
		require.NoError(t, err)
		require.NoError(t, openFile(t, appender, inode, writable).Write(ctx, 0, []byte("x"), vfs.WriteOptions{IsAppend: true, IsSynchronous: true}))
		for _, expectedAppendCount := range []int{1, 0} {
			require.Equal(t, expectedAppendCount, v.CountKeys(meta.ClassAppend))
			attributes, err := creator.GetAttributes(ctx, inode)
			require.NoError(t, err)
			require.Equal(t, attributes.ChangeTime, attributes.ModifyTime)
			time.Sleep(time.Minute) // The compaction runs in simulated time.
		}
	})
}
