package state

// seekFloor returns the floor of key and positions the tree there until the next write.
func (current *tree) seekFloor(key string) *record {
	path, visited, bound := current.path[:0], current.root, (*record)(nil)
	for !visited.isLeaf() {
		index := visited.findFloorIndex(key)
		if index+1 < visited.width {
			bound = visited.records[index+1]
		}
		path, visited = append(path, index), visited.children[index]
	}
	index := visited.findFloorIndex(key)
	current.path, current.leaf, current.leafBound = append(path, index), visited, bound
	return visited.records[index]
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

// findPredecessorSlot returns the slot of the record before the position, which must not be the first. It reads no record.
func (current *tree) findPredecessorSlot() (leaf *node, index int) {
	visited := current.root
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
		index = leaf.width - 1
	}
	return leaf, index
}

// isGapBeforeKnown returns gapKnown of the record before the position.
func (current *tree) isGapBeforeKnown() bool {
	leaf, index := current.findPredecessorSlot()
	return leaf.unknownGaps>>index&1 == 0
}
