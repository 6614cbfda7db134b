package state

import (
	"unsafe"

	"github.com/leasefs/leasefs/internal/prefetch"
)

// snapshot is a subtree as it was at the end of generation. It can be read while the tree is written.
type snapshot struct {
	*node
	generation uint64
}

// getChild loads all cache lines of the child together.
func (current snapshot) getChild(index int) snapshot {
	child := current.prefetchChild(index)
	for child.generation > current.generation {
		child = loadLink(&child.older)
	}
	return snapshot{child, current.generation}
}

// findFloor returns the record with the highest key that is at most key.
func (current snapshot) findFloor(key string) *record {
	var sought searchKey
	for sought.setText(key); !current.isLeaf(); {
		current = current.getChild(current.findFloorIndex(&sought))
	}
	return current.records[current.findFloorIndex(&sought)]
}

// isCached reports whether the tree tells the state of key. It stops above any subtree without an unknown gap.
func (current snapshot) isCached(key string) bool {
	var sought searchKey
	for sought.setText(key); ; {
		index := current.findFloorIndex(&sought)
		if current.unknownGaps>>index&1 == 0 {
			return true
		} else if current.isLeaf() {
			return current.records[index].getKey() == key
		}
		current = current.getChild(index)
	}
}

// findSuccessorKey returns the lowest key above key, or "" if there is none.
func (current snapshot) findSuccessorKey(key string) (successor string) {
	current.ascendFromFloor(key, func(cached *record) bool {
		if cached.getKey() > key {
			successor = cached.getKey()
		}
		return successor == ""
	})
	return successor
}

// ascendFromFloor visits the floor of key and all later records until visit returns false.
func (current snapshot) ascendFromFloor(key string, visit func(*record) bool) bool {
	var sought searchKey
	sought.setText(key)
	return current.ascendFrom(&sought, visit)
}

// ascendFrom starts at the first record if key is nil.
func (current snapshot) ascendFrom(key *searchKey, visit func(*record) bool) bool {
	index := 0
	if key != nil {
		index = current.findFloorIndex(key)
	} else if current.isLeaf() { // the scan has crossed a leaf, so it is likely to be long
		prefetchRecords(current.records[:current.getWidth()])
	}
	for ; index < current.getWidth(); index, key = index+1, nil {
		if current.isLeaf() {
			if !visit(current.records[index]) {
				return false
			}
		} else if !current.getChild(index).ascendFrom(key, visit) {
			return false
		}
	}
	return true
}

// visitLeaves visits the leaves in order. If no older snapshot is in use, the caller can set isOldest to drop the
// versions that releaseVersions had to keep.
func (current snapshot) visitLeaves(isOldest bool, visit func(*node)) {
	if isOldest && loadLink(&current.older) != nil {
		storeLink(&current.older, nil)
	}
	if current.isLeaf() {
		visit(current.node)
		return
	}
	for index := range current.getWidth() {
		prefetch.Lines(unsafe.Pointer(loadLink(&current.children[index])), 1)
	}
	for index := range current.getWidth() {
		current.getChild(index).visitLeaves(isOldest, visit)
	}
}

func (current snapshot) visitRecords(visit func(*record)) {
	current.ascendFrom(nil, func(item *record) bool {
		visit(item)
		return true
	})
}
