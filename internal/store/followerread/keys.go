package followerread

import (
	"slices"

	"github.com/leasefs/leasefs/internal/store/wire"
)

// spanSet is an exact set of keys and ranges. It refers to the memory of encoded requests.
type spanSet struct {
	keys   []string
	ranges []wire.Span
}

// findSpan reports whether visit returns true for a span that any branch of request reads or writes.
func findSpan(request *wire.Operation, visit func(span wire.Span, isWrite bool) bool) bool {
	if request.Kind != wire.KindTxn {
		return visit(request.Span, request.Kind != wire.KindRange)
	}
	for index := range request.Compares {
		if visit(request.Compares[index].Span, false) {
			return true
		}
	}
	for _, branch := range [...][]wire.Operation{request.Success, request.Failure} {
		for index := range branch {
			if findSpan(&branch[index], visit) {
				return true
			}
		}
	}
	return false
}

// addSpans adds the writes of request, or else its reads. The keys must be sorted before the next query.
func (set *spanSet) addSpans(request *wire.Operation, selectsWrites bool) {
	findSpan(request, func(span wire.Span, isWrite bool) bool {
		if isWrite == selectsWrites && span.End == "" {
			set.keys = append(set.keys, span.Key)
		} else if isWrite == selectsWrites {
			set.ranges = append(set.ranges, span)
		}
		return false
	})
}

func collectSpans(request *wire.Operation, selectsWrites bool) (set spanSet) {
	set.addSpans(request, selectsWrites)
	slices.Sort(set.keys)
	return set
}

func containsKey(span wire.Span, key string) bool {
	return key == span.Key || key > span.Key && (key < span.End || span.End == wire.AllKeys.End)
}

func (set *spanSet) intersectsSpan(span wire.Span) bool {
	if index, _ := slices.BinarySearch(set.keys, span.Key); index < len(set.keys) && containsKey(span, set.keys[index]) {
		return true
	}
	return slices.ContainsFunc(set.ranges, func(other wire.Span) bool { return containsKey(other, span.Key) || containsKey(span, other.Key) })
}

func (set *spanSet) intersectsRequest(request *wire.Operation) bool {
	return findSpan(request, func(span wire.Span, _ bool) bool { return set.intersectsSpan(span) })
}
