package vfs_test

import (
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

var writerCountFlag = flag.Int("writers", lock.MinSharedRoundMembers, "number of nodes that append after an election")

// runInLargeCluster adds idle nodes to the fixture, and waits until the store reports former holders exactly.
func runInLargeCluster(t *testing.T, name string, test func(f *subscriptionFixture)) {
	runWithSubscriptionFixture(t, name, func(f *subscriptionFixture) {
		for range lock.MinSharedRoundMembers {
			fs, err := vfs.Start(f.t.Context(), vfs.Config{
				Membership: f.volume.NewConfig(nil, nil), Volume: f.volume.Volume, Disk: f.volume.Disk, Kernel: cacheless.Kernel{}, WallClock: time.Now,
			})
			require.NoError(f.t, err)
			defer func() { assert.NoError(f.t, fs.Close(f.t.Context())) }() // The cleanups take a simulated minute.
		}
		time.Sleep(3 * time.Second)
		require.Zero(f.t, f.volume.CountKeys(meta.ClassSharedRound))
		test(f)
		require.NotZero(f.t, f.volume.CountKeys(meta.ClassSharedRound))
	})
}

func TestSharedRoundFindsTheReadersThatTheStoreHasForgotten(t *testing.T) {
	t.Parallel()
	openUnderForgottenLease := func(f *subscriptionFixture) {
		f.lookUpFile()
		f.openFile(f.reader, vfs.OpenOptions{})
		f.requireNoSubscription()
		f.volume.Store.ForgetReadLeases()
	}
	runInLargeCluster(t, "deferred subscription", func(f *subscriptionFixture) {
		openUnderForgottenLease(f)
		for range 3 {
			f.requireAppendReachesKernel()
		}
	})
	runInLargeCluster(t, "reader that cannot commit until after the timeout", func(f *subscriptionFixture) {
		var connection *droppingConnection
		f.reader, connection = f.startDroppingNode(&f.kernel)
		openUnderForgottenLease(f)
		connection.dropsCommits.Store(true)
		time.AfterFunc(12*time.Second, connection.stopDropping)
		f.requireAppendReachesKernel()
	})
	runInLargeCluster(t, "round of a dead node, and a value from another store", func(f *subscriptionFixture) {
		for _, pair := range []kv.Pair{{Key: meta.SharedRoundEndKey, Value: meta.EncodeNumber(1 << 40)}, {Key: meta.SharedRoundStartKey}} {
			var operation kv.Operation
			operation.Put(pair.Key, pair.Value)
			_, err := f.volume.Client.Apply(f.t.Context(), &operation)
			require.NoError(f.t, err)
		}
		var connection *droppingConnection
		f.reader, connection = f.startDroppingNode(&f.kernel)
		openUnderForgottenLease(f)
		connection.dropsCommits.Store(true)
		time.AfterFunc(3*time.Second, connection.stopDropping)
		start := time.Now()
		f.requireAppendReachesKernel()
		require.Less(f.t, time.Since(start), 7*time.Second)
	})
	runInLargeCluster(t, "dead member", func(f *subscriptionFixture) {
		_, connection := f.startDroppingNode(cacheless.Kernel{})
		openUnderForgottenLease(f)
		connection.isDead.Store(true)
		start := time.Now()
		f.requireAppendReachesKernel()
		require.Less(f.t, time.Since(start), 7*time.Second)
	})
}

// Each node appends to its own file. The store has unlimited speed, and a round trip takes 1 ms.
func TestWritersShareTheNotificationOfAllMembers(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelWarn))
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.FormatWithRecord(t, meta.Volume{FormatVersion: meta.FormatVersion, AreaBlocks: memvolume.AreaBlocks, AreaCount: 4096, ExtraSlotCount: meta.ExtraSlotCount})
		var delay, recallCount atomic.Int64
		v.Store.OnCommit = func(_ int64, changes []memstore.Change) {
			for _, change := range changes {
				if strings.HasPrefix(string(change.Key), kv.GetVolumePrefix("")+meta.ClassRecall.Key()) {
					recallCount.Add(1)
				}
			}
		}
		nodes, inodes := make([]*vfs.FileSystem, *writerCountFlag), make([]uint64, *writerCountFlag)
		for index := range nodes {
			nodes[index] = startNode(t, v, func() memstore.Delivery { return memstore.Delivery{RequestDelay: time.Duration(delay.Load())} })
			attributes, err := nodes[index].Make(t.Context(), describeFile(fmt.Sprint(index)))
			require.NoError(t, err)
			inodes[index] = attributes.Inode
		}
		time.Sleep(3 * time.Second)
		delay.Store(int64(time.Millisecond))
		defer delay.Store(0)
		v.Store.ForgetReadLeases()
		recallCount.Store(0)
		var appends sync.WaitGroup
		latencies, start := make([]time.Duration, len(nodes)), time.Now()
		for index, node := range nodes {
			appends.Go(func() {
				if handle, err := node.Open(t.Context(), inodes[index], writeOnly); assert.NoError(t, err) {
					defer handle.Close()
					assert.NoError(t, handle.Write(t.Context(), 0, []byte("x"), vfs.WriteOptions{}))
					assert.NoError(t, handle.Flush(t.Context(), 0))
					latencies[index] = time.Since(start)
				}
			})
		}
		appends.Wait()
		t.Logf("%d writers: %d writes of recall keys; the longest append took %v", len(nodes), recallCount.Load(), slices.Max(latencies))
		require.GreaterOrEqual(t, recallCount.Load(), int64(2*len(nodes)))
		require.Less(t, recallCount.Load(), int64(16*len(nodes)))
	})
}
