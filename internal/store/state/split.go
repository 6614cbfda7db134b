package state

import "slices"

func isLeftmostPath(path []int) bool {
	return !slices.ContainsFunc(path, func(slot int) bool { return slot != 0 })
}

// getHeight returns the number of inner nodes above a leaf.
func (current *node) getHeight() (height int) {
	for ; !current.isLeaf(); current = current.children[0] {
		height++
	}
	return height
}

// detachFromFloor removes the floor of key and all later records, and returns their root. It returns nil
// if the floor is the first record. recordBytes does not change. The cost is one path of nodes.
func (current *tree) detachFromFloor(key string) *node {
	if current.seekFloor(key); isLeftmostPath(current.path) {
		return nil
	}
	return current.detachBelow(&current.root, current.path)
}

func (current *tree) detachBelow(link **node, path []int) *node {
	target, index := current.makeWritable(link), path[0]
	if !isLeftmostPath(path[1:]) {
		detached := current.detachBelow(&target.children[index], path[1:])
		target.updateGapBit(index)
		index++
		target.insertSlot(index, detached.records[0], detached)
	}
	return current.splitNode(target, index)
}

// appendTree is the inverse of detachFromFloor. All keys under right must follow those of the tree.
func (current *tree) appendTree(right *node) {
	for current.root.getHeight() < right.getHeight() {
		current.root = current.newParent(current.root)
	}
	for right.getHeight() < current.root.getHeight() {
		right = current.newParent(right)
	}
	if sibling := current.appendBelow(&current.root, right); sibling != nil {
		current.root = current.newParent(current.root, sibling)
	}
}

// appendBelow merges the adjacent edges of two subtrees of one height. It returns what remains of right, or nil.
func (current *tree) appendBelow(link **node, right *node) *node {
	left := current.makeWritable(link)
	if current.makeWritable(&right); !left.isLeaf() {
		if child := current.appendBelow(&left.children[left.width-1], right.children[0]); child != nil {
			right.children[0], right.records[0] = child, child.records[0]
			right.updateGapBit(0)
		} else {
			right.removeSlots(0, 1)
		}
		left.updateGapBit(left.width - 1)
	}
	if left.width+right.width >= maxNodeWidth {
		return right
	}
	left.appendSlots(right)
	current.recycler.releaseNode(right, right.isLeaf())
	return nil
}
