package kv_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

// readLogEntries returns the inline and the spilled entries at one revision.
func (f *committerFixture) readLogEntries(t *testing.T) (inline, spilled []byte) {
	snapshot, err := f.observer.Read(t.Context(), kv.List("sequence"), kv.List("spill"))
	assert.NoError(t, err)
	for _, lane := range kv.SplitLanes(snapshot.Results[0].Pairs) {
		entries, err := kv.DecodeInlineLog(lane)
		assert.NoError(t, err)
		inline = append(inline, entries...)
	}
	for _, pair := range snapshot.Results[1].Pairs {
		spilled = append(spilled, pair.Value...)
	}
	return inline, spilled
}

func countEntry(entries []byte, expected string) (count int) {
	for entry := range slices.Chunk(entries, len(expected)) {
		if string(entry) == expected {
			count++
		}
	}
	return count
}

func TestInlineLogHasEachCommittedEntryOnce(t *testing.T) {
	const workerCount, entriesPerWorker, entryBytes = 8, 60, 8
	synctest.Test(t, func(t *testing.T) {
		var requestCount, spillCount atomic.Int64
		var isReliable atomic.Bool
		f := startCommitter(t, func() memstore.Delivery {
			index := requestCount.Add(1)
			return memstore.Delivery{RequestDelay: time.Duration(1+index%3) * time.Millisecond, DropsReply: index%7 == 0 && !isReliable.Load()}
		})
		f.CheckInlineLog = func([]byte) error { return nil }
		f.PlanSpill = func(spill *kv.Operation, entries []byte) { spill.Put(fmt.Sprint("spill", spillCount.Add(1)), entries) }
		var workers sync.WaitGroup
		for worker := range workerCount {
			workers.Go(func() {
				for index := range entriesPerWorker {
					entry, expectedCount := fmt.Sprintf("%04d%04d", worker, index), min((worker+index)%3, 1)
					var operation kv.Operation
					operation.RequireRevision("absent", int64(1-expectedCount))
					operation.AppendInlineLog([]byte(entry))
					revision, err := f.Commit(&operation)
					assert.Equal(t, expectedCount == 0, errors.Is(err, kv.ErrConflict))
					requestsSpill := err == nil && index%20 == worker
					if requestsSpill {
						assert.NoError(t, f.SpillInlineLogs(revision))
					}
					inline, spilled := f.readLogEntries(t)
					assert.Equal(t, expectedCount, countEntry(inline, entry)+countEntry(spilled, entry), entry)
					assert.False(t, requestsSpill && countEntry(inline, entry) > 0, entry)
					assert.Less(t, len(inline), 1024)
				}
			})
		}
		workers.Wait()
		isReliable.Store(true)
		f.store.SetFull(true)
		require.ErrorIs(t, f.SpillInlineLogs(f.client.GetRevision()), kv.ErrStoreFull)
		f.store.SetFull(false)
		require.NoError(t, f.SpillInlineLogs(f.client.GetRevision()))
		inline, spilled := f.readLogEntries(t)
		require.Empty(t, inline)
		require.Len(t, spilled, workerCount*entriesPerWorker*entryBytes*2/3)
	})
}
