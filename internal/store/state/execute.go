package state

import (
	"cmp"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

const maxResponseBytes = 256 << 20

var errResponseTooLarge = status.Errorf(codes.ResourceExhausted, "leasefs store: response exceeds %d bytes; set a limit on the range", maxResponseBytes)

// executor runs one request with etcd's semantics and encodes its response. It either reads an
// immutable view, or reads and writes a cache while Engine.mutex is held.
type executor struct {
	wire.Encoder
	writer *writer // nil for a read-only request
	leases map[int64]*Lease
	root   snapshot // the view of a read-only request
	disk   *diskReader
	// revision becomes writeRevision at the first write.
	revision, writeRevision int64
	// discardResponse skips reads whose only effect is the response.
	discardResponse bool
	// overflowed means that a sorted range exceeded maxResponseBytes.
	overflowed bool
	matches    []*record
	// outcomes has the wire.Outcomes of a request that writes.
	outcomes []byte
	// lastMiss is the last interval for which a read-only request needed the disk.
	lastMiss struct{ start, end string }
	// missedRecords are the single keys that it found there.
	missedRecords []*record
}

// visitSpan visits the existing keys of span in order until visit returns false.
func (current *executor) visitSpan(span wire.Span, visit func(*record) bool) {
	if span.End == "" {
		if found := current.getRecord(span.Key); found != nil {
			visit(found)
		}
		return
	}
	start, end := span.Bounds()
	if current.writer == nil {
		if firstMiss := current.disk.scanMerged(current.root, start, end, visit); firstMiss != "" {
			current.lastMiss.start, current.lastMiss.end = firstMiss, end
		}
	} else if current.writer.cache.isKnownEmpty(start, end) {
		return
	} else if firstMiss := current.disk.scanMerged(current.writer.cache.root, start, end, visit); firstMiss != "" {
		current.writer.cache.loadRange(firstMiss, end)
	}
}

func (current *executor) getRecord(key string) *record {
	var floor *record
	if current.writer != nil {
		floor = current.writer.cache.resolveKey(key)
	} else if floor = current.root.findFloor(key); !floor.coversKey(key) {
		current.lastMiss.start, current.lastMiss.end = key, key
		stored := current.disk.getRecord(key)
		if stored != nil {
			current.missedRecords = append(current.missedRecords, stored)
		}
		return stored
	}
	if floor.exists() && floor.getKey() == key {
		return floor
	}
	return nil
}

// executeRequest evaluates all compares, nested ones too, before it runs any operation.
func (current *executor) executeRequest(operation *wire.Operation) error {
	if err := current.planOperation(operation); err != nil {
		return err
	}
	current.executeOperation(operation)
	if operation.Kind == wire.KindTxn {
		current.AppendHeader(wire.Header{Revision: current.revision})
	}
	if current.overflowed || len(current.Buffer) > maxResponseBytes {
		return errResponseTooLarge
	}
	return nil
}

func (current *executor) planOperation(operation *wire.Operation) error {
	if operation.Lease != 0 && current.leases[operation.Lease] == nil {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	outcome := byte(1)
	for index := range operation.Compares {
		if !current.evaluateCompare(&operation.Compares[index]) {
			outcome = 0
			break
		}
	}
	if operation.Succeeded = outcome == 1; len(operation.Compares) > 0 && current.writer != nil {
		current.outcomes = append(current.outcomes, outcome)
	}
	branch := operation.SelectBranch()
	for index := range branch {
		if err := current.planOperation(&branch[index]); err != nil {
			return err
		}
	}
	return nil
}

var absentRecord record

func (current *executor) evaluateCompare(compare *wire.Compare) bool {
	found, holds := false, true
	current.visitSpan(compare.Span, func(item *record) bool {
		found, holds = true, compareRecord(compare, item)
		return holds
	})
	if !found {
		return compare.Target != pb.Compare_VALUE && compareRecord(compare, &absentRecord)
	}
	return holds
}

func compareRecord(compare *wire.Compare, item *record) bool {
	var order int
	switch compare.Target {
	case pb.Compare_VERSION:
		order = cmp.Compare(item.version, compare.Number)
	case pb.Compare_CREATE:
		order = cmp.Compare(item.createRevision, compare.Number)
	case pb.Compare_MOD:
		order = cmp.Compare(item.modRevision, compare.Number)
	case pb.Compare_VALUE:
		order = strings.Compare(item.getValue(), compare.Value)
	case pb.Compare_LEASE:
		order = cmp.Compare(item.lease, compare.Number)
	}
	return matchesOrder(compare.Result, order)
}

func matchesOrder(expected pb.Compare_CompareResult, order int) bool {
	switch expected {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	}
	return true
}

func (current *executor) executeOperation(operation *wire.Operation) {
	switch operation.Kind {
	case wire.KindRange:
		if !current.discardResponse {
			current.executeRange(operation)
		}
	case wire.KindPut:
		current.revision = current.writeRevision
		if previous := current.writer.putKey(operation, current.writeRevision); previous != nil && operation.PrevKV {
			current.appendKeyValue(2, previous, false)
		}
	case wire.KindDeleteRange:
		current.executeDeleteRange(operation)
	case wire.KindTxn:
		current.executeTxn(operation)
		return
	}
	if !current.discardResponse {
		current.AppendHeader(wire.Header{Revision: current.revision})
	}
}

func (current *executor) executeTxn(txn *wire.Operation) {
	branch := txn.SelectBranch()
	if current.discardResponse {
		for index := range branch {
			current.executeOperation(&branch[index])
		}
		return
	}
	current.AppendHeader(wire.Header{})
	if txn.Succeeded {
		current.AppendInteger(2, 1)
	}
	for index := range branch {
		responseOp := current.BeginMessage(3)
		response := current.BeginMessage(byte(branch[index].Kind))
		current.executeOperation(&branch[index])
		current.EndMessage(response)
		current.EndMessage(responseOp)
	}
}

func (current *executor) executeDeleteRange(operation *wire.Operation) {
	var deletedCount int64
	deleteKey := func(key string) {
		if previous := current.writer.deleteKey(key, current.writeRevision); previous != nil {
			if deletedCount, current.revision = deletedCount+1, current.writeRevision; operation.PrevKV {
				current.appendKeyValue(3, previous, false)
			}
		}
	}
	if operation.End == "" {
		deleteKey(operation.Key)
	} else {
		current.visitSpan(operation.Span, func(item *record) bool {
			current.matches = append(current.matches, item)
			return true
		})
		for _, item := range current.matches {
			if deleteKey(item.getKey()); item.firstRevision <= current.writer.cache.frozenRevision {
				current.writer.tombstoneBytes.Add(int64(item.estimateSize()))
			}
		}
		current.clearMatches()
	}
	current.AppendInteger(2, deletedCount)
}

func (current *executor) clearMatches() {
	clear(current.matches)
	current.matches = current.matches[:0]
}

// executeRange stops one key after the limit, so the count of a limited range is at most limit+1.
func (current *executor) executeRange(operation *wire.Operation) {
	var count, returnedCount int64
	appendMatch := func(item *record) bool {
		if operation.Limit > 0 && returnedCount == operation.Limit {
			current.AppendInteger(3, 1)
			return false
		}
		returnedCount++
		current.appendKeyValue(2, item, operation.KeysOnly)
		return len(current.Buffer) <= maxResponseBytes
	}
	selectedBytes := 0
	current.visitSpan(operation.Span, func(item *record) bool {
		count++
		switch {
		case operation.CountOnly:
		case operation.Selection == nil:
			return appendMatch(item)
		case passesFilters(operation.Selection, item):
			current.matches = append(current.matches, item)
			selectedBytes += item.estimateSize()
		}
		return selectedBytes <= maxResponseBytes
	})
	if len(current.matches) > 0 {
		current.overflowed = current.overflowed || selectedBytes > maxResponseBytes
		sortRecords(current.matches, operation.Selection)
		for _, item := range current.matches {
			if !appendMatch(item) {
				break
			}
		}
		current.clearMatches()
	}
	current.AppendInteger(4, count)
}

func passesFilters(selection *wire.Selection, item *record) bool {
	return item.modRevision >= selection.MinMod && (selection.MaxMod == 0 || item.modRevision <= selection.MaxMod) &&
		item.createRevision >= selection.MinCreate && (selection.MaxCreate == 0 || item.createRevision <= selection.MaxCreate)
}

func sortRecords(records []*record, selection *wire.Selection) {
	slices.SortStableFunc(records, func(left, right *record) int {
		if selection.Order == pb.RangeRequest_DESCEND {
			left, right = right, left
		}
		switch selection.Target {
		case pb.RangeRequest_VERSION:
			return cmp.Compare(left.version, right.version)
		case pb.RangeRequest_CREATE:
			return cmp.Compare(left.createRevision, right.createRevision)
		case pb.RangeRequest_MOD:
			return cmp.Compare(left.modRevision, right.modRevision)
		case pb.RangeRequest_VALUE:
			return strings.Compare(left.getValue(), right.getValue())
		default:
			return strings.Compare(left.getKey(), right.getKey())
		}
	})
}

func (current *executor) appendKeyValue(field byte, item *record, keysOnly bool) {
	offset := current.BeginMessage(field)
	current.AppendBytes(1, item.getKey())
	current.AppendInteger(2, item.createRevision)
	current.AppendInteger(3, item.modRevision)
	current.AppendInteger(4, item.version)
	if !keysOnly {
		current.AppendBytes(5, item.getValue())
		current.AppendInteger(6, item.lease)
	}
	current.EndMessage(offset)
}
