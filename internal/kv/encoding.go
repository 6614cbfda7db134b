package kv

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// Transactions are encoded and decoded without the generated message types, which allocate several
// objects for each key. These are the field numbers of etcd's rpc.proto and kv.proto.
const (
	txnCompare, txnSuccess, txnFailure                          = 1, 2, 3
	compareResult, compareTarget, compareKey, compareRevision   = 1, 2, 3, 6
	compareRangeEnd, compareTargetMod                           = 64, 2
	compareValue, compareTargetValue                            = 7, 3
	operationRange, operationPut, operationDelete, operationTxn = 1, 2, 3, 4
	spanStart, spanEnd                                          = 1, 2
	rangeLimit, rangeKeysOnly, rangeCountOnly                   = 3, 8, 9
	putValue, putLease                                          = 2, 3

	responseHeader, responseSucceeded, responseOperations   = 1, 2, 3
	headerClusterID, headerRevision, headerTerm             = 1, 3, 4
	resultPairs, resultMore, resultCount                    = 2, 3, 4
	pairKey, pairCreateRevision, pairModRevision, pairValue = 1, 2, 3, 5
)

// txnEncoder builds a TxnRequest from keys that are relative to prefix.
type txnEncoder struct {
	wire.Encoder
	prefix string
}

func (e *txnEncoder) appendKey(field protowire.Number, key string) {
	if key != "" {
		e.Buffer = protowire.AppendVarint(protowire.AppendTag(e.Buffer, field, protowire.BytesType), uint64(len(e.prefix)+len(key)))
		e.Buffer = append(append(e.Buffer, e.prefix...), key...)
	}
}

func (e *txnEncoder) appendCondition(c condition) {
	message := e.BeginMessage(txnCompare)
	e.AppendInteger(compareResult, int64(c.result))
	e.appendKey(compareKey, c.span.Start)
	if len(c.value) > 0 {
		e.AppendInteger(compareTarget, compareTargetValue)
		e.AppendBytes(compareValue, wire.ViewAsString(c.value))
	} else {
		e.AppendInteger(compareTarget, compareTargetMod)
		// The revision is part of a oneof, so it is present even if it is 0.
		e.Buffer = protowire.AppendVarint(protowire.AppendTag(e.Buffer, compareRevision, protowire.VarintType), uint64(c.revision))
	}
	e.appendKey(compareRangeEnd, c.span.End)
	e.EndMessage(message)
}

// appendRequest appends an operation of a branch, whose fields appendFields writes.
func (e *txnEncoder) appendRequest(branch, kind byte, appendFields func()) {
	operation := e.BeginMessage(branch)
	request := e.BeginMessage(kind)
	appendFields()
	e.EndMessage(request)
	e.EndMessage(operation)
}

func (e *txnEncoder) appendWrite(branch byte, w write) {
	kind := byte(operationPut)
	if w.isDelete {
		kind = operationDelete
	}
	e.appendRequest(branch, kind, func() {
		e.appendKey(spanStart, w.span.Start)
		e.appendKey(spanEnd, w.span.End)
		e.AppendBytes(putValue, wire.ViewAsString(w.value))
		if e.AppendInteger(putLease, w.lease); w.readLease != nil {
			e.AppendInteger(wire.FieldReadLease, int64(LeaseAlways))
		}
	})
}

func (e *txnEncoder) appendQuery(branch byte, query Query) {
	e.appendRequest(branch, operationRange, func() {
		e.appendKey(spanStart, query.Span.Start)
		e.appendKey(spanEnd, query.Span.End)
		e.AppendInteger(rangeLimit, int64(query.Limit))
		e.AppendInteger(rangeKeysOnly, int64(protowire.EncodeBool(query.KeysOnly)))
		e.AppendInteger(rangeCountOnly, int64(protowire.EncodeBool(query.CountOnly)))
		if query.IsUntracked {
			e.Buffer = protowire.AppendVarint(protowire.AppendTag(e.Buffer, wire.FieldUntracked, protowire.VarintType), 1)
		}
		e.AppendInteger(wire.FieldReadLease, int64(query.LeaseScope))
		e.AppendInteger(wire.FieldLeaseSubject, int64(query.LeaseSubject))
	})
}

func (e *txnEncoder) appendOperation(o *Operation) {
	for _, c := range o.conditions {
		e.appendCondition(c)
	}
	for _, w := range o.writes {
		e.appendWrite(txnSuccess, w)
	}
}

// txnResponse is the part of a TxnResponse that the client uses.
type txnResponse struct {
	revision      int64
	term          uint64
	succeeded     bool
	formerHolders readlease.Groups
	formerMembers string
	readers       string
	leaseDuration time.Duration
	leasedQueries string
	// results has the result of each query, and failed the index of each nested transaction whose
	// conditions did not hold.
	results []Result
	failed  map[int]bool
}

// txnDecoder keeps the first error. Decoded values refer to the response's memory.
type txnDecoder struct {
	prefixLength int
	err          error
	// pairs holds the pairs of all results.
	pairs []Pair
}

// readFields calls visit for each field of a message.
func (d *txnDecoder) readFields(message string, visit func(field wire.FieldReader)) {
	field := wire.FieldReader{Remaining: message}
	for field.ReadNext() {
		visit(field)
	}
	if d.err == nil {
		d.err = field.Err
	}
}

// readInteger returns the last value of an integer field in message, or otherwise value.
func (d *txnDecoder) readInteger(message string, number uint64, value int64) int64 {
	d.readFields(message, func(field wire.FieldReader) {
		if field.Number == number {
			value = field.Integer
		}
	})
	return value
}

// readResponse takes the request's queries, if the caller has them, to save allocations.
func (d *txnDecoder) readResponse(data []byte, queries []Query) (response txnResponse) {
	if len(queries) == 1 {
		memory := new(struct {
			results [1]Result
			pairs   [1]Pair
		})
		response.results, d.pairs = memory.results[:0], memory.pairs[:0]
	} else {
		response.results = make([]Result, 0, len(queries))
	}
	operationIndex := 0
	d.readFields(wire.ViewAsString(data), func(field wire.FieldReader) {
		switch field.Number {
		case responseHeader: // It may arrive in several parts.
			response.revision = d.readInteger(field.Bytes, headerRevision, response.revision)
			response.term = uint64(d.readInteger(field.Bytes, headerTerm, int64(response.term)))
		case wire.FieldReadLease:
			response.leaseDuration = time.Duration(field.Integer)
		case wire.FieldLeasedQueries:
			response.leasedQueries = field.Bytes
		case wire.FieldFormerHolders:
			response.formerHolders = readlease.Groups(field.Integer)
		case wire.FieldFormerMembers:
			response.formerMembers = field.Bytes
		case wire.FieldReaders:
			response.readers = field.Bytes
		case responseSucceeded:
			response.succeeded = field.Integer != 0
		case responseOperations:
			d.readFields(field.Bytes, func(operation wire.FieldReader) {
				if operation.Number == operationRange {
					response.results = append(response.results, d.readResult(operation.Bytes, queries[min(operationIndex, len(queries)):]))
				} else if operation.Number == operationTxn && d.readInteger(operation.Bytes, responseSucceeded, 0) == 0 {
					if response.failed == nil {
						response.failed = map[int]bool{}
					}
					response.failed[operationIndex] = true
				}
			})
			operationIndex++
		}
	})
	return response
}

func (d *txnDecoder) readResult(message string, remainingQueries []Query) (result Result) {
	firstIndex := len(d.pairs)
	d.readFields(message, func(field wire.FieldReader) {
		switch field.Number {
		case resultPairs:
			pair := d.readPair(field.Bytes)
			// The key must not refer to the response, because names outlive responses.
			if len(remainingQueries) > 0 && pair.Key == remainingQueries[0].Span.Start {
				pair.Key = remainingQueries[0].Span.Start
			} else {
				pair.Key = strings.Clone(pair.Key)
			}
			d.pairs = appendWithCapacity(d.pairs, len(remainingQueries), pair)
			result.Pairs = slices.Clip(d.pairs[firstIndex:])
		case resultMore:
			result.More = field.Integer != 0
		case resultCount:
			result.Count = field.Integer
		}
	})
	return result
}

func (d *txnDecoder) readPair(message string) (pair Pair) {
	d.readFields(message, func(field wire.FieldReader) {
		switch field.Number {
		case pairKey:
			pair.Key = field.Bytes
		case pairCreateRevision:
			pair.CreateRevision = field.Integer
		case pairModRevision:
			pair.ModRevision = field.Integer
		case pairValue:
			pair.Value = unsafe.Slice(unsafe.StringData(field.Bytes), len(field.Bytes))
		}
	})
	if len(pair.Key) <= d.prefixLength {
		d.err = fmt.Errorf("the store returned key %q, which is outside the volume", pair.Key)
		return Pair{}
	}
	pair.Key = pair.Key[d.prefixLength:]
	return pair
}
