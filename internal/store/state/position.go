package state

import "hash/maphash"

const (
	hintCount = 1024
	slotBits  = 4
)

var hintSeed = maphash.MakeSeed()

// hint is the slots that led to the leaf of a key at some time, in slotBits for each height from 1 on.
type hint struct{ tag, slots uint32 }

// hintTable has the hints of the keys that were last warmed.
type hintTable [hintCount]hint

// findHint returns the hint that key shares with other keys, and the tag that marks it as that of key.
func (table *hintTable) findHint(key string) (shared *hint, tag uint32) {
	hash := maphash.String(hintSeed, key)
	if shared, tag = &table[hash%hintCount], uint32(hash>>32); shared.tag != 0 && shared.tag != tag {
		shared = &table[(hash+1)%hintCount]
	}
	return shared, tag
}

// seekFloor returns the floor of key and positions the tree there until the next write.
func (current *tree) seekFloor(key string) *record {
	var sought searchKey
	sought.setText(key)
	if shared, tag := current.hints.findHint(key); shared.tag == tag {
		index := current.descendTo(&sought, shared)
		floor := current.leaf.records[index]
		if (index > 0 || floor.getKey() <= key) && (index < current.leaf.getWidth()-1 || current.leafBound == nil || key < current.leafBound.getKey()) {
			return floor
		}
	}
	index := current.descendTo(&sought, nil)
	return current.leaf.records[index]
}

// descendTo sets the position, and returns its slot in the leaf. With a hint, that may be the wrong leaf.
func (current *tree) descendTo(key *searchKey, guide *hint) (index int) {
	path, visited, bound := current.path[:0], current.root.node, (*record)(nil)
	for !visited.isLeaf() {
		if guide != nil {
			index = min(int(guide.slots>>(slotBits*(visited.height-1))%maxNodeWidth), visited.getWidth()-1)
		} else {
			index = visited.findFloorIndex(key)
		}
		if index+1 < visited.getWidth() {
			bound = visited.records[index+1]
		}
		path, visited = append(path, index), visited.children[index]
	}
	index = visited.findFloorIndex(key)
	current.path, current.leaf, current.leafBound = append(path, index), visited, bound
	return index
}

// getSuccessorKey returns the key after the position, or "" if there is none.
func (current *tree) getSuccessorKey() string {
	if index := current.path[len(current.path)-1] + 1; index < current.leaf.getWidth() {
		return current.leaf.records[index].getKey()
	} else if current.leafBound != nil {
		return current.leafBound.getKey()
	}
	return ""
}

// findPredecessorSlot returns the slot of the record before the position, which must not be the first. It reads no record.
func (current *tree) findPredecessorSlot() (leaf *node, index int) {
	visited := current.root.node
	for _, slot := range current.path {
		if slot > 0 {
			leaf, index = visited, slot-1
		}
		if !visited.isLeaf() {
			visited = visited.children[slot]
		}
	}
	for !leaf.isLeaf() {
		leaf = leaf.children[index]
		index = leaf.getWidth() - 1
	}
	return leaf, index
}

// isGapBeforeKnown returns gapKnown of the record before the position.
func (current *tree) isGapBeforeKnown() bool {
	leaf, index := current.findPredecessorSlot()
	return leaf.unknownGaps>>index&1 == 0
}
