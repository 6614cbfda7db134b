package state

import (
	"slices"
	"unsafe"

	"github.com/leasefs/leasefs/internal/store/wire"
)

const (
	cacheLineBytes = 64
	leafLines      = int(unsafe.Sizeof(node{})) / cacheLineBytes
	innerLines     = leafLines + int(unsafe.Sizeof(innerSlots{}))/cacheLineBytes
	operationLines = int(unsafe.Sizeof(wire.Operation{}))/cacheLineBytes + 1
	// recordLines covers the header and a typical key.
	recordLines = 2
	// prefetchWidth is the number of searches that descend together.
	prefetchWidth = 24
)

// prefetcher loads the tree paths of a request into the processor's caches before the request runs,
// and leaves them as hints. Each step of a search waits for memory, so it advances many searches by one
// level at a time. It skips keys that have a hint.
type prefetcher struct {
	searches []search
}

type search struct {
	key     string
	hint    *prefixHint
	visited *node
}

// prefetchRequest prefetches the keys of the compares and of the success branches.
func (current *prefetcher) prefetchRequest(target *tree, request *wire.Operation) {
	current.collectKeys(target, request)
	current.runSearches(target)
}

// prefetchSteps prefetches the operations of steps, which another core has parsed, and their keys' paths.
func (current *prefetcher) prefetchSteps(target *tree, steps []step) {
	for _, next := range steps {
		if next.compare != nil {
			prefetchLines(unsafe.Pointer(next.compare), 2)
		} else {
			prefetchLines(unsafe.Pointer(next.write), operationLines)
		}
		prefetchKey(next.key)
	}
	for _, next := range steps {
		current.addKey(target, next.key)
	}
	current.runSearches(target)
}

func (current *prefetcher) runSearches(target *tree) {
	depth := target.root.getHeight()
	for searches := range slices.Chunk(current.searches, prefetchWidth) {
		prefetchPaths(searches, depth)
	}
	clear(current.searches)
	current.searches = current.searches[:0]
}

func (current *prefetcher) collectKeys(target *tree, operation *wire.Operation) {
	for index := range operation.Compares {
		current.addKey(target, operation.Compares[index].Key)
	}
	for index := range operation.Success {
		current.collectKeys(target, &operation.Success[index])
	}
	if operation.Kind != wire.KindTxn {
		current.addKey(target, operation.Key)
	}
}

func (current *prefetcher) addKey(target *tree, key string) {
	if hint, hash := target.hints.findHint(key); hint.hash != hash {
		*hint = prefixHint{hash: hash}
		current.searches = append(current.searches, search{key, hint, target.root})
	}
}

// prefetchPaths descends through depth inner nodes and a leaf for each search.
func prefetchPaths(searches []search, depth int) {
	for level := range depth {
		lineCount := innerLines
		if level == depth-1 {
			lineCount = leafLines
		}
		for index := range searches {
			current := &searches[index]
			slot := current.visited.findFloorIndex(current.key)
			current.visited = current.visited.children[slot]
			current.hint.path |= uint64(slot) << (slotBits * uint(level))
			prefetchLines(unsafe.Pointer(current.visited), lineCount)
		}
	}
	for _, current := range searches {
		low, high := current.visited.findTies(current.key)
		prefetchRecord(current.visited.records[(low+high-1)/2])
	}
}

func prefetchKey(key string) { prefetchLines(unsafe.Pointer(unsafe.StringData(key)), recordLines) }

func prefetchRecord(item *record) { prefetchLines(unsafe.Pointer(item), recordLines) }

func (current *node) prefetchRecords() {
	for _, item := range current.records[:current.width] {
		prefetchRecord(item)
	}
}
