package state

import (
	"unsafe"

	"github.com/leasefs/leasefs/internal/store/wire"
)

const (
	cacheLineBytes = 64
	// prefetchGroupSize keeps the memory of one group within the CPU's first-level cache.
	prefetchGroupSize = 32
)

// descent is the search for one key.
type descent struct {
	key       string
	node      *node
	low, high int
}

// prefetcher loads into the CPU cache what a request will access. A lookup is a chain of dependent
// cache misses, and those dominate the apply loop. Descending for many keys in lockstep makes the
// misses of each step independent, so the CPU overlaps them. It has no effect on the state.
type prefetcher struct {
	descents []descent
	// checksum consumes the loaded bytes, so that the compiler keeps the loads.
	checksum byte
}

func (current *prefetcher) touchBytes(data []byte) {
	checksum := current.checksum
	for offset := 0; offset < len(data); offset += cacheLineBytes {
		checksum += data[offset]
	}
	current.checksum = checksum
}

func viewAsBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// collectKeys assumes that all transactions succeed, and skips a key that it has just added.
func (current *prefetcher) collectKeys(root *node, operation *wire.Operation) {
	addKey := func(key string) {
		for _, recent := range current.descents[max(len(current.descents)-4, 0):] {
			if recent.key == key {
				return
			}
		}
		current.descents = append(current.descents, descent{key: key, node: root})
	}
	if operation.Kind != wire.KindTxn {
		addKey(operation.Key)
	}
	for index := range operation.Compares {
		addKey(operation.Compares[index].Key)
	}
	for index := range operation.Success {
		current.collectKeys(root, &operation.Success[index])
	}
}

func (current *prefetcher) prefetchRequest(root *node, operation *wire.Operation) {
	current.descents = current.descents[:0]
	current.collectKeys(root, operation)
	for start := 0; start < len(current.descents); start += prefetchGroupSize {
		current.descendGroup(current.descents[start:min(start+prefetchGroupSize, len(current.descents))])
	}
}

// descendGroup relies on all leaves having the same depth.
func (current *prefetcher) descendGroup(group []descent) {
	for {
		for index := range group {
			group[index].low, group[index].high = group[index].node.findTies(group[index].key)
		}
		if group[0].node.children == nil {
			break
		}
		for _, step := range group {
			current.touchBytes(viewAsBytes(step.node.children))
			current.touchRecords(step.node.records[step.low:step.high])
		}
		for index, step := range group {
			group[index].node = step.node.children[step.node.resolveTies(step.key, step.low, step.high)]
		}
		for _, step := range group {
			current.touchBytes(viewAsBytes(step.node))
		}
	}
	for _, step := range group {
		current.touchRecords(step.node.records[max(step.low-1, 0):step.high])
	}
}

// touchRecords loads each record and the end of its key, which follows it in memory.
func (current *prefetcher) touchRecords(records []*record) {
	for _, item := range records {
		current.touchBytes(viewAsBytes(item))
		if item.key != "" {
			current.checksum += item.key[len(item.key)-1]
		}
	}
}
