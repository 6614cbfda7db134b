package kv

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// Span is the keys from Start up to but excluding End, or only Start if End is empty. Keys are
// relative to the volume's prefix.
type Span struct{ Start, End string }

// Key returns the span of one key.
func Key(key string) Span { return Span{Start: key} }

// Prefix returns the span of all keys that start with prefix, which has a byte below 0xff.
func Prefix(prefix string) Span {
	return Span{Start: prefix, End: string(incrementPrefix([]byte(prefix)))}
}

// incrementPrefix overwrites prefix with the first key that follows all keys with that prefix.
func incrementPrefix(prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	prefix[len(prefix)-1]++
	return prefix
}

// After returns the part of the span that follows key.
func (s Span) After(key string) Span { return Span{Start: key + "\x00", End: s.End} }

func (s Span) contains(key string) bool {
	return key == s.Start || (key > s.Start && key < s.End)
}

func (s Span) overlaps(other Span) bool { return s.contains(other.Start) || other.contains(s.Start) }

type condition struct {
	span     Span
	result   pb.Compare_CompareResult
	revision int64
	// value, if not empty, is compared instead of revision.
	value []byte
}

func newRevisionCondition(key string, revision int64) condition {
	return condition{span: Key(key), result: pb.Compare_EQUAL, revision: revision}
}

func newPresenceCondition(key string) condition {
	return condition{span: Key(key), result: pb.Compare_GREATER}
}

func newEmptyCondition(span Span) condition { return condition{span: span, result: pb.Compare_EQUAL} }

func newValueCondition(key string, limit []byte) condition {
	return condition{span: Key(key), result: pb.Compare_LESS, value: limit}
}

type write struct {
	span     Span
	value    []byte
	lease    int64
	isDelete bool
	// readLease is set by AskForLease.
	readLease *ReadLease
}

// Operation is a set of writes that take effect atomically if all its conditions hold. It must not
// write a key twice. The zero value is an empty operation.
type Operation struct {
	conditions    []condition
	writes        []write
	touches       []Touch
	inlineLog     []byte
	isExpedited   bool
	isBackground  bool
	holderQueries []byte
	formerHolders *readlease.Holders
	subjects      subjectRequest
	// arena is the latest block of AllocateBuffer.
	arena []byte
}

// arenaBytes covers the keys and values of most operations.
const arenaBytes = 512

// AllocateBuffer returns an empty slice with capacity, for a value of the operation. It is valid until Reset.
func (o *Operation) AllocateBuffer(capacity int) []byte {
	if capacity > arenaBytes {
		return make([]byte, 0, capacity)
	} else if cap(o.arena)-len(o.arena) < capacity {
		o.arena = make([]byte, 0, arenaBytes)
	}
	start := len(o.arena)
	o.arena = o.arena[:start+capacity]
	return o.arena[start:start:len(o.arena)]
}

// CopyKey returns a copy of key that is valid until Reset.
func (o *Operation) CopyKey(key []byte) string {
	return wire.ViewAsString(append(o.AllocateBuffer(len(key)), key...))
}

// CopyPrefix is Prefix with bounds that are valid until Reset. It overwrites prefix.
func (o *Operation) CopyPrefix(prefix []byte) Span {
	start := o.CopyKey(prefix)
	return Span{Start: start, End: o.CopyKey(incrementPrefix(prefix))}
}

// commonWidth covers the conditions, and the writes, of most operations.
const commonWidth = 4

// appendWithCapacity is append, whose first allocation has room for capacity elements.
func appendWithCapacity[T any](elements []T, capacity int, element T) []T {
	if elements == nil {
		elements = make([]T, 0, capacity)
	}
	return append(elements, element)
}

// RequireRevision adds the condition that key was last modified at revision; 0 means absent.
func (o *Operation) RequireRevision(key string, revision int64) {
	o.conditions = appendWithCapacity(o.conditions, commonWidth, newRevisionCondition(key, revision))
}

// RequirePresent adds the condition that key exists.
func (o *Operation) RequirePresent(key string) {
	o.conditions = appendWithCapacity(o.conditions, commonWidth, newPresenceCondition(key))
}

// RequireEmpty adds the condition that span holds no key.
func (o *Operation) RequireEmpty(span Span) {
	o.conditions = appendWithCapacity(o.conditions, commonWidth, newEmptyCondition(span))
}

// RequireNotEmpty adds the condition that span holds a key.
func (o *Operation) RequireNotEmpty(span Span) {
	o.conditions = appendWithCapacity(o.conditions, commonWidth, condition{span: span, result: pb.Compare_GREATER})
}

// RequireValues adds the condition that span holds a key, and that all its keys have value, which is not empty.
func (o *Operation) RequireValues(span Span, value []byte) {
	o.conditions = appendWithCapacity(o.conditions, commonWidth, condition{span: span, result: pb.Compare_EQUAL, value: value})
}

// RequireNoneNewer adds the condition that no key in span was put after revision. Deletions pass.
func (o *Operation) RequireNoneNewer(span Span, revision int64) {
	o.conditions = appendWithCapacity(o.conditions, commonWidth, condition{span: span, result: pb.Compare_LESS, revision: revision + 1})
}

// RequireValueBelow adds the condition that key exists, with a value that precedes limit in byte order.
func (o *Operation) RequireValueBelow(key string, limit []byte) {
	o.conditions = appendWithCapacity(o.conditions, commonWidth, newValueCondition(key, limit))
}

// Put sets key to value.
func (o *Operation) Put(key string, value []byte) {
	o.writes = appendWithCapacity(o.writes, commonWidth, write{span: Key(key), value: value})
}

// PutWithLease sets key to value until the lease ends.
func (o *Operation) PutWithLease(key string, value []byte, lease int64) {
	o.writes = appendWithCapacity(o.writes, commonWidth, write{span: Key(key), value: value, lease: lease})
}

// Delete removes key.
func (o *Operation) Delete(key string) { o.DeleteSpan(Key(key)) }

// DeleteSpan removes every key in span.
func (o *Operation) DeleteSpan(span Span) {
	o.writes = appendWithCapacity(o.writes, commonWidth, write{span: span, isDelete: true})
}

// Expedite has a Committer send the operation without a wait for the transactions in flight. It costs
// the store one more transaction, so it is for operations that other calls wait behind.
func (o *Operation) Expedite() { o.isExpedited = true }

// Clone returns a copy that can be extended without changing o. It is valid until the Reset of o.
func (o *Operation) Clone() *Operation {
	return &Operation{slices.Clone(o.conditions), slices.Clone(o.writes), slices.Clone(o.touches), slices.Clone(o.inlineLog), o.isExpedited, o.isBackground, slices.Clone(o.holderQueries), nil, o.subjects, nil}
}

// Reset empties the operation, and keeps its memory for reuse.
func (o *Operation) Reset() {
	clear(o.writes)
	*o = Operation{conditions: o.conditions[:0], writes: o.writes[:0], touches: o.touches[:0], inlineLog: o.inlineLog[:0], arena: o.arena[:0]}
}

// CountConditions returns the argument with which TruncateConditions removes all later conditions.
func (o *Operation) CountConditions() int { return len(o.conditions) }

// TruncateConditions keeps the first count conditions.
func (o *Operation) TruncateConditions(count int) { o.conditions = o.conditions[:count] }

// GetWidth returns the size of the operation as the store counts it against MaxWidth.
func (o *Operation) GetWidth() int { return max(len(o.conditions), len(o.writes), 1) }

func (o *Operation) countBytes() int {
	const overheadPerKey = 64
	byteCount := len(o.inlineLog)
	for _, c := range o.conditions {
		byteCount += overheadPerKey + len(c.span.Start) + len(c.span.End)
	}
	for _, w := range o.writes {
		byteCount += overheadPerKey + len(w.span.Start) + len(w.span.End) + len(w.value)
	}
	return byteCount
}
