package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

func TestReadsAloneKeepTheCacheWithinItsBudget(t *testing.T) {
	const budgetBytes, keyCount, valueBytes = 256 << 10, 2000, 1 << 10
	engine, err := Open(Options{Directory: t.TempDir(), RecordCacheBytes: budgetBytes, BlockCacheBytes: 1 << 20})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	engine.admissions.SetLimit(rate.Inf)
	entry := Entry{Index: 1, Term: 1}
	for index := range keyCount {
		entry.Commands = append(entry.Commands, encodeCommand(t, wire.KindPut, &pb.PutRequest{Key: fmt.Appendf(nil, "%04d", index), Value: make([]byte, valueBytes)})...)
	}
	require.NoError(t, engine.Apply([]Entry{entry}))
	for range 2 {
		_, err = engine.WriteCheckpoint(CheckpointHooks{})
		require.NoError(t, err)
		require.LessOrEqual(t, engine.cache.recordBytes, budgetBytes)
		for index := range keyCount {
			_, err := engine.Read(&wire.Operation{Kind: wire.KindRange, Span: wire.Span{Key: fmt.Sprintf("%04d", index), End: "9"}, Limit: 1}, nil)
			require.NoError(t, err)
		}
		require.Greater(t, engine.cache.recordBytes, budgetBytes)
		require.Less(t, engine.cache.recordBytes, 3*budgetBytes)
	}
}

func TestMergedNodesKeepTheirUnknownGaps(t *testing.T) {
	const keyCount = 1000
	random := rand.New(rand.NewPCG(1, 0))
	var merged tree
	merged.resetTo(&record{gapKnown: true})
	for index := range keyCount {
		item := newRecord(fmt.Sprintf("%04d", index), "")
		item.gapKnown = random.IntN(8) > 0
		merged.setRecord(item)
	}
	for count, index := range random.Perm(keyCount) {
		merged.seekFloor(fmt.Sprintf("%04d", index))
		if merged.removeAtPosition(); count > keyCount/2 {
			checkSubtree(t, merged.root)
		}
	}
}

func TestRangeDeletionReportsItsTombstones(t *testing.T) {
	engine := openColdEngine(t)
	engine.TakeTombstoneBytes()
	command, _, _ := cutCommand(encodeCommand(t, wire.KindDeleteRange, &pb.DeleteRangeRequest{Key: []byte("0"), RangeEnd: []byte("9")}))
	keyCount := len(engine.model)
	engine.applyWrite(modelWrite{Command: command, span: wire.Span{Key: "0", End: "9"}}, nil)
	require.Positive(t, keyCount)
	require.GreaterOrEqual(t, engine.TakeTombstoneBytes(), int64(keyCount*newRecord("00", "").estimateSize()))
	require.Zero(t, engine.TakeTombstoneBytes())
}
