package vfs_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
