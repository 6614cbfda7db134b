package state

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

func attachResults(entry Entry, count int) Entry {
	entry.Results = nil
	for range count {
		entry.Results = append(entry.Results, &Result{Response: []byte("prefix")})
	}
	return entry
}

// The leader executes up to four entries ahead, and a new term now and then replaces them. Checkpoints and evictions
// run concurrently. Each round ends with a crash, and the next replays the log in one call.
func TestSpeculationIsInvisibleUntilApply(t *testing.T) {
	t.Parallel()
	for _, cacheBytes := range []int{0, 100 << 10, 1 << 30} {
		t.Run(fmt.Sprint("cache=", cacheBytes), func(t *testing.T) {
			t.Parallel()
			generator := &commandGenerator{Rand: rand.New(rand.NewPCG(uint64(cacheBytes), 1))}
			var options [3]Options
			for index := range options {
				options[index] = Options{Directory: t.TempDir(), RecordCacheBytes: cacheBytes, BlockCacheBytes: 1 << 20, HistoryBytes: 16 << 20}
			}
			var log []Entry
			term := uint64(1)
			for round := range 3 {
				reference, leader, follower := openObservedEngine(t, options[0], log), openObservedEngine(t, options[1], log), openObservedEngine(t, options[2], log)
				engines := []observedEngine{reference, leader, follower}
				generator.deletePercent = 5 + round%2*65
				var checkpoints sync.WaitGroup
				var uncommitted []Entry
				speculatedCount := 0
				for step := range 150 {
					if step%20 == 0 {
						checkpoints.Wait()
						for _, engine := range engines {
							checkpoints.Go(func() {
								_, err := engine.WriteCheckpoint(CheckpointHooks{})
								assert.NoError(t, err)
							})
						}
					}
					if generator.IntN(10) == 0 {
						uncommitted, term = uncommitted[:generator.IntN(len(uncommitted)+1)], term+1
					}
					for depth := 1 + generator.IntN(4); len(uncommitted) < depth; {
						count := 1 + generator.IntN(12)
						entry := Entry{Index: uint64(len(log) + len(uncommitted) + 1), Term: term, Commands: generator.generateCommands(t, count)}
						uncommitted = append(uncommitted, attachResults(entry, count))
					}
					for _, entry := range uncommitted {
						if leader.Speculate(entry) {
							speculatedCount++
						}
					}
					entry := uncommitted[0]
					expected, logged := attachResults(entry, len(entry.Results)), attachResults(entry, 0)
					log, uncommitted = append(log, logged), uncommitted[1:]
					expectedState := reference.applyAndObserve(t, expected)
					require.Equal(t, expectedState, leader.applyAndObserve(t, entry), "entry %d", entry.Index)
					logged.Outcomes = string(entry.AppendOutcomes(nil))
					require.Equal(t, expectedState, follower.applyAndObserve(t, logged), "entry %d", entry.Index)
					require.Equal(t, expected.Results, entry.Results, "entry %d", entry.Index)
				}
				checkpoints.Wait()
				require.Greater(t, speculatedCount, 100)
				for _, engine := range engines {
					require.Equal(t, checkSubtree(t, engine.cache.root), engine.cache.recordBytes)
					require.NoError(t, engine.Close())
				}
			}
		})
	}
}

func TestSpeculatedDeletionOfAKeyThatACheckpointThenSaves(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	engine := openObservedEngine(t, options, []Entry{{Index: 1, Commands: encodeCommand(t, wire.KindPut, &pb.PutRequest{Key: []byte("key")})}})
	deletion := attachResults(Entry{Index: 2, Commands: encodeCommand(t, wire.KindDeleteRange, &pb.DeleteRangeRequest{Key: []byte("key")})}, 1)
	require.True(t, engine.Speculate(deletion))
	for _, expected := range [][]string{{"key="}, nil} {
		_, err := engine.WriteCheckpoint(CheckpointHooks{})
		require.NoError(t, err)
		pairs, _ := readSpan(t, engine.Engine, allKeys)
		require.Equal(t, expected, pairs)
		require.Equal(t, expected != nil, engine.cache.disk.getRecord("key") != nil)
		require.NoError(t, engine.Apply([]Entry{deletion}))
	}
	require.NoError(t, engine.Close())
}
