package meta

import (
	"iter"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
)

// LogSpans is a set of keys of log records, stored as spans of consecutive sequence numbers. Each such key is
// written once, so no record that commits later lies in a span, and a deletion needs no condition.
type LogSpans struct{ spans []logSpan }

type logSpan struct{ firstKey, lastKey string }

// Add takes keys of one class in ascending order.
func (s *LogSpans) Add(key string) {
	if len(s.spans) > 0 {
		span := &s.spans[len(s.spans)-1]
		if GetKeyNumber(key, 0) == GetKeyNumber(span.lastKey, 0) && GetKeyNumber(key, 1) == GetKeyNumber(span.lastKey, 1)+1 {
			span.lastKey = key
			return
		}
	}
	s.spans = append(s.spans, logSpan{key, key})
}

// CountSpans returns the number of writes that PlanDeletion adds.
func (s *LogSpans) CountSpans() int { return len(s.spans) }

// PlanDeletion adds the deletion of all keys to operation.
func (s *LogSpans) PlanDeletion(operation *kv.Operation) {
	for _, span := range s.spans {
		operation.DeleteSpan(kv.Span{Start: span.firstKey, End: span.lastKey + "\x00"})
	}
}

// PlanDeletions yields operations that together delete the keys. Each has room for one more write.
func (s *LogSpans) PlanDeletions() iter.Seq[*kv.Operation] {
	return func(yield func(*kv.Operation) bool) {
		for spans := range slices.Chunk(s.spans, kv.MaxWidth-1) {
			var operation kv.Operation
			(&LogSpans{spans}).PlanDeletion(&operation)
			if !yield(&operation) {
				return
			}
		}
	}
}
