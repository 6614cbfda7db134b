package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

const testLeaseID = 7

var allKeys = wire.Span{Key: "\x00", End: "\x00"}

// commandGenerator produces nested transactions, and now and then a command for a lease.
type commandGenerator struct {
	*rand.Rand
	// deletePercent is the share of deletes among the writes.
	deletePercent int
	// lastKey is the key of the previous write, so that commands of one entry depend on each other.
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

// applyAndObserve returns the encoded events, keys and lease keys after entry.
func (engine observedEngine) applyAndObserve(t *testing.T, entry Entry) [][]byte {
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
	return append(leaseKeys, encodedEvents, encodedKeys)
}
