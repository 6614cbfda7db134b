package state

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"unsafe"

	"github.com/leasefs/leasefs/internal/store/wire"
)

const (
	maxNodeWidth = 16
	mergeWidth   = maxNodeWidth / 2
	// maxPrefixLength makes a leaf fill the allocator's 320-byte size class.
	maxPrefixLength = 37
)

// tree is a copy-on-write B+ tree of records. It always holds the empty key, so every key has a
// floor. A node is modified in place only if it was created after the last takeSnapshot.
//
// A general-purpose B-tree dereferences a record and its key at each comparison. This one searches
// an array of integers in each node; see journal/store-state-machine.md.
type tree struct {
	root       *node
	generation uint64
	// recordBytes is the sum of estimateSize over all records.
	recordBytes int
	// path has the slot at each level that the last seekFloor chose, and leaf is its last node.
	// leafBound has the lowest key after leaf, or is nil.
	path      []int
	leaf      *node
	leafBound *record
	recycler  recycler
}

// node holds up to maxNodeWidth slots. In a leaf, records are the items. In an inner node,
// records[i] has the lowest key under children[i], and only that key is meaningful.
//
// A search never compares slot 0, because the parent has done so. prefix is common to the keys of all
// other slots, and abbreviations[i] is the next 8 bytes of key i.
type node struct {
	*innerSlots // nil in a leaf
	generation  uint64
	width       int
	// unknownGaps has bit i set if a record in or under slot i lacks gapKnown.
	unknownGaps   uint16
	prefixLength  uint8
	prefix        [maxPrefixLength]byte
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

func (current *node) getPrefix() string {
	return wire.ViewAsString(current.prefix[:current.prefixLength])
}

// resetTo replaces all records with the one of the empty key.
func (current *tree) resetTo(sentinel *record) {
	current.root, current.recordBytes = newNode(true, current.generation), sentinel.estimateSize()
	current.root.insertSlot(0, sentinel, nil)
}

// takeSnapshot returns a root that later writes do not modify.
func (current *tree) takeSnapshot() *node {
	current.generation++
	return current.root
}

// abbreviateKey returns the 8 bytes of key from offset on, padded with zeros.
func abbreviateKey(key string, offset int) uint64 {
	data := unsafe.Slice(unsafe.StringData(key), len(key))
	switch excess := offset + 8 - len(data); {
	case excess <= 0:
		return binary.BigEndian.Uint64(data[offset:])
	case len(data) >= 8:
		return binary.BigEndian.Uint64(data[len(data)-8:]) << (8 * uint(excess))
	}
	var padded [8]byte
	copy(padded[:], data[min(offset, len(data)):])
	return binary.BigEndian.Uint64(padded[:])
}

// countBelow returns how many of numbers are below limit. It has no branch to mispredict.
func countBelow(numbers []uint64, limit uint64) int {
	var count uint64
	for _, number := range numbers {
		_, borrow := bits.Sub64(number, limit, 0)
		count += borrow
	}
	return int(count)
}

// narrowSlots returns the part of [low, high) in which the sorted numbers equal number.
func narrowSlots(numbers *[maxNodeWidth]uint64, low, high int, number uint64) (int, int) {
	low += countBelow(numbers[low:high], number)
	end := low
	for end < high && numbers[end] == number {
		end++
	}
	return low, end
}

// findTies returns the slots [low, high) that the abbreviations cannot order relative to key.
func (current *node) findTies(key string) (low, high int) {
	prefix := current.getPrefix()
	if !strings.HasPrefix(key, prefix) {
		if key < prefix {
			return 1, 1
		}
		return current.width, current.width
	}
	low, high = narrowSlots(&current.abbreviations, 1, current.width, abbreviateKey(key, len(prefix)))
	if low < high && !current.isLeaf() {
		low, high = narrowSlots(&current.tails, low, high, abbreviateKey(key, len(prefix)+8))
	}
	return low, high
}

// findFloorIndex returns the last slot whose key is at most key, or 0 if there is none.
func (current *node) findFloorIndex(key string) int {
	low, high := current.findTies(key)
	for low < high {
		if middle := (low + high) / 2; current.records[middle].getKey() <= key {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

// findFloor returns the record with the highest key that is at most key.
func (current *node) findFloor(key string) *record {
	for !current.isLeaf() {
		current = current.children[current.findFloorIndex(key)]
	}
	return current.records[current.findFloorIndex(key)]
}

// isCached reports whether the tree tells the state of key. It stops above any subtree without an unknown gap.
func (current *node) isCached(key string) bool {
	for {
		index := current.findFloorIndex(key)
		if current.unknownGaps>>index&1 == 0 {
			return true
		} else if current.isLeaf() {
			return current.records[index].getKey() == key
		}
		current = current.children[index]
	}
}

// findSuccessorKey returns the lowest key above key, or "" if there is none.
func (current *node) findSuccessorKey(key string) (successor string) {
	current.ascendFromFloor(key, func(cached *record) bool {
		if cached.getKey() > key {
			successor = cached.getKey()
		}
		return successor == ""
	})
	return successor
}

// ascendFromFloor visits the floor of key and all later records until visit returns false.
func (current *node) ascendFromFloor(key string, visit func(*record) bool) bool {
	index := 0
	if key != "" {
		index = current.findFloorIndex(key)
	} else if current.isLeaf() { // the scan has crossed a leaf, so it is likely to be long
		current.prefetchRecords()
	}
	for ; index < current.width; index, key = index+1, "" {
		if current.isLeaf() {
			if !visit(current.records[index]) {
				return false
			}
		} else if !current.children[index].ascendFromFloor(key, visit) {
			return false
		}
	}
	return true
}

// visitGenerations visits, in order, the records of the leaves that were written in firstGeneration or later.
func (current *node) visitGenerations(firstGeneration uint64, visit func(*record)) {
	switch {
	case current.generation < firstGeneration: // no node is newer than its parent
	case current.isLeaf():
		current.prefetchRecords()
		for _, item := range current.records[:current.width] {
			visit(item)
		}
	default:
		for _, child := range current.children[:current.width] {
			child.visitGenerations(firstGeneration, visit)
		}
	}
}

func (current *node) abbreviateSlot(index int) {
	key := current.records[index].getKey()
	if current.abbreviations[index] = abbreviateKey(key, int(current.prefixLength)); !current.isLeaf() {
		current.tails[index] = abbreviateKey(key, int(current.prefixLength)+8)
	}
}

// extendPrefix reads the node's records only if their abbreviations start with the same byte.
func (current *node) extendPrefix() {
	if (current.abbreviations[1]^current.abbreviations[current.width-1])>>56 == 0 {
		current.recomputeAbbreviations()
	}
}

func (current *node) recomputeAbbreviations() {
	current.prefetchRecords()
	first, last := current.records[min(1, current.width-1)].getKey(), current.records[current.width-1].getKey()
	length := 0
	for length < min(len(first), len(last), maxPrefixLength) && first[length] == last[length] {
		length++
	}
	current.prefixLength = uint8(copy(current.prefix[:], first[:length]))
	for index := 1; index < current.width; index++ {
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

// updateGapBit follows a change of the record or of the child in slot index.
func (current *node) updateGapBit(index int) {
	current.unknownGaps &^= 1 << index
	if current.isLeaf() && !current.records[index].gapKnown || !current.isLeaf() && current.children[index].unknownGaps != 0 {
		current.unknownGaps |= 1 << index
	}
}

func (current *node) insertSlot(index int, item *record, child *node) {
	copy(current.records[index+1:], current.records[index:current.width])
	copy(current.abbreviations[index+1:], current.abbreviations[index:current.width])
	if child != nil {
		copy(current.tails[index+1:], current.tails[index:current.width])
		_ = slices.Insert(current.children[:current.width], index, child)
	}
	current.width++
	current.unknownGaps = current.unknownGaps&(1<<index-1) | current.unknownGaps>>index<<(index+1)
	current.setSlot(index, item)
	current.updateGapBit(index)
}

func (current *node) removeSlots(start, end int) {
	_ = slices.Delete(current.records[:current.width], start, end)
	copy(current.abbreviations[start:], current.abbreviations[end:current.width])
	if !current.isLeaf() {
		copy(current.tails[start:], current.tails[end:current.width])
		_ = slices.Delete(current.children[:current.width], start, end)
	}
	current.width -= end - start
	current.unknownGaps = current.unknownGaps&(1<<start-1) | current.unknownGaps>>end<<start
}

// appendSlots appends the slots of source.
func (current *node) appendSlots(source *node) {
	start := current.width
	current.unknownGaps |= source.unknownGaps << start
	if !source.isLeaf() {
		copy(current.children[start:], source.children[:source.width])
		copy(current.tails[start:], source.tails[:source.width])
	}
	copy(current.abbreviations[start:], source.abbreviations[:source.width])
	if current.width += copy(current.records[start:], source.records[:source.width]); source.width > 1 && current.getPrefix() != source.getPrefix() {
		current.recomputeAbbreviations()
	} else if source.width > 0 {
		current.setSlot(start, source.records[0])
	}
}

// makeWritable replaces *link with a copy if a snapshot may share it.
func (current *tree) makeWritable(link **node) *node {
	if (*link).generation != current.generation {
		clone := current.recycler.copyNode(*link)
		current.recycler.retireNode(*link)
		clone.generation = current.generation
		*link = clone
	}
	return *link
}

// setRecord inserts item or replaces the record with its key.
func (current *tree) setRecord(item *record) {
	current.seekFloor(item.getKey())
	current.setAtPosition(item)
}

// setAtPosition is setRecord for a tree that is positioned at the floor of item's key.
func (current *tree) setAtPosition(item *record) {
	current.recordBytes += item.estimateSize()
	if sibling := current.setBelow(&current.root, current.path, item); sibling != nil {
		current.root = current.newParent(current.root, sibling)
	}
}

func (current *tree) newParent(children ...*node) *node {
	parent := newNode(false, current.generation)
	for index, child := range children {
		parent.insertSlot(index, child.records[0], child)
	}
	return parent
}

// setBelow returns the new right sibling of *link if the node was split.
func (current *tree) setBelow(link **node, path []int, item *record) *node {
	target := current.makeWritable(link)
	index := path[0]
	if !target.isLeaf() {
		sibling := current.setBelow(&target.children[index], path[1:], item)
		if target.updateGapBit(index); sibling == nil {
			return nil
		}
		target.insertSlot(index+1, sibling.records[0], sibling)
	} else if target.records[index].getKey() == item.getKey() {
		current.recordBytes -= target.records[index].estimateSize()
		target.records[index] = item
		target.updateGapBit(index)
	} else {
		target.insertSlot(index+1, item, nil)
	}
	if target.width < maxNodeWidth {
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
	sibling := current.recycler.copyNode(target)
	sibling.removeSlots(0, index)
	target.removeSlots(index, target.width)
	return sibling
}

// removeAtPosition removes the record at the position, which must not be the empty key.
func (current *tree) removeAtPosition() {
	current.removeBelow(&current.root, current.path)
	current.collapseRoot()
}

func (current *tree) collapseRoot() {
	for !current.root.isLeaf() && current.root.width == 1 {
		current.root = current.root.children[0]
	}
}

func (current *tree) removeBelow(link **node, path []int) {
	target := current.makeWritable(link)
	index := path[0]
	if target.isLeaf() {
		current.recordBytes -= target.records[index].estimateSize()
		target.removeSlots(index, index+1)
		return
	}
	current.removeBelow(&target.children[index], path[1:])
	child := target.children[index]
	if child.width == 0 {
		target.removeSlots(index, index+1)
		return
	}
	if target.updateGapBit(index); isLeftmostPath(path[1:]) {
		target.setSlot(index, child.records[0])
	}
	if child.width >= mergeWidth/2 {
		return
	}
	for left := max(index-1, 0); left <= index && left+1 < target.width; left++ {
		if target.children[left].width+target.children[left+1].width <= mergeWidth {
			current.makeWritable(&target.children[left]).appendSlots(target.children[left+1])
			target.removeSlots(left+1, left+2)
			return
		}
	}
}
