package kv

import (
	"slices"

	"github.com/leasefs/leasefs/internal/store/readlease"
	"github.com/leasefs/leasefs/internal/store/wire"
)

// submission is an operation in a Committer's queue.
type submission struct {
	operation *Operation
	complete  func(revision int64, err error)
}

// batch collects operations for one transaction. The store evaluates every condition of a
// transaction before any write, and rejects one that writes a key twice. An operation therefore
// joins only if it neither tests nor writes what an earlier one writes, which makes the batch
// equal to its operations in order.
type batch struct {
	submissions []submission
	// touches has one element per key. Touches come after all operations.
	touches      []write
	writtenKeys  map[string]struct{}
	deletedSpans []Span
	widest       int
	byteCount    int
}

func (b *batch) reset() {
	clear(b.writtenKeys)
	clear(b.submissions)
	*b = batch{submissions: b.submissions[:0], writtenKeys: b.writtenKeys}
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
		keys.Add(wire.Span{Key: touch.span.Start})
	}
}

func (b *batch) isWritten(span Span) bool {
	if slices.ContainsFunc(b.deletedSpans, span.overlaps) {
		return true
	}
	if span.End == "" {
		_, isWritten := b.writtenKeys[span.Start]
		return isWritten
	}
	for key := range b.writtenKeys {
		if span.contains(key) {
			return true
		}
	}
	return false
}

func (b *batch) findTouch(span Span) int {
	return slices.IndexFunc(b.touches, func(touch write) bool { return span.contains(touch.span.Start) })
}

func (b *batch) admits(operation *Operation) bool {
	outerWidth := 1 + len(b.submissions) + 1 + len(b.touches) + len(operation.touches)
	if outerWidth+max(b.widest, operation.GetWidth()) > maxTransactionWidth || b.byteCount+operation.countBytes() > maxTransactionBytes {
		return false
	}
	for _, c := range operation.conditions {
		if b.isWritten(c.span) {
			return false
		}
	}
	for _, w := range operation.writes {
		if b.isWritten(w.span) || b.findTouch(w.span) >= 0 {
			return false
		}
	}
	return !slices.ContainsFunc(operation.touches, func(touch write) bool { return b.isWritten(touch.span) })
}

// tryAdd adds the submission if it is independent of the batch and fits. An empty batch takes any.
func (b *batch) tryAdd(s submission) bool {
	if len(b.submissions) > 0 && !b.admits(s.operation) {
		return false
	}
	b.submissions = append(b.submissions, s)
	b.widest = max(b.widest, s.operation.GetWidth())
	b.byteCount += s.operation.countBytes()
	for _, w := range s.operation.writes {
		if w.span.End == "" {
			b.writtenKeys[w.span.Start] = struct{}{}
		} else {
			b.deletedSpans = append(b.deletedSpans, w.span)
		}
	}
	for _, touch := range s.operation.touches {
		if index := b.findTouch(touch.span); index >= 0 {
			b.touches[index] = touch
		} else {
			b.touches = append(b.touches, touch)
		}
	}
	return true
}
