package vfs_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// classCounter counts keys by class.
type classCounter struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (c *classCounter) addKey(key []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	c.counts[string(key[len(kv.GetVolumePrefix(""))])]++
}

// logMean returns the number of keys for each of fileCount files.
func (c *classCounter) logMean(t *testing.T, label string, fileCount int) (mean float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, count := range c.counts {
		mean += float64(count) / float64(fileCount)
	}
	t.Logf("%.2f %s for each of %d files: %v", mean, label, fileCount, c.counts)
	return mean
}

func publishSmallFile(t *testing.T, fs *vfs.FileSystem, name string) uint64 {
	handle, attributes, err := fs.Create(t.Context(), describeFile(name), vfs.OpenOptions{IsWritable: true, IsWriteOnly: true})
	require.NoError(t, err)
	defer handle.Close()
	assert.NoError(t, handle.Write(t.Context(), 0, []byte(name), vfs.WriteOptions{}))
	assert.NoError(t, handle.Flush(t.Context(), 0))
	return attributes.Inode
}

func TestKeyWritesAndComparesOfASmallFile(t *testing.T) {
	t.Parallel()
	const fileCount = 1024
	for _, limits := range []struct {
		workerCount            int
		maxWrites, maxCompares float64
	}{{1, 13, 19}, {16, 11.5, 16.5}} {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.FormatWithAreaBlocks(t, 8, 1024)
			var writes, compares, rangeCompares classCounter
			v.Store.OnCommit = func(_ int64, changes []memstore.Change) {
				for _, change := range changes {
					writes.addKey(change.Key)
				}
			}
			v.Store.OnCompare = func(compare *pb.Compare) {
				if compares.addKey(compare.Key); len(compare.RangeEnd) > 0 {
					rangeCompares.addKey(compare.Key)
				}
			}
			fs := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{RequestDelay: time.Millisecond} })
			var workers sync.WaitGroup
			for worker := range limits.workerCount {
				workers.Go(func() {
					for index := worker; index < fileCount; index += limits.workerCount {
						publishSmallFile(t, fs, fmt.Sprint(index))
						assert.NoError(t, fs.Remove(t.Context(), meta.RootInode, fmt.Sprint(index), false))
					}
				})
			}
			workers.Wait()
			time.Sleep(4 * time.Second)
			require.Equal(t, 1, v.CountKeys(meta.ClassInode))
			assert.Less(t, writes.logMean(t, "writes", fileCount), limits.maxWrites)
			assert.Less(t, compares.logMean(t, "compares", fileCount), limits.maxCompares)
			assert.Less(t, rangeCompares.logMean(t, "range compares", fileCount), 4.5)
		})
	}
}

func TestRemovalOfAnOldFileOfAnotherNodeTakesTwoStoreRequests(t *testing.T) {
	t.Parallel()
	const fileCount = 200
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 16)
		writer := startNode(t, v, nil)
		for index := range fileCount {
			publishSmallFile(t, writer, fmt.Sprint(index))
		}
		time.Sleep(time.Minute)
		var requestCount atomic.Int64
		remover := startNode(t, v, func() memstore.Delivery {
			requestCount.Add(1)
			return memstore.Delivery{}
		})
		requestCount.Store(0)
		for index := range fileCount {
			name := fmt.Sprint(index * 77 % fileCount)
			_, err := remover.Lookup(t.Context(), meta.RootInode, name)
			require.NoError(t, err)
			require.NoError(t, remover.Remove(t.Context(), meta.RootInode, name, false))
		}
		t.Logf("%d requests for %d files", requestCount.Load(), fileCount)
		require.Less(t, float64(requestCount.Load()), 2.2*fileCount)
	})
}
