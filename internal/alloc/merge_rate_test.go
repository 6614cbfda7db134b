package alloc_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// The logs are those of 128 nodes that together create 60,000 files a second and delete as many old ones, which
// lie anywhere in 5,000 areas. One record in a hundred commits after its successor. The clock is simulated.
func TestMergeKeepsUpWithALargeCluster(t *testing.T) {
	const (
		nodeCount, areaBlocks, coldAreaCount = 128, 32768, 5000
		recordsPerSecond, filesPerRecord     = 10, 47
		durationSeconds                      = 20
	)
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.FormatWithAreaBlocks(t, coldAreaCount+nodeCount, areaBlocks)
		var bitmapWriteCount atomic.Int64
		fullBitmap := make(meta.Bitmap, areaBlocks/8)
		fullBitmap.SetUsed(0, areaBlocks, true)
		putKey := func(key string, value []byte) {
			put := &pb.PutRequest{Key: []byte(kv.GetVolumePrefix("") + key), Value: value}
			_, err := v.Store.Txn(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}})
			require.NoError(t, err)
		}
		for area := range uint64(coldAreaCount) {
			putKey(meta.ClassAreaBitmap.Key(area), fullBitmap)
		}
		putKey(meta.ClassMergeState.Key(), meta.MergeState{UsedBlocks: coldAreaCount * areaBlocks}.Encode())
		v.Store.OnCommit = func(_ int64, changes []memstore.Change) {
			for _, change := range changes {
				if len(change.Value) == len(fullBitmap) {
					bitmapWriteCount.Add(1)
				}
			}
		}
		coordinator := v.Join(v.NewConfig(func() memstore.Delivery { return memstore.Delivery{RequestDelay: 10 * time.Millisecond} }, nil))
		alloc.NewHorizon(coordinator)
		coordinator.Repeat("merge", alloc.MergeInterval, alloc.NewMerger(coordinator, v.Volume).MergeLogs)

		random, maxBacklog := rand.New(rand.NewPCG(1, 2)), 0
		var delayed []kv.Pair
		for sequence := range uint64(recordsPerSecond * durationSeconds) {
			late := delayed
			delayed = nil
			for node := range uint64(nodeCount) {
				var allocated, freed []meta.Run
				for index := range uint64(filesPerRecord) {
					allocated = append(allocated, meta.Run{Block: v.GetFirstBlock(coldAreaCount+node) + sequence*filesPerRecord + index, Count: 1})
					freed = append(freed, meta.Run{Block: meta.FirstDataBlock + random.Uint64N(coldAreaCount*areaBlocks), Count: 1})
				}
				putKey(meta.ClassFreeLog.Key(1000+node, sequence), meta.EncodeRuns(freed))
				if key := meta.ClassAllocationLog.Key(1000+node, sequence); random.IntN(100) == 0 {
					delayed = append(delayed, kv.Pair{Key: key, Value: meta.EncodeRuns(allocated)})
				} else {
					putKey(key, meta.EncodeRuns(allocated))
				}
			}
			time.Sleep(time.Second / recordsPerSecond)
			for _, pair := range late {
				putKey(pair.Key, pair.Value)
			}
			v.Store.Compact()
			maxBacklog = max(maxBacklog, v.CountKeys(meta.ClassFreeLog), v.CountKeys(meta.ClassAllocationLog))
		}
		backlogSeconds, bitmapRate := float64(maxBacklog)/nodeCount/recordsPerSecond, bitmapWriteCount.Load()/durationSeconds
		t.Logf("the logs held at most %.1f s of records; %d bitmap writes/s", backlogSeconds, bitmapRate)
		assert.Less(t, backlogSeconds, 12.0)
		assert.Less(t, bitmapRate, int64(1300))
	})
}
