package vfs_test

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestListingsOfOneDirectoryShareTheirEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := startNode(t, memvolume.Format(t, 4), nil)
		for index := range 1000 {
			_, err := fs.Make(t.Context(), describeFile(fmt.Sprint("sample-file-name-", index)))
			require.NoError(t, err)
		}
		listings, initialBytes := make([]*vfs.Listing, 200), measureLiveHeap()
		for index := range listings {
			listings[index] = fs.OpenListing(meta.RootInode)
			t.Cleanup(listings[index].Close)
			require.NoError(t, listings[index].Read(t.Context(), 0, func(vfs.DirectoryEntry) bool { return false }))
		}
		require.Less(t, int(measureLiveHeap()-initialBytes)/len(listings), 8<<10, "bytes for each listing")
	})
}

func TestOpenOrphansCostNoRequestsAndAreReclaimedAfterTheirClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		v := memvolume.Format(t, 4)
		fs := startNode(t, v, func() memstore.Delivery {
			requestCount.Add(1)
			return memstore.Delivery{}
		})
		countIdleRequests := func() int64 {
			time.Sleep(5 * time.Second)
			requestCount.Store(0)
			time.Sleep(2 * time.Second)
			return requestCount.Load()
		}
		baseline, handles := countIdleRequests(), make([]*vfs.Handle, 1500)
		for index := range handles {
			handles[index], _ = createFile(t, fs, "")
		}
		require.Less(t, countIdleRequests(), 2*baseline)
		openCount := len(handles)
		for _, closed := range [][]*vfs.Handle{handles[1499:], handles[:1], handles[1:1499]} {
			for _, handle := range closed {
				handle.Close()
			}
			time.Sleep(2 * time.Second)
			openCount -= len(closed)
			require.Equal(t, openCount, v.CountKeys(meta.ClassOrphan))
		}
	})
}
