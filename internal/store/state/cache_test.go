package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// putAndCheckpoint writes keyCount keys under prefix.
func putAndCheckpoint(t *testing.T, engine *Engine, prefix string, keyCount int) {
	entry := Entry{Index: engine.GetMetadata().Index + 1}
	for index := range keyCount {
		entry.Commands = append(entry.Commands, encodeCommand(t, wire.KindPut, &pb.PutRequest{Key: fmt.Append(nil, prefix, index), Value: []byte("value")})...)
	}
	require.NoError(t, engine.Apply([]Entry{entry}))
	_, err := engine.WriteCheckpoint(CheckpointHooks{})
	require.NoError(t, err)
}

func TestKeysThatAreOnlyReadEnterTheCache(t *testing.T) {
	options := Options{Directory: t.TempDir(), RecordCacheBytes: 1 << 20}
	engine, err := Open(options)
	require.NoError(t, err)
	putAndCheckpoint(t, engine, "key", 10)
	require.NoError(t, engine.Close())
	engine, err = Open(options)
	require.NoError(t, err)
	defer engine.Close()
	engine.admissions.SetLimit(rate.Inf)
	for _, span := range []wire.Span{{Key: "key2"}, {Key: "key3-absent"}, {Key: "key6", End: "key8"}, {Key: "lock/", End: "lock0"}} {
		query := &wire.Operation{Kind: wire.KindRange, Span: span}
		_, err := engine.TryRead(query, nil)
		require.ErrorIs(t, err, errWouldBlock, "span %q", span)
		expected, err := engine.Read(query, nil)
		require.NoError(t, err)
		actual, err := engine.TryRead(query, nil)
		require.NoError(t, err, "span %q", span)
		require.Equal(t, expected, actual, "span %q", span)
	}
}

func TestCheckpointsKeepTheCacheWithinItsBudget(t *testing.T) {
	const budgetBytes = 200 << 10
	engine, err := Open(Options{Directory: t.TempDir(), RecordCacheBytes: budgetBytes})
	require.NoError(t, err)
	defer engine.Close()
	for round := range 30 {
		putAndCheckpoint(t, engine, fmt.Sprint(round/2, "/"), 300) // every other round overwrites
		cachedBytes := 0
		engine.cache.root.visitRecords(func(item *record) { cachedBytes += item.estimateSize() })
		require.Equal(t, cachedBytes, engine.cache.recordBytes, "round %d", round)
		require.LessOrEqual(t, cachedBytes, budgetBytes, "round %d", round)
	}
	require.Greater(t, engine.cache.recordBytes, budgetBytes/2)
}

func TestEvictionKeepsAllKeysAndRemovesRedundantTombstones(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	t.Parallel()
	for _, budgetBytes := range []int{1 << 20, 1 << 30} {
		engine, err := Open(Options{Directory: t.TempDir(), RecordCacheBytes: budgetBytes, BlockCacheBytes: 1 << 20})
		require.NoError(t, err)
		const keyCount = 12000
		for _, prefix := range []string{"a", "b", "c"} {
			putAndCheckpoint(t, engine, prefix, keyCount)
		}
		deletion := encodeCommand(t, wire.KindDeleteRange, &pb.DeleteRangeRequest{Key: []byte("b"), RangeEnd: []byte("c")})
		require.NoError(t, engine.Apply([]Entry{{Index: engine.GetMetadata().Index + 1, Commands: deletion}}))
		putAndCheckpoint(t, engine, "a5", 10)

		pairs, _ := readSpan(t, engine, allKeys)
		require.Equal(t, 2*keyCount, len(pairs))
		require.Equal(t, checkSubtree(t, engine.cache.root), engine.cache.recordBytes)
		require.LessOrEqual(t, engine.cache.recordBytes, budgetBytes)
		records := listRecords(engine.cache.root)
		for index, item := range records[1:] {
			require.True(t, item.exists() || item.gapKnown != records[index].gapKnown, "redundant tombstone of key %q", item.getKey())
		}
		require.NoError(t, engine.Close())
	}
}
