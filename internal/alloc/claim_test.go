package alloc_test

import (
	"bytes"
	"context"
	"flag"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

var claimerCountFlag = flag.Int("claimers", 200, "number of members that claim areas at once")

// ownerRowCounter counts the owner keys in replies.
type ownerRowCounter struct {
	*memstore.Connection
	rowCount *atomic.Int64
}

func (c ownerRowCounter) Txn(ctx context.Context, request []byte, timeout time.Duration) ([]byte, error) {
	reply, err := c.Connection.Txn(ctx, request, timeout)
	c.rowCount.Add(int64(bytes.Count(reply, []byte(kv.GetVolumePrefix("")+meta.ClassAreaOwner.Key()))))
	return reply, err
}

// All members start at once, and allocate one area in each round, after which they claim several ahead.
// No merge releases an area, so each round finds more owners.
func TestClaimsOfManyMembersReadFewOwners(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelWarn))
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 3
		v := memvolume.FormatWithRecord(t, meta.Volume{FormatVersion: meta.FormatVersion, AreaBlocks: memvolume.AreaBlocks, AreaCount: 1 << 17, ExtraSlotCount: meta.ExtraSlotCount})
		var rowCount atomic.Int64
		allocators := make([]*alloc.Allocator, *claimerCountFlag)
		var delay atomic.Int64
		for index := range allocators {
			config := v.NewConfig(nil, nil)
			connection := &memstore.Connection{Store: v.Store, PlanDelivery: func() memstore.Delivery { return memstore.Delivery{RequestDelay: time.Duration(delay.Load())} }}
			config.Client = kv.NewClient(ownerRowCounter{connection, &rowCount}, "")
			t.Cleanup(config.Client.Close)
			allocators[index] = alloc.NewAllocator(v.Join(config), v.Volume)
		}
		delay.Store(int64(time.Millisecond))
		var areas sync.Map
		for round := range roundCount {
			var allocations sync.WaitGroup
			latencies, start := make([]time.Duration, len(allocators)), time.Now()
			for index, allocator := range allocators {
				allocations.Go(func() {
					runs, err := allocator.Allocate(t.Context(), memvolume.AreaBlocks, 0)
					if latencies[index] = time.Since(start); assert.NoError(t, err) {
						_, isShared := areas.LoadOrStore(v.GetArea(runs[0].Block), nil)
						assert.False(t, isShared)
					}
				})
			}
			allocations.Wait()
			time.Sleep(100 * time.Millisecond) // Claims ahead end.
			rowsPerMember := rowCount.Swap(0) / int64(len(allocators))
			t.Logf("round %d: %d owner rows for each member, longest allocation %v", round, rowsPerMember, slices.Max(latencies))
			assert.Less(t, rowsPerMember, int64(4*max(len(allocators), 200)))
			time.Sleep(2 * time.Second) // Candidates expire.
		}
		require.GreaterOrEqual(t, v.CountKeys(meta.ClassAreaOwner), roundCount*len(allocators))
	})
}

// Many owners move the start of the searches, which must still find the free blocks before it.
func TestSpreadClaimsUseTheWholeVolume(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelWarn))
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 1500)
		m := joinMember(t, v)
		for range v.AreaCount {
			m.publishBlocks(memvolume.AreaBlocks)
		}
		require.Equal(t, v.CountBlocks(), m.mergeAndCountUsed())
	})
}
