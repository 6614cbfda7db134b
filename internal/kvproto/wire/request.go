// Package wire decodes etcd key-value requests and encodes their responses without allocation.
//
// The generated protobuf code allocates several objects per operation. Every replica decodes every
// write, so this package reads the protobuf encoding in place: the strings of an Operation alias
// the request buffer, which must stay unchanged while the Operation is in use.
package wire

import (
	"time"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Kind is the type of an operation. Its values are the field numbers of RequestOp and ResponseOp.
type Kind uint8

// The operation kinds.
const (
	KindRange Kind = iota + 1
	KindPut
	KindDeleteRange
	KindTxn
)

const maxNestingDepth = 32

var (
	errMalformed    = status.Error(codes.InvalidArgument, "leasefs store: request is not valid protobuf")
	errTooDeep      = status.Errorf(codes.InvalidArgument, "leasefs store: transaction nesting exceeds %d levels", maxNestingDepth)
	errPastRevision = status.Error(codes.Unimplemented, "leasefs store: reading at a given revision is not supported")
	errIgnoreOption = status.Error(codes.Unimplemented, "leasefs store: ignore_value and ignore_lease are not supported")
)

// Span is one key (End is empty), the keys in [Key, End), or all keys from Key (End is "\x00").
type Span struct{ Key, End string }

// AllKeys is the span of the whole store.
var AllKeys = Span{Key: "\x00", End: "\x00"}

// Bounds returns the span as a half-open interval. An empty end means no upper bound.
func (span Span) Bounds() (start, end string) {
	switch span.End {
	case "":
		return span.Key, span.Key + "\x00"
	case "\x00":
		return span.Key, ""
	}
	return span.Key, span.End
}

// Compare is one condition of a transaction.
type Compare struct {
	Span
	Value  string
	Number int64
	Target pb.Compare_CompareTarget
	Result pb.Compare_CompareResult
}

// Operation is a decoded Range, Put, DeleteRange or Txn request.
type Operation struct {
	Span
	Value            string
	Lease, Limit     int64
	Compares         []Compare
	Success, Failure []Operation
	// Selection is nil for a range in key order without revision filters.
	Selection *Selection
	// Holder, HolderMember and LeaseDuration belong to a transaction, and LeaseScope to a range or put. See FieldReadLease.
	Holder, HolderMember uint64
	LeaseDuration        time.Duration
	// HolderQueries is the transaction's FieldFormerHolders.
	HolderQueries string
	// Subjects is the transaction's FieldReaders.
	Subjects string
	// LeaseSubject is a range's FieldLeaseSubject, or 0.
	LeaseSubject uint64
	LeaseScope   LeaseScope

	Kind                                      Kind
	PrevKV, KeysOnly, CountOnly, Serializable bool
	// IsUntracked is a range's FieldUntracked.
	IsUntracked bool
	// Succeeded is set by the executor when it evaluates Compares.
	Succeeded bool
}

// Selection holds the sort order and the revision filters of a range. A zero filter is unset.
type Selection struct {
	Order                                pb.RangeRequest_SortOrder
	Target                               pb.RangeRequest_SortTarget
	MinMod, MaxMod, MinCreate, MaxCreate int64
}

// SelectBranch returns the operations that Succeeded selects.
func (operation *Operation) SelectBranch() []Operation {
	if operation.Succeeded {
		return operation.Success
	}
	return operation.Failure
}

// Outcomes has a byte for each transaction with compares that a request has evaluated, in that order: 1 if all held, and otherwise 0.
type Outcomes string

// Parser decodes requests into reused memory. It is not safe for concurrent use.
type Parser struct {
	// HasWrites reports whether the last request has a put or a delete in any branch.
	HasWrites bool

	operations []Operation
	compares   []Compare
	duplicates duplicateChecker
	outcomes   Outcomes
}

// Parse decodes and validates a request. The result is valid until the next call.
func (parser *Parser) Parse(kind Kind, request []byte) (*Operation, error) {
	parser.Reset()
	return parser.ParseNext(kind, request, "")
}

// Reset invalidates all results and keeps their memory.
func (parser *Parser) Reset() {
	parser.operations, parser.compares = parser.operations[:0], parser.compares[:0]
}

// ParseNext is Parse without Reset, so earlier results stay valid. As far as outcomes reach, a transaction has no
// compares, and Success is the branch that they have selected.
func (parser *Parser) ParseNext(kind Kind, request []byte, outcomes Outcomes) (*Operation, error) {
	parser.HasWrites, parser.outcomes = false, outcomes
	operation := &reserveElements(&parser.operations, 1)[0]
	return operation, parser.parseOperation(operation, kind, ViewAsString(request), 0)
}

// ViewAsString returns data as a string without a copy. data must not change while the string is in use.
func ViewAsString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// reserveElements returns count zeroed elements. Elements returned earlier do not move.
func reserveElements[T any](arena *[]T, count int) []T {
	if cap(*arena)-len(*arena) < count {
		*arena = make([]T, 0, 2*cap(*arena)+count)
	}
	start := len(*arena)
	*arena = (*arena)[:start+count]
	clear((*arena)[start:])
	return (*arena)[start : start+count : start+count]
}

func (parser *Parser) parseOperation(operation *Operation, kind Kind, message string, depth int) error {
	operation.Kind = kind
	var err error
	switch kind {
	case KindTxn:
		return parser.parseTxn(operation, message, depth)
	case KindRange:
		err = parseRange(operation, message)
	case KindPut:
		parser.HasWrites = true
		err = parsePut(operation, message)
	case KindDeleteRange:
		parser.HasWrites = true
		err = parseDeleteRange(operation, message)
	default:
		return rpctypes.ErrGRPCKeyNotFound // etcd's error for a RequestOp without a request
	}
	if err == nil && operation.Key == "" {
		return rpctypes.ErrGRPCEmptyKey
	}
	return err
}

func parseRange(operation *Operation, message string) error {
	var selection Selection
	field := FieldReader{Remaining: message}
	for field.ReadNext() {
		switch field.Number {
		case 1:
			operation.Key = field.Bytes
		case 2:
			operation.End = field.Bytes
		case 3:
			operation.Limit = field.Integer
		case 4:
			if field.Integer > 0 {
				return errPastRevision
			}
		case 5:
			selection.Order = pb.RangeRequest_SortOrder(field.Integer)
		case 6:
			selection.Target = pb.RangeRequest_SortTarget(field.Integer)
		case 7:
			operation.Serializable = field.Integer != 0
		case 8:
			operation.KeysOnly = field.Integer != 0
		case 9:
			operation.CountOnly = field.Integer != 0
		case 10:
			selection.MinMod = field.Integer
		case 11:
			selection.MaxMod = field.Integer
		case 12:
			selection.MinCreate = field.Integer
		case 13:
			selection.MaxCreate = field.Integer
		case FieldUntracked:
			operation.IsUntracked = field.Integer != 0
		case FieldReadLease:
			operation.LeaseScope = LeaseScope(field.Integer)
		case FieldLeaseSubject:
			operation.LeaseScope, operation.LeaseSubject = LeaseIfPresent, uint64(field.Integer)
		}
	}
	if operation.Key != "" && (uint32(selection.Order) > uint32(pb.RangeRequest_DESCEND) || uint32(selection.Target) > uint32(pb.RangeRequest_VALUE)) {
		return rpctypes.ErrGRPCInvalidSortOption
	}
	if selection != (Selection{}) && selection != (Selection{Order: pb.RangeRequest_ASCEND}) {
		operation.Selection = new(selection)
	}
	return field.Err
}

func parsePut(operation *Operation, message string) error {
	field := FieldReader{Remaining: message}
	for field.ReadNext() {
		switch field.Number {
		case 1:
			operation.Key = field.Bytes
		case 2:
			operation.Value = field.Bytes
		case 3:
			operation.Lease = field.Integer
		case FieldReadLease:
			operation.LeaseScope = LeaseScope(field.Integer)
		case 4:
			operation.PrevKV = field.Integer != 0
		case 5, 6:
			if field.Integer != 0 {
				return errIgnoreOption
			}
		}
	}
	return field.Err
}

func parseDeleteRange(operation *Operation, message string) error {
	field := FieldReader{Remaining: message}
	for field.ReadNext() {
		switch field.Number {
		case 1:
			operation.Key = field.Bytes
		case 2:
			operation.End = field.Bytes
		case 3:
			operation.PrevKV = field.Integer != 0
		}
	}
	return field.Err
}

func parseCompare(compare *Compare, message string) error {
	var operandField uint64
	field := FieldReader{Remaining: message}
	for field.ReadNext() {
		switch field.Number {
		case 1:
			compare.Result = pb.Compare_CompareResult(field.Integer)
		case 2:
			compare.Target = pb.Compare_CompareTarget(field.Integer)
		case 3:
			compare.Key = field.Bytes
		case 4, 5, 6, 7, 8:
			operandField, compare.Number, compare.Value = field.Number, field.Integer, field.Bytes
		case 64:
			compare.End = field.Bytes
		}
	}
	// The operand fields are numbered in target order from 4. An operand for another target is zero.
	if operandField != uint64(compare.Target)+4 {
		compare.Number, compare.Value = 0, ""
	}
	if field.Err == nil && compare.Key == "" {
		return rpctypes.ErrGRPCEmptyKey
	}
	return field.Err
}

func (parser *Parser) parseTxn(txn *Operation, message string, depth int) error {
	if depth > maxNestingDepth {
		return errTooDeep
	}
	var counts [4]int
	field := FieldReader{Remaining: message}
	for field.ReadNext() {
		if field.Number < uint64(len(counts)) {
			counts[field.Number]++
		}
	}
	if parser.outcomes != "" {
		branchField := uint64(2)
		if counts[1] > 0 {
			branchField, parser.outcomes = 3-uint64(parser.outcomes[0]&1), parser.outcomes[1:]
		}
		txn.Success = reserveElements(&parser.operations, counts[branchField])
		return parser.parseBranch(txn.Success, branchField, message, depth)
	}
	txn.Compares = reserveElements(&parser.compares, counts[1])
	txn.Success = reserveElements(&parser.operations, counts[2])
	txn.Failure = reserveElements(&parser.operations, counts[3])
	compares, success, failure := txn.Compares, txn.Success, txn.Failure
	err := field.Err
	for field = (FieldReader{Remaining: message}); err == nil && field.ReadNext(); {
		switch field.Number {
		case 1:
			err, compares = parseCompare(&compares[0], field.Bytes), compares[1:]
		case 2:
			err, success = parser.parseRequestOp(&success[0], field.Bytes, depth), success[1:]
		case 3:
			err, failure = parser.parseRequestOp(&failure[0], field.Bytes, depth), failure[1:]
		case FieldReadLease:
			txn.Holder = uint64(field.Integer)
		case FieldHolderMember:
			txn.HolderMember = uint64(field.Integer)
		case FieldFormerHolders:
			txn.HolderQueries = field.Bytes
		case FieldReaders:
			txn.Subjects = field.Bytes
		case FieldLeaseDuration:
			txn.LeaseDuration = time.Duration(field.Integer)
		}
	}
	return err
}

func (parser *Parser) parseBranch(branch []Operation, branchField uint64, txn string, depth int) (err error) {
	for field := (FieldReader{Remaining: txn}); err == nil && len(branch) > 0 && field.ReadNext(); {
		if field.Number == branchField {
			err, branch = parser.parseRequestOp(&branch[0], field.Bytes, depth), branch[1:]
		}
	}
	return err
}

func (parser *Parser) parseRequestOp(operation *Operation, message string, depth int) error {
	var kind Kind
	var body string
	field := FieldReader{Remaining: message}
	for field.ReadNext() {
		if field.Number <= uint64(KindTxn) {
			kind, body = Kind(field.Number), field.Bytes
		}
	}
	if field.Err != nil {
		return field.Err
	}
	return parser.parseOperation(operation, kind, body, depth+1)
}
