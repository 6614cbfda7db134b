package state

import "unsafe"

// maxFreeNodes bounds each free list, and the retired nodes that are remembered.
const maxFreeNodes = 4096

// recyclerLifetime is the number of generations after which the recyclers are emptied. A node that waits in one keeps
// an old version of its subtree alive, which the garbage collector has to mark.
const recyclerLifetime = 256

// recycler reuses the nodes that copy-on-write has replaced. They are most of the leader's
// allocations, and fresh memory is cold.
//
// A node of generation g is reachable only from snapshots taken in generation g or later, and before
// it was retired. Nodes wait one view in cooling, so that the readers of that view can finish.
type recycler struct {
	retired, cooling      []retiredNode
	freeLeaves, freeInner []*node
}

// retiredNode repeats two fields of its node, which has left the processor's cache when they are needed.
type retiredNode struct {
	node       *node
	generation uint64
	isLeaf     bool
}

func (current *recycler) selectFreeList(isLeaf bool) *[]*node {
	if isLeaf {
		return &current.freeLeaves
	}
	return &current.freeInner
}

// retireNode remembers a node that has left the tree, but that snapshots may still use.
func (current *recycler) retireNode(replaced *node) {
	if len(current.retired) < maxFreeNodes {
		current.retired = append(current.retired, retiredNode{replaced, replaced.generation, replaced.isLeaf()})
	}
}

// releaseNode allows the reuse of a node that nothing uses.
func (current *recycler) releaseNode(unused *node, isLeaf bool) {
	if free := current.selectFreeList(isLeaf); len(*free) < maxFreeNodes {
		*free = append(*free, unused)
	}
}

func (current *recycler) copyNode(original *node) (clone *node) {
	if free := current.selectFreeList(original.isLeaf()); len(*free) > 0 {
		clone, *free = (*free)[len(*free)-1], (*free)[:len(*free)-1]
		if len(*free) > 0 {
			prefetchLines(unsafe.Pointer((*free)[len(*free)-1]), leafLines)
		}
	} else {
		clone = newNode(original.isLeaf(), 0)
	}
	slots := clone.innerSlots
	if *clone = *original; slots != nil {
		*slots, clone.innerSlots = *original.innerSlots, slots
	}
	return clone
}

// advanceView must be called before each snapshot for a view. Apart from the snapshot that followed
// the previous call, none taken in firstFreeGeneration or later may still be in use.
func (current *recycler) advanceView(firstFreeGeneration uint64) {
	for _, candidate := range current.cooling {
		if candidate.generation >= firstFreeGeneration {
			current.releaseNode(candidate.node, candidate.isLeaf)
		}
	}
	clear(current.cooling)
	current.cooling, current.retired = current.retired, current.cooling[:0]
}
