package alloc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// member is a node that allocates, publishes its horizon, and merges on request.
type member struct {
	*membership.Incarnation
	*alloc.Allocator
	*alloc.Horizon
	t      *testing.T
	volume *memvolume.Volume
}

func joinMember(t *testing.T, v *memvolume.Volume) member {
	incarnation := v.Join(v.NewConfig(nil, nil))
	return member{incarnation, alloc.NewAllocator(incarnation, v.Volume), alloc.NewHorizon(incarnation), t, v}
}

func (m member) commitLog(log func(*kv.Operation, []meta.Chunk), chunks []meta.Chunk) {
	var operation kv.Operation
	log(&operation, chunks)
	_, err := m.Committer.Commit(&operation)
	require.NoError(m.t, err)
}

func (m member) publishBlocks(blockCount uint64) []meta.Chunk {
	runs, err := m.Allocate(m.t.Context(), blockCount, m.Now())
	require.NoError(m.t, err)
	chunks := []meta.Chunk{{Runs: runs}}
	m.commitLog(m.LogAllocated, chunks)
	m.FinishAllocation(chunks)
	return chunks
}

// mergeAndCountUsed lets horizons advance and idle areas return, and merges everything possible.
func (m member) mergeAndCountUsed() uint64 {
	time.Sleep(5 * time.Second)
	for range 2 {
		require.NoError(m.t, alloc.NewMerger(m.Incarnation, m.volume.Volume).MergeLogs(m.t.Context()))
	}
	return m.readUsedBlocks()
}

func (m member) readUsedBlocks() uint64 {
	usage, err := alloc.ReadUsage(m.t.Context(), m.Client)
	require.NoError(m.t, err)
	return usage.UsedBlocks
}

func TestHoldDelaysTheReuseOfFreedBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 1)
		writer, reader := joinMember(t, v), joinMember(t, v)
		chunks := writer.publishBlocks(memvolume.AreaBlocks)
		hold := reader.Acquire()
		writer.commitLog(writer.LogFreed, chunks)
		require.EqualValues(t, memvolume.AreaBlocks, writer.mergeAndCountUsed())
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		_, err := writer.Allocate(ctx, 1, writer.Now())
		require.ErrorIs(t, err, context.DeadlineExceeded)

		reader.Release(hold)
		require.Zero(t, writer.mergeAndCountUsed())
		require.Equal(t, chunks, writer.publishBlocks(memvolume.AreaBlocks))
	})
}

func TestAcquireAtRefusesARevisionBehindTheHorizon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := joinMember(t, memvolume.Format(t, 1))
		time.Sleep(time.Second)
		revision := reader.Client.GetRevision()
		hold := reader.AcquireAt(revision)
		require.NotZero(t, hold)
		time.Sleep(5 * time.Second)
		safeRevision, _, err := alloc.ReadSafeRevision(t.Context(), reader.Client)
		require.NoError(t, err)
		require.LessOrEqual(t, safeRevision, revision)

		reader.Release(hold)
		time.Sleep(time.Second)
		require.Zero(t, reader.AcquireAt(revision))
	})
}

func TestUnpublishedBlocksOfADeadMemberAreFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 1)
		survivor, victim := joinMember(t, v), joinMember(t, v)
		victim.publishBlocks(4)
		_, err := victim.Allocate(t.Context(), 16, victim.Now())
		require.NoError(t, err)
		victim.End()
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 4, survivor.mergeAndCountUsed())
		require.Equal(t, []meta.Run{{Block: meta.FirstDataBlock + 4, Count: memvolume.AreaBlocks - 4}}, survivor.publishBlocks(memvolume.AreaBlocks - 4)[0].Runs)
	})
}

// The merger leaves after each number of requests in turn. Whatever it had applied, the blocks
// that are then allocated again must end up used, and the others free.
func TestMergeSurvivesACrashAtEveryRequest(t *testing.T) {
	for requestLimit, isFinished := int32(1), false; !isFinished; requestLimit++ {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 1)
			survivor := joinMember(t, v)
			freed := survivor.publishBlocks(16)
			survivor.publishBlocks(8)
			survivor.commitLog(survivor.LogFreed, freed)
			time.Sleep(5 * time.Second)

			var remainingRequests atomic.Int32
			var merger atomic.Pointer[membership.Incarnation]
			remainingRequests.Store(requestLimit)
			merger.Store(v.Join(v.NewConfig(func() memstore.Delivery {
				if victim := merger.Load(); victim != nil && remainingRequests.Add(-1) == 0 {
					victim.End()
				}
				return memstore.Delivery{RequestDelay: time.Millisecond}
			}, nil)))
			for range 2 {
				isFinished = alloc.NewMerger(merger.Load(), v.Volume).MergeLogs(merger.Load().Lifetime) == nil
			}
			require.NoError(t, merger.Load().Close(t.Context()))

			if v.CountKeys(meta.ClassAreaOwner) > 0 {
				require.EqualValues(t, 8, survivor.mergeAndCountUsed())
			}
			survivor.publishBlocks(12)
			require.EqualValues(t, 20, survivor.mergeAndCountUsed(), "crash after %d requests", requestLimit)
			require.Zero(t, v.CountKeys(meta.ClassFreeLog)+v.CountKeys(meta.ClassAllocationLog))
		})
	}
}
