package vfs_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/atime"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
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

// The store delays a whole transaction while another node has a read lease on one of its keys.
func TestAccessTimesShareNoTransactionWithACall(t *testing.T) {
	const fileCount = 300
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.FormatWithAreaBlocks(t, 8, 1024)
		var accessCount atomic.Int64
		var isCounting atomic.Bool
		v.Store.OnCommit = func(_ int64, changes []memstore.Change) {
			hasName := func(name string) func(memstore.Change) bool {
				return func(change memstore.Change) bool { return bytes.Contains(change.Key, []byte(name)) }
			}
			if isCounting.Load() && slices.ContainsFunc(changes, hasName("accessed")) {
				accessCount.Add(1)
				assert.False(t, slices.ContainsFunc(changes, hasName("created")), "a create has shared the transaction")
			}
		}
		writer := startNode(t, v, nil)
		reader := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{RequestDelay: 20 * time.Millisecond} })
		var inodes []uint64
		for index := range fileCount {
			inodes = append(inodes, publishSmallFile(t, writer, fmt.Sprint("accessed", index)))
		}
		var threads sync.WaitGroup
		for _, inode := range inodes {
			threads.Go(func() {
				_, err := reader.GetAttributes(t.Context(), inode)
				assert.NoError(t, err)
				reader.NoteRead(inode, atime.AllInodes)
			})
		}
		threads.Wait()
		time.Sleep(atime.StoreDelay - atime.FlushInterval)
		isCounting.Store(true)
		for thread := range 8 {
			threads.Go(func() {
				for index := range 50 {
					_, err := reader.Make(t.Context(), describeFile(fmt.Sprint("created", thread, "-", index)))
					assert.NoError(t, err)
				}
			})
		}
		threads.Wait()
		require.Positive(t, accessCount.Load())
		require.LessOrEqual(t, accessCount.Load(), int64(2*fileCount/atime.GroupSize), "transactions with access times")
	})
}

// The store may read each key of such a request from its disk, and a call would wait for all of them.
func TestAccessTimesShareNoReadWithACall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.FormatWithAreaBlocks(t, 8, 1024)
		var requestCount, lookupTime, accessTime, accessCount atomic.Int64
		var inodeKey atomic.Pointer[string]
		v.Store.OnRange = func(request *pb.RangeRequest) {
			if key := inodeKey.Load(); key != nil && bytes.HasSuffix(request.Key, []byte(*key)) {
				accessCount.Add(1)
				accessTime.Store(time.Now().UnixNano())
			} else if bytes.Contains(request.Key, []byte("absent")) {
				lookupTime.Store(time.Now().UnixNano())
			}
			assert.False(t, accessCount.Load() > 0 && lookupTime.Load() == accessTime.Load(), "a lookup has shared the request")
		}
		writer := startNode(t, v, nil)
		reader := startNode(t, v, func() memstore.Delivery { // Each request arrives at another time.
			return memstore.Delivery{RequestDelay: 20*time.Millisecond + time.Duration(requestCount.Add(1))}
		})
		inode := publishSmallFile(t, writer, "accessed")
		_, err := reader.GetAttributes(t.Context(), inode)
		require.NoError(t, err)
		reader.NoteRead(inode, atime.AllInodes)
		time.Sleep(atime.StoreDelay - atime.FlushInterval)
		inodeKey.Store(new(meta.ClassInode.Key(inode)))
		var threads sync.WaitGroup
		for thread := range 16 {
			threads.Go(func() {
				for index := range 50 {
					_, err := reader.Lookup(t.Context(), meta.RootInode, fmt.Sprint("absent", thread, "-", index))
					assert.ErrorIs(t, err, syscall.ENOENT)
				}
			})
		}
		threads.Wait()
		require.Positive(t, accessCount.Load())
		require.Greater(t, lookupTime.Load(), accessTime.Load())
	})
}
