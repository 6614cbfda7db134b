package state

import "unsafe"

// maxFreeNodes bounds each free list, and the retired nodes that are remembered.
const maxFreeNodes = 4096

// recycler reuses the nodes that copy-on-write has replaced. They are most of the leader's
// allocations, and fresh memory is cold.
//
// A node of generation g is reachable only from snapshots taken in generation g or later, and before
// it was retired. Nodes wait one view in cooling, so that the readers of that view can finish.
type recycler struct {
	retired, cooling      []*node
	freeLeaves, freeInner []*node
}

func (current *recycler) selectFreeList(like *node) *[]*node {
	if like.isLeaf() {
		return &current.freeLeaves
	}
	return &current.freeInner
}

// copyNode returns a copy of original and retires original.
func (current *recycler) copyNode(original *node) (clone *node) {
	if len(current.retired) < maxFreeNodes {
		current.retired = append(current.retired, original)
	}
	if free := current.selectFreeList(original); len(*free) > 0 {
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
		if free := current.selectFreeList(candidate); candidate.generation >= firstFreeGeneration && len(*free) < maxFreeNodes {
			*free = append(*free, candidate)
		}
	}
	clear(current.cooling)
	current.cooling, current.retired = current.retired, current.cooling[:0]
}
