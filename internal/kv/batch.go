package kv

import (
	"bytes"
	"slices"

	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// submission is an operation in a Committer's queue.
type submission struct {
	operation *Operation
	// waiter is nil for a deferred operation, which can have a callback.
	waiter   *commitWaiter
	callback func(revision int64, err error)
}

func (s submission) complete(revision int64, err error) {
	if s.waiter != nil {
		s.waiter.setOutcome(revision, err)
	} else if s.callback != nil {
		s.callback(revision, err)
	}
}

// batch collects operations for one transaction. The store evaluates every condition of a
// transaction before any write, and rejects one that writes a key twice. An operation therefore
// joins only if it neither tests nor writes what an earlier one writes, which makes the batch
// equal to its operations in order.
type batch struct {
	submissions []submission
	// touches has one element per key. Shared touches come after all operations.
	touches []batchTouch
	// The other fields cover the first indexedCount submissions, so a batch of one needs no index.
	indexedCount int
	writtenKeys  []string
	deletedSpans []Span
	widest       int
	byteCount    int
}

func (b *batch) reset() {
	clear(b.writtenKeys)
	clear(b.submissions)
	clear(b.touches)
	*b = batch{submissions: b.submissions[:0], touches: b.touches[:0], writtenKeys: b.writtenKeys[:0]}
}

// listWrittenKeys replaces the content of keys.
func (b *batch) listWrittenKeys(keys *readlease.KeySet) {
	keys.Reset()
	for _, s := range b.submissions {
		for _, w := range s.operation.writes {
			keys.Add(wire.Span{Key: w.span.Start, End: w.span.End})
		}
	}
	for _, touch := range b.touches {
		keys.Add(wire.Span{Key: touch.Key})
		keys.Add(wire.Span{Key: touch.MarkerKey})
	}
}

func (b *batch) isWritten(span Span) bool {
	index, _ := slices.BinarySearch(b.writtenKeys, span.Start)
	return (index < len(b.writtenKeys) && span.contains(b.writtenKeys[index])) || slices.ContainsFunc(b.deletedSpans, span.overlaps)
}

func (b *batch) findTouch(span Span) int {
	return slices.IndexFunc(b.touches, func(touch batchTouch) bool { return span.contains(touch.Key) })
}

func (b *batch) updateIndex() {
	if b.indexedCount == len(b.submissions) {
		return
	}
	for _, s := range b.submissions[b.indexedCount:] {
		b.widest = max(b.widest, s.operation.GetWidth())
		b.byteCount += s.operation.countBytes()
		for _, w := range s.operation.writes {
			if w.span.End == "" {
				b.writtenKeys = append(b.writtenKeys, w.span.Start)
			} else {
				b.deletedSpans = append(b.deletedSpans, w.span)
			}
		}
	}
	b.indexedCount = len(b.submissions)
	slices.Sort(b.writtenKeys)
}

func (b *batch) admits(operation *Operation) bool {
	b.updateIndex()
	outerWidth := 1 + maxSpillWrites + len(b.submissions) + 1 + len(b.touches) + len(operation.touches)
	const touchDepth = 2
	if outerWidth+max(b.widest, operation.GetWidth())+touchDepth > maxTransactionWidth || b.byteCount+operation.countBytes() > maxTransactionBytes {
		return false
	}
	for _, c := range operation.conditions {
		if b.isWritten(c.span) || b.findTouch(c.span) >= 0 {
			return false
		}
	}
	for _, w := range operation.writes {
		if b.isWritten(w.span) || b.findTouch(w.span) >= 0 {
			return false
		}
	}
	return !slices.ContainsFunc(operation.touches, func(touch Touch) bool {
		index := b.findTouch(Key(touch.Key))
		return b.isWritten(Key(touch.Key)) || (index >= 0 && b.touches[index].Guard != touch.Guard)
	})
}

// tryAdd adds the submission if it is independent of the batch and fits. An empty batch takes any.
func (b *batch) tryAdd(s submission) bool {
	if len(b.submissions) > 0 && !b.admits(s.operation) {
		return false
	}
	b.submissions = append(b.submissions, s)
	for _, touch := range s.operation.touches {
		if index := b.findTouch(Key(touch.Key)); index >= 0 {
			combined := &b.touches[index]
			if combined.owner = nil; bytes.Compare(touch.Value, combined.Value) > 0 {
				combined.Value = touch.Value
			}
		} else {
			b.touches = append(b.touches, batchTouch{touch, s.operation})
		}
	}
	return true
}
