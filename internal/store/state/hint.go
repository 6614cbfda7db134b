package state

import "hash/maphash"

const (
	// minHintedBytes is the smallest request that uses hints and prefetching. They save 10 to 25% of a
	// large request's time, and cost a small one 3%; see journal/store-state-machine.md.
	minHintedBytes = 2 << 10
	hintCount      = 1024
	// slotBits is the width of one level in a packed path. 16 levels exceed any tree in memory.
	slotBits = 4
)

// pathHints remembers where recent searches ended, because a write usually follows a compare of its
// key, and most keys are next to a recent one. A hint is the slots of the inner nodes, packed with the
// root's in the lowest bits. It needs no invalidation, since a search checks the leaf that it reaches.
type pathHints struct {
	isEnabled bool
	// byPrefix is indexed by the hash of all bytes of a key but the last.
	byPrefix [hintCount]prefixHint
	// byLength is the second choice. Keys of one kind tend to have one length.
	byLength [64]uint64
}

type prefixHint struct{ hash, path uint64 }

var hintSeed = maphash.MakeSeed()

// findHint returns the entry for key, which belongs to another key unless it has the returned hash.
func (hints *pathHints) findHint(key string) (*prefixHint, uint64) {
	hash := maphash.String(hintSeed, key[:max(len(key)-1, 0)])
	return &hints.byPrefix[hash%hintCount], hash
}

// seekFloor returns the floor of key and positions the tree there until the next write.
func (current *tree) seekFloor(key string) *record {
	if current.hints.isEnabled {
		current.searchWithHints(key)
	} else {
		current.searchFromRoot(key)
	}
	return current.leaf.records[current.path[len(current.path)-1]]
}

func (current *tree) searchWithHints(key string) {
	hint, hash := current.hints.findHint(key)
	lengthHint := &current.hints.byLength[len(key)%len(current.hints.byLength)]
	if hint.hash != hash {
		hint.hash, hint.path = hash, *lengthHint
	}
	if !current.followHint(key, hint.path) {
		hint.path = current.searchFromRoot(key)
	}
	*lengthHint = hint.path
}

// followHint positions the tree at the floor of key if packedPath leads to the leaf that holds it.
func (current *tree) followHint(key string, packedPath uint64) bool {
	path, visited, bound := current.path[:0], current.root, (*record)(nil)
	for ; !visited.isLeaf(); packedPath >>= slotBits {
		index := int(packedPath % maxNodeWidth)
		if index >= visited.width {
			return false
		} else if index+1 < visited.width {
			bound = visited.records[index+1]
		}
		path, visited = append(path, index), visited.children[index]
	}
	index := visited.findFloorIndex(key)
	if index == 0 && key < visited.records[0].getKey() || index == visited.width-1 && bound != nil && key >= bound.getKey() {
		return false
	}
	current.path, current.leaf, current.leafBound = append(path, index), visited, bound
	return true
}

// searchFromRoot positions the tree at the floor of key and returns the packed path.
func (current *tree) searchFromRoot(key string) (packedPath uint64) {
	path, visited, bound := current.path[:0], current.root, (*record)(nil)
	for !visited.isLeaf() {
		index := visited.findFloorIndex(key)
		if packedPath |= uint64(index) << (slotBits * uint(len(path))); index+1 < visited.width {
			bound = visited.records[index+1]
		}
		path, visited = append(path, index), visited.children[index]
	}
	current.path, current.leaf, current.leafBound = append(path, visited.findFloorIndex(key)), visited, bound
	return packedPath
}

// getSuccessorKey returns the key after the position, or "" if there is none.
func (current *tree) getSuccessorKey() string {
	if index := current.path[len(current.path)-1] + 1; index < current.leaf.width {
		return current.leaf.records[index].getKey()
	} else if current.leafBound != nil {
		return current.leafBound.getKey()
	}
	return ""
}
