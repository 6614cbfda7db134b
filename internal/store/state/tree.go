package state

import (
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"
)

const (
	maxNodeWidth = 16
	mergeWidth   = maxNodeWidth / 2
	// maxPrefixLength makes a node fill the allocator's 320-byte size class.
	maxPrefixLength = 39
)

// tree is a copy-on-write B+ tree of records. It always holds the empty key, so every key has a
// floor. A node is modified in place only if it was created after the last takeSnapshot.
//
// A general-purpose B-tree dereferences a record and its key at each comparison. This one searches
// an array of integers in each node; see journal/store-state-machine.md.
type tree struct {
	root       *node
	generation uint64
	// path has the slot at each level that the last seekFloor chose, and leaf is its last node.
	path     []int
	leaf     *node
	recycler recycler
}

// node holds up to maxNodeWidth slots. In a leaf, records are the items. In an inner node,
// records[i] has the lowest key under children[i], and only that key is meaningful.
type node struct {
	records    [maxNodeWidth]*record
	children   *[maxNodeWidth]*node
	generation uint64
	width      int
	// prefix is common to all keys in records, and abbreviations[i] is the next 8 bytes of key i.
	prefixLength  uint8
	prefix        [maxPrefixLength]byte
	abbreviations [maxNodeWidth]uint64
}

func (current *node) getPrefix() string { return aliasString(current.prefix[:current.prefixLength]) }

// resetTo replaces all records with the one of the empty key.
func (current *tree) resetTo(sentinel *record) {
	current.root = &node{generation: current.generation, width: 1}
	current.root.records[0] = sentinel
}

// takeSnapshot returns a root that later writes do not modify.
func (current *tree) takeSnapshot() *node {
	current.generation++
	return current.root
}

func abbreviateKey(suffix string) uint64 {
	if len(suffix) >= 8 {
		return binary.BigEndian.Uint64(unsafe.Slice(unsafe.StringData(suffix), 8))
	}
	var abbreviation uint64
	for index := range len(suffix) {
		abbreviation |= uint64(suffix[index]) << (56 - 8*uint(index))
	}
	return abbreviation
}

// findTies returns the slots [low, high) that the abbreviations cannot order relative to key.
func (current *node) findTies(key string) (low, high int) {
	prefix := current.getPrefix()
	if !strings.HasPrefix(key, prefix) {
		if key < prefix {
			return 0, 0
		}
		return current.width, current.width
	}
	abbreviation, abbreviations := abbreviateKey(key[len(prefix):]), current.abbreviations[:current.width]
	for high < len(abbreviations) && abbreviations[high] <= abbreviation {
		high++
	}
	low = high
	for low > 0 && abbreviations[low-1] == abbreviation {
		low--
	}
	return low, high
}

// findFloorIndex returns the last slot whose key is at most key, or -1.
func (current *node) findFloorIndex(key string) int {
	low, high := current.findTies(key)
	return current.resolveTies(key, low, high)
}

func (current *node) resolveTies(key string, low, high int) int {
	for low < high {
		if middle := (low + high) / 2; current.records[middle].key <= key {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

// findFloor returns the record with the highest key that is at most key.
func (current *node) findFloor(key string) *record {
	for current.children != nil {
		current = current.children[current.findFloorIndex(key)]
	}
	return current.records[current.findFloorIndex(key)]
}

// findPredecessor returns the record before key, which must be in the tree and not empty.
func (current *node) findPredecessor(key string) *record {
	for {
		index := current.findFloorIndex(key)
		if current.records[index].key == key {
			index--
		}
		if current.children == nil {
			return current.records[index]
		}
		current = current.children[index]
	}
}

// ascendFromFloor visits the floor of key and all later records until visit returns false.
func (current *node) ascendFromFloor(key string, visit func(*record) bool) bool {
	for index := max(current.findFloorIndex(key), 0); index < current.width; index++ {
		if current.children == nil {
			if !visit(current.records[index]) {
				return false
			}
		} else if !current.children[index].ascendFromFloor(key, visit) {
			return false
		}
	}
	return true
}

func (current *node) recomputeAbbreviations() {
	first, last := current.records[0].key, current.records[current.width-1].key
	length := 0
	for length < min(len(first), len(last), maxPrefixLength) && first[length] == last[length] {
		length++
	}
	current.prefixLength = uint8(copy(current.prefix[:], first[:length]))
	for index, item := range current.records[:current.width] {
		current.abbreviations[index] = abbreviateKey(item.key[length:])
	}
}

func (current *node) setSlot(index int, item *record) {
	current.records[index] = item
	if strings.HasPrefix(item.key, current.getPrefix()) {
		current.abbreviations[index] = abbreviateKey(item.key[current.prefixLength:])
	} else {
		current.recomputeAbbreviations()
	}
}

func (current *node) insertSlot(index int, item *record, child *node) {
	copy(current.records[index+1:], current.records[index:current.width])
	copy(current.abbreviations[index+1:], current.abbreviations[index:current.width])
	if child != nil {
		_ = slices.Insert(current.children[:current.width], index, child)
	}
	current.width++
	current.setSlot(index, item)
}

func (current *node) removeSlots(start, end int) {
	_ = slices.Delete(current.records[:current.width], start, end)
	_ = slices.Delete(current.abbreviations[:current.width], start, end)
	if current.children != nil {
		_ = slices.Delete(current.children[:current.width], start, end)
	}
	current.width -= end - start
}

// appendSlots appends the slots of source from start on.
func (current *node) appendSlots(source *node, start int) {
	if source.children != nil {
		if current.children == nil {
			current.children = new([maxNodeWidth]*node)
		}
		copy(current.children[current.width:], source.children[start:source.width])
	}
	current.width += copy(current.records[current.width:], source.records[start:source.width])
	current.recomputeAbbreviations()
}

// makeWritable replaces *link with a copy if a snapshot may share it.
func (current *tree) makeWritable(link **node) *node {
	if (*link).generation != current.generation {
		clone := current.recycler.copyNode(*link)
		clone.generation = current.generation
		*link = clone
	}
	return *link
}

// seekFloor returns the floor of key and positions the tree there until the next write.
func (current *tree) seekFloor(key string) *record {
	path, visited := current.path[:0], current.root
	for {
		index := visited.findFloorIndex(key)
		if path = append(path, index); visited.children == nil {
			current.path, current.leaf = path, visited
			return visited.records[index]
		}
		visited = visited.children[index]
	}
}

// getPredecessor returns the record before the position, which must not be the empty key.
func (current *tree) getPredecessor() *record {
	if index := current.path[len(current.path)-1]; index > 0 {
		return current.leaf.records[index-1]
	}
	return current.root.findPredecessor(current.leaf.records[0].key)
}

// setRecord inserts item or replaces the record with its key.
func (current *tree) setRecord(item *record) {
	current.seekFloor(item.key)
	current.setAtPosition(item)
}

// setAtPosition is setRecord for a tree that is positioned at the floor of item's key.
func (current *tree) setAtPosition(item *record) {
	if sibling := current.setBelow(&current.root, current.path, item); sibling != nil {
		root := &node{generation: current.generation, children: new([maxNodeWidth]*node)}
		root.insertSlot(0, current.root.records[0], current.root)
		root.insertSlot(1, sibling.records[0], sibling)
		current.root = root
	}
}

// setBelow returns the new right sibling of *link if the node was split.
func (current *tree) setBelow(link **node, path []int, item *record) *node {
	target := current.makeWritable(link)
	index := path[0]
	if target.children != nil {
		sibling := current.setBelow(&target.children[index], path[1:], item)
		if sibling == nil {
			return nil
		}
		target.insertSlot(index+1, sibling.records[0], sibling)
	} else if target.records[index].key == item.key {
		target.records[index] = item
	} else {
		target.insertSlot(index+1, item, nil)
	}
	if target.width < maxNodeWidth {
		return nil
	}
	sibling := &node{generation: current.generation}
	sibling.appendSlots(target, maxNodeWidth/2)
	target.removeSlots(maxNodeWidth/2, maxNodeWidth)
	target.recomputeAbbreviations()
	return sibling
}

// removeAtPosition removes the record at the position, which must not be the empty key.
func (current *tree) removeAtPosition() {
	current.removeBelow(&current.root, current.path)
	for current.root.children != nil && current.root.width == 1 {
		current.root = current.root.children[0]
	}
}

func (current *tree) removeBelow(link **node, path []int) {
	target := current.makeWritable(link)
	index := path[0]
	if target.children == nil {
		target.removeSlots(index, index+1)
		return
	}
	current.removeBelow(&target.children[index], path[1:])
	child := target.children[index]
	if child.width == 0 {
		target.removeSlots(index, index+1)
		return
	}
	if !slices.ContainsFunc(path[1:], func(slot int) bool { return slot != 0 }) {
		target.setSlot(index, child.records[0])
	}
	if child.width >= mergeWidth/2 {
		return
	}
	for left := max(index-1, 0); left <= index && left+1 < target.width; left++ {
		if target.children[left].width+target.children[left+1].width <= mergeWidth {
			current.makeWritable(&target.children[left]).appendSlots(target.children[left+1], 0)
			target.removeSlots(left+1, left+2)
			return
		}
	}
}
