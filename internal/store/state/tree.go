package state

import (
	"math"
	"slices"
	"strings"
)

const (
	maxNodeWidth = 16
	mergeWidth   = maxNodeWidth / 2
	// maxPrefixLength makes a leaf fill the allocator's 320-byte size class.
	maxPrefixLength = 32
)

// tree is a multi-version B+ tree of records. It always holds the empty key, so every key has a
// floor. A node is modified in place only if it was created after the last takeSnapshot. Otherwise a copy
// replaces it in its parent and points to it, so a snapshot skips the versions that are too new.
//
// A general-purpose B-tree dereferences a record and its key at each comparison. This one searches
// an array of integers in each node; see journal/store-state-machine.md.
type tree struct {
	// root has the highest generation, so it includes all writes.
	root       snapshot
	generation uint64
	// recordBytes is the sum of estimateSize over all records.
	recordBytes int
	// path has the slot at each level that the last seekFloor chose, and leaf is its last node.
	// leafBound has the lowest key after leaf, or is nil.
	path      []int
	leaf      *node
	leafBound *record
	// replacements is in order of time, and has those whose original a snapshot may use.
	replacements []replacement
	freeLeaves   []*node
	hints        hintTable
}

// node holds up to maxNodeWidth slots. In a leaf, records are the items. In an inner node,
// records[i] has the lowest key under children[i], and only that key is meaningful.
//
// A search never compares slot 0, because the parent has done so. prefix is common to the keys of all
// other slots, and abbreviations[i] is the next 8 bytes of key i.
type node struct {
	*innerSlots // nil in a leaf
	generation  uint64
	// older is the version that this node has replaced, while a snapshot may need it. It and children are the only
	// fields that change in a shared node, through loadLink and storeLink.
	older *node
	nodeKeys
}

// nodeKeys is what a copy of a node takes over.
type nodeKeys struct {
	// unknownGaps has bit i set if a record in or under slot i lacks gapKnown.
	unknownGaps         uint16
	width, prefixLength uint8
	// height is 0 in a leaf.
	height        uint8
	prefix        keyPrefix
	abbreviations [maxNodeWidth]uint64
	records       [maxNodeWidth]*record
}

// innerSlots shares the allocation of its node. tails[i] is the 8 bytes after abbreviations[i].
type innerSlots struct {
	children [maxNodeWidth]*node
	tails    [maxNodeWidth]uint64
}

func newNode(isLeaf bool, generation uint64) *node {
	if isLeaf {
		return &node{generation: generation}
	}
	allocation := new(struct {
		node
		slots innerSlots
	})
	allocation.innerSlots, allocation.generation = &allocation.slots, generation
	return &allocation.node
}

func (current *node) isLeaf() bool { return current.innerSlots == nil }

func (current *node) getWidth() int { return int(current.width) }

// resetTo replaces all records with the one of the empty key.
func (current *tree) resetTo(sentinel *record) {
	current.root, current.recordBytes = snapshot{newNode(true, current.generation), math.MaxUint64}, sentinel.estimateSize()
	current.root.insertSlot(0, sentinel, nil)
}

// takeSnapshot returns a state that later writes do not modify.
func (current *tree) takeSnapshot() snapshot {
	current.generation++
	return snapshot{current.root.node, current.generation - 1}
}

func (current *node) abbreviateSlot(index int) {
	var padded paddedKey
	copy(padded[:], current.records[index].getKey())
	if current.abbreviations[index] = padded.getWord(current.prefixLength); !current.isLeaf() {
		current.tails[index] = padded.getWord(current.prefixLength + 8)
	}
}

// extendPrefix reads the node's records only if their abbreviations start with the same byte.
func (current *node) extendPrefix() {
	if (current.abbreviations[1]^current.abbreviations[current.getWidth()-1])>>56 == 0 {
		current.recomputeAbbreviations()
	}
}

func (current *node) recomputeAbbreviations() {
	prefetchRecords(current.records[:current.getWidth()])
	first, last := current.records[min(1, current.getWidth()-1)].getKey(), current.records[current.getWidth()-1].getKey()
	length := 0
	for length < min(len(first), len(last), maxPrefixLength) && first[length] == last[length] {
		length++
	}
	current.prefix = keyPrefix{}
	current.prefixLength = uint8(copy(current.prefix[:], first[:length]))
	for index := 1; index < current.getWidth(); index++ {
		current.abbreviateSlot(index)
	}
}

func (current *node) setSlot(index int, item *record) {
	switch current.records[index] = item; {
	case index == 0:
	case strings.HasPrefix(item.getKey(), current.getPrefix()):
		current.abbreviateSlot(index)
	default:
		current.recomputeAbbreviations()
	}
}

func (current *node) isGapBitStale(index int) bool {
	hasUnknownGap := current.isLeaf() && !current.records[index].gapKnown || !current.isLeaf() && current.children[index].unknownGaps != 0
	return hasUnknownGap != (current.unknownGaps>>index&1 == 1)
}

// updateGapBit follows a change of the record or of the child in slot index.
func (current *node) updateGapBit(index int) {
	if current.isGapBitStale(index) {
		current.unknownGaps ^= 1 << index
	}
}

func (current *node) insertSlot(index int, item *record, child *node) {
	copy(current.records[index+1:], current.records[index:current.getWidth()])
	copy(current.abbreviations[index+1:], current.abbreviations[index:current.getWidth()])
	if child != nil {
		copy(current.tails[index+1:], current.tails[index:current.getWidth()])
		_ = slices.Insert(current.children[:current.getWidth()], index, child)
	}
	current.width++
	current.unknownGaps = current.unknownGaps&(1<<index-1) | current.unknownGaps>>index<<(index+1)
	current.setSlot(index, item)
	current.updateGapBit(index)
}

func (current *node) removeSlots(start, end int) {
	_ = slices.Delete(current.records[:current.getWidth()], start, end)
	copy(current.abbreviations[start:], current.abbreviations[end:current.getWidth()])
	if !current.isLeaf() {
		copy(current.tails[start:], current.tails[end:current.getWidth()])
		_ = slices.Delete(current.children[:current.getWidth()], start, end)
	}
	current.width -= uint8(end - start)
	current.unknownGaps = current.unknownGaps&(1<<start-1) | current.unknownGaps>>end<<start
}

// appendSlots appends the slots of source.
func (current *node) appendSlots(source *node) {
	start := current.getWidth()
	current.unknownGaps |= source.unknownGaps << start
	if !source.isLeaf() {
		copy(current.children[start:], source.children[:source.getWidth()])
		copy(current.tails[start:], source.tails[:source.getWidth()])
	}
	copy(current.abbreviations[start:], source.abbreviations[:source.getWidth()])
	if current.width += uint8(copy(current.records[start:], source.records[:source.getWidth()])); source.getWidth() > 1 && current.getPrefix() != source.getPrefix() {
		current.recomputeAbbreviations()
	} else if source.getWidth() > 0 {
		current.setSlot(start, source.records[0])
	}
}

// setRecord inserts item or replaces the record with its key.
func (current *tree) setRecord(item *record) {
	current.seekFloor(item.getKey())
	current.setAtPosition(item)
}

// setAtPosition is setRecord for a tree that is positioned at the floor of item's key.
func (current *tree) setAtPosition(item *record) {
	current.recordBytes += item.estimateSize()
	if sibling := current.setBelow(&current.root.node, current.path, item); sibling != nil {
		current.root.node = current.newParent(current.root.node, sibling)
	}
}

func (current *tree) newParent(children ...*node) *node {
	parent := newNode(false, current.generation)
	parent.height = children[0].height + 1
	for index, child := range children {
		parent.insertSlot(index, child.records[0], child)
	}
	return parent
}

// setBelow returns the new right sibling of *link if the node was split.
func (current *tree) setBelow(link **node, path []int, item *record) *node {
	target, index := *link, path[0]
	if !target.isLeaf() {
		sibling := current.setBelow(&target.children[index], path[1:], item)
		if sibling == nil && !target.isGapBitStale(index) {
			return nil
		}
		target = current.makeWritable(link)
		if target.updateGapBit(index); sibling == nil {
			return nil
		}
		target.insertSlot(index+1, sibling.records[0], sibling)
	} else if target = current.makeWritable(link); target.records[index].getKey() == item.getKey() {
		current.recordBytes -= target.records[index].estimateSize()
		target.records[index] = item
		target.updateGapBit(index)
	} else {
		target.insertSlot(index+1, item, nil)
	}
	if target.getWidth() < maxNodeWidth {
		return nil
	}
	splitIndex := maxNodeWidth / 2
	if index+1 == maxNodeWidth-1 {
		splitIndex = maxNodeWidth - 2 // ascending keys leave full nodes behind
	}
	sibling := current.splitNode(target, splitIndex)
	target.extendPrefix()
	sibling.extendPrefix()
	return sibling
}

// splitNode moves the slots of the writable target from index on to a new node with the same prefix.
func (current *tree) splitNode(target *node, index int) *node {
	sibling := current.copyNode(target)
	sibling.removeSlots(0, index)
	target.removeSlots(index, target.getWidth())
	return sibling
}

// removeAtPosition removes the record at the position, which must not be the empty key.
func (current *tree) removeAtPosition() {
	current.removeBelow(&current.root.node, current.path)
	for !current.root.isLeaf() && current.root.getWidth() == 1 {
		current.root.node = current.root.children[0]
	}
}

func isLeftmostPath(path []int) bool {
	return !slices.ContainsFunc(path, func(slot int) bool { return slot != 0 })
}

func (current *tree) removeBelow(link **node, path []int) {
	target, index := *link, path[0]
	if target.isLeaf() {
		current.recordBytes -= target.records[index].estimateSize()
		current.makeWritable(link).removeSlots(index, index+1)
		return
	}
	current.removeBelow(&target.children[index], path[1:])
	child, isFirstKey := target.children[index], isLeftmostPath(path[1:])
	if child.width == 0 {
		current.makeWritable(link).removeSlots(index, index+1)
		return
	}
	if isFirstKey || target.isGapBitStale(index) {
		target = current.makeWritable(link)
		if target.updateGapBit(index); isFirstKey {
			target.setSlot(index, child.records[0])
		}
	}
	if child.width >= mergeWidth/2 {
		return
	}
	for left := max(index-1, 0); left <= index && left+1 < target.getWidth(); left++ {
		if target.children[left].getWidth()+target.children[left+1].getWidth() <= mergeWidth {
			target = current.makeWritable(link)
			current.makeWritable(&target.children[left]).appendSlots(target.children[left+1])
			target.removeSlots(left+1, left+2)
			target.updateGapBit(left)
			return
		}
	}
}
