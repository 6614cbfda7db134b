package state

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/store/wire"
)

const testLeaseID = 7

var allKeys = wire.Span{Key: "\x00", End: "\x00"}

// commandGenerator produces commands of which about one in ten must run serially.
type commandGenerator struct {
	*rand.Rand
	// deletePercent is the share of deletes among the writes.
	deletePercent int
	// lastKey is the key of the previous write, so that commands of one window depend on each other.
	lastKey string
}

func (generator *commandGenerator) generateSpan(isRange bool) wire.Span {
	span := generateSpan(generator.Rand, isRange && generator.IntN(10) == 0)
	if generator.IntN(4) == 0 && generator.lastKey != "" && span.End == "" {
		span.Key = generator.lastKey
	}
	if isRange && span.End == "" {
		span.End = span.Key + "5"
	}
	return span
}

func (generator *commandGenerator) generateCompare() *pb.Compare {
	span := generator.generateSpan(generator.IntN(3) == 0)
	if generator.IntN(500) == 0 {
		span.End = allKeys.End
	}
	versionLimit := int64(1 << 20)
	if generator.IntN(25) == 0 {
		versionLimit = 1 + generator.Int64N(2)
	}
	return &pb.Compare{Key: []byte(span.Key), RangeEnd: []byte(span.End), Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Version{Version: versionLimit}}
}

func buildConditionalPut(key, markerKey string, value []byte) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(key), Target: pb.Compare_VALUE, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Value{Value: value}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(markerKey), PrevKv: true}}}},
	}
}

func (generator *commandGenerator) generateOperation(depth int) *pb.RequestOp {
	if generator.IntN(12) == 0 {
		txn := buildConditionalPut(generator.generateSpan(false).Key, generateSpan(generator.Rand, false).Key, fmt.Append(nil, generator.Int()))
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}
	}
	if depth < 2 && generator.IntN(4) == 0 {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: generator.generateTxn(depth + 1)}}
	}
	span, withPrevious := generator.generateSpan(generator.IntN(8) == 0), generator.IntN(2) == 0
	key, end := []byte(span.Key), []byte(span.End)
	if generator.lastKey = span.Key; generator.IntN(400) == 0 {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, RangeEnd: end}}}
	} else if generator.IntN(100) < generator.deletePercent {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: withPrevious}}}
	}
	put := &pb.PutRequest{Key: key, Value: fmt.Append(nil, generator.Int()), PrevKv: withPrevious}
	if generator.IntN(200) == 0 {
		put.Lease = testLeaseID
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
}

func (generator *commandGenerator) generateTxn(depth int) *pb.TxnRequest {
	txn := &pb.TxnRequest{}
	for range generator.IntN(3) {
		txn.Compare = append(txn.Compare, generator.generateCompare())
	}
	for range 6 - 2*depth {
		txn.Success = append(txn.Success, generator.generateOperation(depth))
	}
	txn.Failure = append(txn.Failure, generator.generateOperation(2))
	return txn
}

func (generator *commandGenerator) generateCommands(t *testing.T, count int) (commands []byte) {
	for range count {
		switch choice := generator.IntN(300); {
		case choice == 0:
			commands = NewRevokeCommand(testLeaseID).AppendTo(commands)
		case choice < 4:
			commands = NewGrantCommand(testLeaseID, 60).AppendTo(commands)
		default:
			commands = append(commands, encodeCommand(t, wire.KindTxn, generator.generateTxn(0))...)
		}
	}
	return commands
}

// observedEngine is an engine with a watch on all keys.
type observedEngine struct {
	*Engine
	watch *Watch
}

func openObservedEngine(t *testing.T, options Options, log []Entry) observedEngine {
	engine, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, engine.Apply(log))
	watch := &Watch{PrevKV: true}
	engine.History.AddWatch(watch)
	return observedEngine{engine, watch}
}

// applyAndObserve returns the results of entry, and the encoded events, keys and lease keys after it.
func (engine observedEngine) applyAndObserve(t *testing.T, entry Entry, resultCount int) ([]*Result, [][]byte) {
	for range resultCount {
		entry.Results = append(entry.Results, &Result{Response: []byte("prefix")})
	}
	require.NoError(t, engine.Apply([]Entry{entry}))
	events, _, compactRevision := engine.History.TakeEvents(engine.watch)
	require.Zero(t, compactRevision)
	encodedEvents, err := proto.Marshal(&pb.WatchResponse{Events: events})
	require.NoError(t, err)
	query := &wire.Operation{Kind: wire.KindRange, Span: allKeys}
	if entry.Index%20 != 0 {
		query.Key, query.Limit = fmt.Sprint(entry.Index%20), 50
	}
	encodedKeys, err := engine.Read(query, nil)
	require.NoError(t, err)
	_, leaseKeys := engine.GetLease(testLeaseID, true)
	return entry.Results, append(leaseKeys, encodedEvents, encodedKeys)
}

func TestConditionalPutsStayParallel(t *testing.T) {
	const keyCount, commandCount = 20, 400
	random, entries := rand.New(rand.NewPCG(1, 1)), []Entry{{Index: 1}, {Index: 20}}
	for index := range keyCount {
		entries[0].Commands = append(entries[0].Commands, encodeCommand(t, wire.KindPut, &pb.PutRequest{Key: fmt.Append(nil, "t", index), Value: []byte("5")})...)
	}
	for index := range commandCount {
		txn := buildConditionalPut(fmt.Sprint("t", index%keyCount), fmt.Sprint("u", index%keyCount), fmt.Append(nil, random.Int()))
		entries[1].Commands = append(entries[1].Commands, encodeCommand(t, wire.KindTxn, txn)...)
	}
	applyEntries := func(workerBytes int) ([]*Result, [][]byte, Statistics) {
		engine := openObservedEngine(t, Options{Directory: t.TempDir(), BlockCacheBytes: 1 << 20, HistoryBytes: 16 << 20, WorkerBytes: workerBytes}, entries[:1])
		defer engine.Close()
		results, state := engine.applyAndObserve(t, entries[1], commandCount)
		return results, state, engine.GetStatistics()
	}
	expectedResults, expectedState, _ := applyEntries(0)
	results, state, statistics := applyEntries(200)
	require.Equal(t, expectedResults, results)
	require.Equal(t, expectedState, state)
	require.Zero(t, statistics.FallbackCount)
	require.Greater(t, int(statistics.ParallelCount), commandCount*9/10)
}

// Checkpoints and evictions run concurrently. Each round ends with a crash, and the next replays the log in one call.
func TestParallelApplyEqualsSerialApply(t *testing.T) {
	t.Parallel()
	for _, cacheBytes := range []int{0, 100 << 10, 1 << 30} {
		t.Run(fmt.Sprint("cache=", cacheBytes), func(t *testing.T) {
			t.Parallel()
			generator := &commandGenerator{Rand: rand.New(rand.NewPCG(uint64(cacheBytes), 1))}
			var options []Options
			for _, workerBytes := range []int{0, 500, 50} {
				options = append(options, Options{Directory: t.TempDir(), RecordCacheBytes: cacheBytes, BlockCacheBytes: 1 << 20, HistoryBytes: 16 << 20, WorkerBytes: workerBytes})
			}
			var log []Entry
			for round := range 3 {
				serial, leader, follower := openObservedEngine(t, options[0], log), openObservedEngine(t, options[1], log), openObservedEngine(t, options[2], log)
				engines := []observedEngine{serial, leader, follower}
				generator.deletePercent = 5 + round%2*65
				var checkpoints sync.WaitGroup
				for step := range 100 {
					if step%30 == 0 {
						checkpoints.Wait()
						for _, engine := range engines {
							checkpoints.Go(func() {
								_, err := engine.WriteCheckpoint(CheckpointHooks{})
								assert.NoError(t, err)
							})
						}
					}
					commandCount := 1 + generator.IntN(16)
					entry := Entry{Index: uint64(len(log) + 1), Commands: generator.generateCommands(t, commandCount)}
					log = append(log, entry)
					expectedResults, expectedState := serial.applyAndObserve(t, entry, commandCount)
					leaderResults, leaderState := leader.applyAndObserve(t, entry, commandCount)
					_, followerState := follower.applyAndObserve(t, entry, 0)
					require.Equal(t, expectedResults, leaderResults, "entry %d", entry.Index)
					require.Equal(t, expectedState, leaderState, "entry %d", entry.Index)
					require.Equal(t, expectedState, followerState, "entry %d", entry.Index)
				}
				checkpoints.Wait()
				for _, engine := range engines {
					statistics := engine.GetStatistics()
					require.Equal(t, engine != serial, statistics.ParallelCount > 50 && statistics.FallbackCount > 5, "%+v", statistics)
					require.Equal(t, checkSubtree(t, engine.cache.root), engine.cache.recordBytes)
					require.NoError(t, engine.Close())
				}
			}
		})
	}
}
