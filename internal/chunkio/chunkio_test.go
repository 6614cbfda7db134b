package chunkio_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/straggler"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

// Concurrent writes share disk requests, so each must get the outcome of the request that it joined. One in ten attempts
// fails, and all do during an outage that outlasts RetryTimeout.
func TestSuccessfulWritesReadBackDespiteFailedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, source := memvolume.Format(t, 1024), random.New(1)
		var isInOutage atomic.Bool
		member := v.Join(v.NewConfig(nil, func(memdisk.Request) memdisk.Plan {
			return memdisk.Plan{Latency: time.Millisecond, Fails: source.DrawBool(0.1) || isInOutage.Load()}
		}))
		time.AfterFunc(150*time.Millisecond, func() { isInOutage.Store(true) })
		time.AfterFunc(chunkio.RetryTimeout+time.Second, func() { isInOutage.Store(false) })
		writer := chunkio.NewWriter(member, alloc.NewAllocator(member, v.Volume))
		var successCount atomic.Int32
		var callers sync.WaitGroup
		const callerCount = 200
		for range callerCount {
			callers.Go(func() {
				time.Sleep(source.DrawDuration(time.Millisecond, 300*time.Millisecond))
				expected := make([][]byte, 1+source.IntN(6))
				for index := range expected {
					expected[index] = model.GetData(source.Uint64N(1<<20), uint64(source.DrawSize(1, meta.ChunkSize)))
				}
				chunks, err := writer.Write(t.Context(), expected)
				if err != nil {
					assert.ErrorIs(t, err, memdisk.ErrInjected)
					return
				}
				successCount.Add(1)
				contents, err := chunkio.Read(v.Disk, chunks)
				assert.NoError(t, err)
				assert.Equal(t, expected, contents.Data)
			})
		}
		callers.Wait()
		require.Positive(t, successCount.Load())
		require.Less(t, successCount.Load(), int32(callerCount))
	})
}

func TestOverwrittenBlockFailsTheChecksum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		member := v.Join(v.NewConfig(nil, nil))
		chunks, err := chunkio.NewWriter(member, alloc.NewAllocator(member, v.Volume)).Write(t.Context(), [][]byte{model.GetData(0, meta.ChunkSize)})
		require.NoError(t, err)
		require.NoError(t, member.Writer.Write(int64(chunks[0].Runs[0].GetEnd()-1)*disk.BlockSize, [][]byte{{1}}))
		_, err = chunkio.Read(v.Disk, chunks)
		require.ErrorIs(t, err, chunkio.ErrChecksum)
	})
}

func TestSmallWritePassesStalledGroupsOnARemoteDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 16)
		v.Disk.Stripes = straggler.NewMonitor(1, meta.ChunkSize)
		v.Disk.Stripes.StartRequest(0, straggler.Write).Finish()
		var latency atomic.Int64
		member := v.Join(v.NewConfig(nil, func(memdisk.Request) memdisk.Plan { return memdisk.Plan{Latency: time.Duration(latency.Load())} }))
		writer := chunkio.NewWriter(member, alloc.NewAllocator(member, v.Volume))
		writeChunk := func() {
			_, err := writer.Write(t.Context(), [][]byte{{1}})
			assert.NoError(t, err)
		}
		writeChunk()
		latency.Store(int64(time.Second))
		var stalled sync.WaitGroup
		defer stalled.Wait()
		for range 2 {
			stalled.Go(writeChunk)
			synctest.Wait()
		}
		latency.Store(0)
		start := time.Now()
		writeChunk()
		require.Equal(t, v.Disk.Stripes.GetWriteThreshold(), time.Since(start))
	})
}
