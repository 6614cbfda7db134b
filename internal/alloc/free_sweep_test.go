package alloc_test

import (
	"flag"
	"math/rand/v2"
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

// sweptAreaCount takes four transactions.
const sweptAreaCount = 150

func (m member) readMergeState() meta.MergeState {
	pair, err := m.Client.ReadKey(m.t.Context(), meta.ClassMergeState.Key())
	require.NoError(m.t, err)
	state, err := meta.DecodeMergeState(pair)
	require.NoError(m.t, err)
	return state
}

// startScatteredFrees fills the volume, frees one block in each area, and raises the free bound above those frees.
func startScatteredFrees(t *testing.T) member {
	m := joinMember(t, memvolume.Format(t, sweptAreaCount))
	var freed []meta.Chunk
	for range sweptAreaCount {
		m.publishBlocks(memvolume.AreaBlocks - 1)
		freed = append(freed, m.publishBlocks(1)...)
	}
	for _, chunk := range freed {
		m.commitLog(m.LogFreed, []meta.Chunk{chunk})
	}
	time.Sleep(5 * time.Second)
	require.NoError(t, alloc.NewMerger(m.Incarnation, m.volume.Volume).MergeLogs(t.Context()))
	require.Equal(t, m.volume.CountBlocks(), m.readUsedBlocks())
	require.NotZero(t, m.readMergeState().FreeCursor)
	return m
}

// newSmallMerger writes the bitmaps of one transaction in each pass, and needs several windows.
func newSmallMerger(incarnation *membership.Incarnation, v *memvolume.Volume) *alloc.Merger {
	merger := alloc.NewMerger(incarnation, v.Volume)
	merger.SetSweepLimits(1, 100)
	return merger
}

func (m member) requireEmptyLogs(expectedUsedBlocks uint64) {
	require.Equal(m.t, expectedUsedBlocks, m.mergeAndCountUsed())
	require.Zero(m.t, m.volume.CountKeys(meta.ClassFreeLog)+m.volume.CountKeys(meta.ClassAllocationLog))
}

// Two mergers alternate, so each continues from a window that the other has outdated.
func TestBlocksAreReusedDuringASweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startScatteredFrees(t)
		mergers := []*alloc.Merger{newSmallMerger(m.Incarnation, m.volume), newSmallMerger(m.Incarnation, m.volume)}
		passCount, reusedCount := 0, uint64(0)
		for ; m.volume.CountKeys(meta.ClassFreeLog) > 0; passCount++ {
			require.NoError(t, mergers[passCount%2].MergeLogs(t.Context()))
			require.Zero(t, m.volume.CountKeys(meta.ClassAllocationLog), "each pass merges the allocations")
			m.publishBlocks(1)
			reusedCount++
			time.Sleep(2 * time.Second)
			require.NotZero(t, m.volume.CountKeys(meta.ClassAllocationLog))
		}
		require.GreaterOrEqual(t, passCount, 4)
		m.requireEmptyLogs(m.volume.CountBlocks() - sweptAreaCount + reusedCount)
	})
}

func TestSweepSurvivesACrashAtEveryRequest(t *testing.T) {
	for requestLimit, isFinished := int32(1), false; !isFinished; requestLimit++ {
		synctest.Test(t, func(t *testing.T) {
			m := startScatteredFrees(t)
			require.NoError(t, newSmallMerger(m.Incarnation, m.volume).MergeLogs(t.Context()))
			m.publishBlocks(3)
			time.Sleep(2 * time.Second)

			var remainingRequests atomic.Int32
			var victim atomic.Pointer[membership.Incarnation]
			remainingRequests.Store(requestLimit)
			victim.Store(m.volume.Join(m.volume.NewConfig(func() memstore.Delivery {
				if incarnation := victim.Load(); incarnation != nil && remainingRequests.Add(-1) == 0 {
					incarnation.End()
				}
				return memstore.Delivery{RequestDelay: time.Millisecond}
			}, nil)))
			merger := newSmallMerger(victim.Load(), m.volume)
			for !isFinished && merger.MergeLogs(victim.Load().Lifetime) == nil {
				isFinished = m.volume.CountKeys(meta.ClassFreeLog) == 0
			}
			require.NoError(t, victim.Load().Close(t.Context()))
			m.publishBlocks(5)
			m.requireEmptyLogs(m.volume.CountBlocks() - sweptAreaCount + 8)
		})
	}
}

// An older release has applied all frees and crashed before their deletion, and the blocks are in use again.
func TestFreesWithoutACursorPrecedeAllAllocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startScatteredFrees(t)
		var frees []kv.Pair
		for pair, err := range m.Client.Scan(t.Context(), meta.ClassFreeLog.GetSpan()) {
			require.NoError(t, err)
			frees = append(frees, pair)
		}
		m.requireEmptyLogs(m.volume.CountBlocks() - sweptAreaCount)
		state := m.readMergeState()
		commitPut := func(key string, value []byte) int64 {
			var operation kv.Operation
			operation.Put(key, value)
			revision, err := m.Committer.Commit(&operation)
			require.NoError(t, err)
			return revision
		}
		for _, pair := range frees {
			state.FreeBound, state.FreeCursor = commitPut(pair.Key, pair.Value), 0
		}
		commitPut(meta.ClassMergeState.Key(), state.Encode())
		for range sweptAreaCount {
			m.publishBlocks(1)
		}
		time.Sleep(2 * time.Second)
		require.NoError(t, newSmallMerger(m.Incarnation, m.volume).MergeLogs(t.Context()))
		m.requireEmptyLogs(m.volume.CountBlocks())
	})
}

var (
	coldAreaCountFlag = flag.Uint64("cold-areas", 1<<15, "number of areas over which deletions are scattered")
	freeRateFlag      = flag.Int("frees", 150_000, "scattered frees in each second")
	freeSecondsFlag   = flag.Int("seconds", 15, "simulated duration of the scattered frees")
)

// Each request takes 3 ms, so the merger writes 8,000 bitmaps a second. The areas are small to save memory.
func TestScatteredFreesDelayNoAllocationMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordsPerSecond = 100
		v := memvolume.Format(t, *coldAreaCountFlag+1)
		writer := v.Join(v.NewConfig(nil, nil))
		alloc.NewHorizon(writer)
		coordinator := v.Join(v.NewConfig(func() memstore.Delivery { return memstore.Delivery{RequestDelay: 3 * time.Millisecond} }, nil))
		alloc.NewHorizon(coordinator)
		coordinator.Repeat("merge", alloc.MergeInterval, alloc.NewMerger(coordinator, v.Volume).MergeLogs)
		random, maxFreeCount, maxAllocationCount := rand.New(rand.NewPCG(1, 2)), 0, 0
		for sequence := range uint64(*freeSecondsFlag * recordsPerSecond) {
			freed := make([]meta.Run, *freeRateFlag/recordsPerSecond)
			for index := range freed {
				freed[index] = meta.Run{Block: v.GetFirstBlock(1) + random.Uint64N(*coldAreaCountFlag*v.AreaBlocks), Count: 1}
			}
			var operation kv.Operation
			operation.Put(meta.ClassFreeLog.Key(1000, sequence), meta.EncodeRuns(freed))
			operation.Put(meta.ClassAllocationLog.Key(1000, sequence), meta.EncodeRuns([]meta.Run{{Block: v.GetFirstBlock(0), Count: 1}}))
			_, err := writer.Committer.Commit(&operation)
			require.NoError(t, err)
			if time.Sleep(time.Second / recordsPerSecond); sequence%(recordsPerSecond/5) == 0 {
				v.Store.Compact()
				maxFreeCount, maxAllocationCount = max(maxFreeCount, v.CountKeys(meta.ClassFreeLog)), max(maxAllocationCount, v.CountKeys(meta.ClassAllocationLog))
			}
		}
		t.Logf("the logs held at most %.1f s of frees and %.1f s of allocations; %.1f s of frees at the end", float64(maxFreeCount)/recordsPerSecond,
			float64(maxAllocationCount)/recordsPerSecond, float64(v.CountKeys(meta.ClassFreeLog))/recordsPerSecond)
		require.Greater(t, maxFreeCount, 6*recordsPerSecond)
		require.Less(t, maxAllocationCount, 3*recordsPerSecond)
	})
}
