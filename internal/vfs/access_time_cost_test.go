package vfs_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/atime"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestAccessTimeTakesOneQueryForEachFile(t *testing.T) {
	const fileCount = 1000
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.FormatWithAreaBlocks(t, 8, 1024)
		var queryCount atomic.Int64
		v.Store.OnRange = func(*pb.RangeRequest) { queryCount.Add(1) }
		reader, writer := startNode(t, v, nil), startNode(t, v, nil)
		var files []*accessedFile
		for index := range fileCount {
			files = append(files, &accessedFile{t: t, volume: v, inode: publishSmallFile(t, writer, fmt.Sprint(index))})
		}
		for _, f := range files {
			_, err := reader.GetAttributes(t.Context(), f.inode)
			require.NoError(t, err)
			reader.NoteRead(f.inode, atime.AllInodes)
		}
		readTime := time.Now()
		for index := fileCount / 2; index < fileCount; index++ {
			require.NoError(t, writer.Remove(t.Context(), meta.RootInode, fmt.Sprint(index), false))
		}
		time.Sleep(time.Until(readTime.Add(atime.StoreDelay - 5*time.Second)))
		countQueries := func() int64 {
			queryCount.Store(0)
			time.Sleep(4 * time.Second)
			return queryCount.Load()
		}
		idleCount := countQueries()
		require.InDelta(t, fileCount, countQueries()-idleCount, fileCount/10)
		for _, f := range files[:fileCount/2] {
			require.Greater(t, f.getStoredRecord().AccessTime, f.getStoredRecord().ChangeTime)
		}
	})
}
