package state

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

func encodeCommand(t *testing.T, kind wire.Kind, request proto.Message) []byte {
	payload, err := proto.Marshal(request)
	require.NoError(t, err)
	return Command{kind, payload}.AppendTo(nil)
}

func readSpan(t *testing.T, engine *Engine, span wire.Span) (pairs []string, revision int64) {
	encoded, err := engine.Read(&wire.Operation{Kind: wire.KindRange, Span: span}, nil)
	var response pb.RangeResponse
	assert.NoError(t, err)
	assert.NoError(t, proto.Unmarshal(encoded, &response))
	for _, found := range response.Kvs {
		pairs = append(pairs, string(found.Key)+"="+string(found.Value))
	}
	return pairs, response.Header.GetRevision()
}

func listModelSpan(model map[string]string, span wire.Span) (keys, pairs []string) {
	start, end := span.Bounds()
	for key := range maps.Keys(model) {
		if key >= start && (end == "" || key < end) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		pairs = append(pairs, key+"="+model[key])
	}
	return keys, pairs
}

// generateSpan draws from 4,000 keys whose common prefixes exceed a node's prefix and abbreviation.
func generateSpan(random *rand.Rand, isRange bool) wire.Span {
	group := random.IntN(20)
	prefix := fmt.Sprint(group, strings.Repeat("\x00", 3*group))
	span := wire.Span{Key: fmt.Sprint(prefix, random.IntN(200))}
	if isRange {
		span.End = fmt.Sprint(prefix, random.IntN(200))
	}
	return span
}

// Checkpoints and evictions run concurrently with writes. Each round ends with a crash, after which
// the log is applied again from its start, and the next round runs on the recovered engine.
func TestEngineMatchesModelAcrossCheckpointsAndCrashes(t *testing.T) {
	t.Parallel()
	for _, cacheBytes := range []int{0, 100 << 10, 1 << 30} {
		t.Run(fmt.Sprint("cache=", cacheBytes), func(t *testing.T) {
			t.Parallel()
			options := Options{Directory: t.TempDir(), RecordCacheBytes: cacheBytes, BlockCacheBytes: 1 << 20}
			random, model := rand.New(rand.NewPCG(uint64(cacheBytes), 0)), map[string]string{}
			var log []Entry
			for round := range 5 {
				engine, err := Open(options)
				require.NoError(t, err)
				require.NoError(t, engine.Apply(log))
				var checkpoints sync.WaitGroup
				for step := range 2000 {
					if step%300 == 0 {
						checkpoints.Wait()
						checkpoints.Go(func() {
							_, err := engine.WriteCheckpoint(CheckpointHooks{HasTime: func() bool { return round%2 == 0 }})
							assert.NoError(t, err)
						})
					}
					entry := Entry{Index: uint64(len(log) + 1), Term: 1}
					if span := generateSpan(random, random.IntN(20) == 0); span.End == "" && random.IntN(4) > round%2*2 {
						model[span.Key] = fmt.Sprint(len(log), strings.Repeat("v", random.IntN(250)))
						entry.Commands = encodeCommand(t, wire.KindPut, &pb.PutRequest{Key: []byte(span.Key), Value: []byte(model[span.Key])})
					} else {
						keys, _ := listModelSpan(model, span)
						for _, key := range keys {
							delete(model, key)
						}
						entry.Commands = encodeCommand(t, wire.KindDeleteRange, &pb.DeleteRangeRequest{Key: []byte(span.Key), RangeEnd: []byte(span.End)})
					}
					log = append(log, entry)
					require.NoError(t, engine.Apply([]Entry{entry}))
					span := generateSpan(random, step%2 == 0)
					if step%100 == 0 {
						span = wire.Span{Key: "\x00", End: "\x00"}
					}
					_, expected := listModelSpan(model, span)
					actual, _ := readSpan(t, engine, span)
					require.Equal(t, expected, actual, "round %d, step %d, span %q", round, step, span)
				}
				checkpoints.Wait()
				require.NoError(t, engine.Close())
			}
		})
	}
}

func TestLargeTransactionsMatchModel(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	t.Parallel()
	engine, err := Open(Options{Directory: t.TempDir(), RecordCacheBytes: 100 << 10, BlockCacheBytes: 1 << 20})
	require.NoError(t, err)
	random, model := rand.New(rand.NewPCG(1, 0)), map[string]string{}
	for index := range uint64(150) {
		// Each nested transaction writes only if its span is empty. All compares precede all writes.
		request, before := &pb.TxnRequest{}, maps.Clone(model)
		for range 100 {
			compared, key := generateSpan(random, random.IntN(4) == 0), generateSpan(random, false).Key
			write := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: fmt.Append(nil, index)}}}
			isDelete := random.IntN(4) < int(index/25%2*3)
			if isDelete {
				write.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key)}}
			}
			request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{
				Compare: []*pb.Compare{{Key: []byte(compared.Key), RangeEnd: []byte(compared.End)}}, Success: []*pb.RequestOp{write},
			}}})
			if keys, _ := listModelSpan(before, compared); len(keys) == 0 && isDelete {
				delete(model, key)
			} else if len(keys) == 0 {
				model[key] = fmt.Sprint(index)
			}
		}
		commands := encodeCommand(t, wire.KindTxn, request)
		require.NoError(t, engine.Apply([]Entry{{Index: index + 1, Commands: commands}}))
		if index%20 == 0 {
			_, err := engine.WriteCheckpoint(CheckpointHooks{})
			require.NoError(t, err)
		}
		_, expected := listModelSpan(model, wire.Span{Key: "\x00", End: "\x00"})
		actual, _ := readSpan(t, engine, wire.Span{Key: "\x00", End: "\x00"})
		require.Equal(t, expected, actual, "entry %d", index)
	}
	require.NoError(t, engine.Close())
}

// The entry that creates revision r+1 moves the only key to formatKey(r).
func TestReadsSeeOneRevisionDuringWritesAndEvictions(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	engine, err := Open(Options{Directory: t.TempDir(), BlockCacheBytes: 1 << 20})
	require.NoError(t, err)
	var workers sync.WaitGroup
	done := make(chan struct{})
	repeatUntilDone := func(action func() bool) {
		workers.Go(func() {
			for action() {
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	formatKey := func(index uint64) []byte { return fmt.Append(nil, "key", index*37%101) }
	repeatUntilDone(func() bool {
		pairs, revision := readSpan(t, engine, wire.Span{Key: "key", End: "kez"})
		return revision == 1 || assert.Equal(t, []string{string(formatKey(uint64(revision-1))) + "="}, pairs)
	})
	var checkpointCount atomic.Int64
	repeatUntilDone(func() bool {
		_, err := engine.WriteCheckpoint(CheckpointHooks{})
		checkpointCount.Add(1)
		time.Sleep(time.Millisecond)
		return assert.NoError(t, err)
	})
	for index := uint64(1); checkpointCount.Load() < 100 && !t.Failed(); index++ {
		require.NoError(t, engine.Apply([]Entry{{Index: index, Term: 1, Commands: encodeCommand(t, wire.KindTxn, &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: formatKey(index - 1)}}},
			{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: formatKey(index)}}},
		}})}}))
	}
	close(done)
	workers.Wait()
	require.NoError(t, engine.Close())
}

func countVersions(root snapshot) (maxCount int) {
	root.visitLeaves(false, func(leaf *node) {
		for count := 1; leaf != nil; leaf, count = leaf.older, count+1 {
			maxCount = max(maxCount, count)
		}
	})
	return maxCount
}

// The tree grows and shrinks in turn, and each third entry replaces a speculation.
func TestHeldViewIsNotChangedByNodeReuse(t *testing.T) {
	engine, err := Open(Options{Directory: t.TempDir(), RecordCacheBytes: 1 << 30})
	require.NoError(t, err)
	random, expected := rand.New(rand.NewPCG(1, 0)), map[*view][]*record{}
	generateEntry := func(index, term uint64) Entry {
		entry := Entry{Index: index + 1, Term: term}
		for range 4 {
			if key := fmt.Append(nil, random.IntN(500)); index/600%2 == 0 {
				entry.Commands = append(entry.Commands, encodeCommand(t, wire.KindPut, &pb.PutRequest{Key: key})...)
			} else {
				entry.Commands = append(entry.Commands, encodeCommand(t, wire.KindDeleteRange, &pb.DeleteRangeRequest{Key: key})...)
			}
		}
		return entry
	}
	for index := range uint64(3000) {
		if index%3 == 0 {
			require.True(t, engine.Speculate(generateEntry(index, 1)))
		}
		require.NoError(t, engine.Apply([]Entry{generateEntry(index, 2)}))
		for held, records := range expected {
			require.True(t, slices.Equal(records, listRecords(held.root)), "view of revision %d at index %d", held.revision, index)
			if engine.cache.generation > held.root.generation+held.root.generation%17 {
				held.release()
				delete(expected, held)
			}
		}
		if index%5 == 0 && index < 2980 {
			held, err := engine.acquireView(true)
			require.NoError(t, err)
			expected[held] = listRecords(held.root)
		}
	}
	require.NotEmpty(t, engine.cache.freeLeaves)
	require.NoError(t, engine.Close())
}

func TestLongReadKeepsOnlyItsOwnVersions(t *testing.T) {
	engine, err := Open(Options{Directory: t.TempDir(), RecordCacheBytes: 1 << 30})
	require.NoError(t, err)
	putAndCheckpoint(t, engine, "key", 100)
	held, err := engine.acquireView(true)
	require.NoError(t, err)
	expected := listRecords(held.root)
	for index := range uint64(1000) {
		require.NoError(t, engine.Apply([]Entry{{Index: index + 2, Commands: encodeCommand(t, wire.KindPut, &pb.PutRequest{Key: fmt.Append(nil, "key", index%100)})}}))
	}
	require.True(t, slices.Equal(expected, listRecords(held.root)))
	require.LessOrEqual(t, countVersions(engine.cache.root), 3)
	held.release()
	putAndCheckpoint(t, engine, "other", 1)
	require.Equal(t, 1, countVersions(engine.cache.root))
	require.NoError(t, engine.Close())
}

func TestWatchThatFallsBehindIsCancelled(t *testing.T) {
	engine, err := Open(Options{Directory: t.TempDir(), HistoryBytes: 4096})
	require.NoError(t, err)
	defer engine.Close()
	idle, active := &Watch{Start: "key"}, &Watch{Start: "key"}
	engine.History.AddWatch(idle)
	engine.History.AddWatch(active)
	for index := range uint64(100) {
		require.NoError(t, engine.Apply([]Entry{{Index: index + 1, Commands: encodeCommand(t, wire.KindPut, &pb.PutRequest{Key: []byte("key")})}}))
		events, _, compactRevision := engine.History.TakeEvents(active)
		require.Len(t, events, 1)
		require.Zero(t, compactRevision)
	}
	events, _, compactRevision := engine.History.TakeEvents(idle)
	require.Empty(t, events)
	require.Positive(t, compactRevision)
}

func TestTruncatedArchiveIsRejected(t *testing.T) {
	engine, err := Open(Options{Directory: t.TempDir()})
	require.NoError(t, err)
	defer engine.Close()
	require.NoError(t, engine.Bootstrap(1, []Member{{ID: 1}}))
	export := t.TempDir() + "/export"
	_, err = engine.Export(export)
	require.NoError(t, err)
	var archive bytes.Buffer
	require.NoError(t, WriteArchive(&archive, export))
	require.NoError(t, ExtractArchive(bytes.NewReader(archive.Bytes()), t.TempDir()))
	const tarBlockSize, trailerSize = 512, 1024
	for length := 0; length < archive.Len()-trailerSize; length += tarBlockSize {
		require.Error(t, ExtractArchive(bytes.NewReader(archive.Bytes()[:length]), t.TempDir()), "length %d", length)
	}
}
