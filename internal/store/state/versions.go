package state

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/leasefs/leasefs/internal/prefetch"
)

// maxFreeLeaves bounds the leaves that wait for reuse.
const maxFreeLeaves = 2048

func loadLink(link **node) *node {
	return (*node)(atomic.LoadPointer((*unsafe.Pointer)(unsafe.Pointer(link))))
}

func storeLink(link **node, target *node) {
	atomic.StorePointer((*unsafe.Pointer)(unsafe.Pointer(link)), unsafe.Pointer(target))
}

// replacement records that *link was changed from original to clone in generation.
type replacement struct {
	link            **node
	original, clone *node
	generation      uint64
	isLeaf          bool
}

// makeWritable replaces *link with a copy if a snapshot may share it. The parent is not copied, so the upper levels
// stay in the caches of all cores.
func (current *tree) makeWritable(link **node) *node {
	original := *link
	if original.generation == current.generation {
		return original
	}
	clone := current.copyNode(original)
	clone.older = original
	current.replacements = append(current.replacements, replacement{link, original, clone, current.generation, original.isLeaf()})
	storeLink(link, clone)
	return clone
}

// copyNode returns a writable copy of original without older versions.
func (current *tree) copyNode(original *node) (clone *node) {
	if last := len(current.freeLeaves) - 1; last >= 0 && original.isLeaf() {
		clone, current.freeLeaves[last], current.freeLeaves = current.freeLeaves[last], nil, current.freeLeaves[:last]
	} else if clone = newNode(original.isLeaf(), 0); !original.isLeaf() {
		*clone.innerSlots = *original.innerSlots
	}
	clone.generation, clone.older, clone.nodeKeys = current.generation, nil, original.nodeKeys
	return clone
}

// prefetchFreeLeaves loads the leaves that the next count copies will use.
func (current *tree) prefetchFreeLeaves(count int) {
	for _, free := range current.freeLeaves[max(len(current.freeLeaves)-count, 0):] {
		prefetch.ForWrite(free)
	}
}

// releaseVersions drops the nodes that were replaced up to lastGeneration, unless the snapshots in held, which are
// older and in ascending order, need them.
func (current *tree) releaseVersions(lastGeneration uint64, held []*view) {
	count := 0
	for ; count < len(current.replacements) && current.replacements[count].generation <= lastGeneration; count++ {
		prefetch.ForWrite(&current.replacements[count].clone.older)
	}
	for _, replaced := range current.replacements[:count] {
		if len(held) == 0 || held[0].root.generation >= replaced.generation {
			if storeLink(&replaced.clone.older, nil); replaced.isLeaf && len(current.freeLeaves) < maxFreeLeaves {
				current.freeLeaves = append(current.freeLeaves, replaced.original)
			}
		} else if replaced.original.generation > held[len(held)-1].root.generation {
			storeLink(&replaced.clone.older, loadLink(&replaced.original.older)) // A reader may still pass through original.
		}
	}
	if count > 0 {
		current.replacements = slices.Delete(current.replacements, 0, count)
	}
}

// revertTo undoes the writes since target was taken. No later snapshot may be in use, and releaseVersions must not
// have passed target.
func (current *tree) revertTo(target snapshot) {
	for last := len(current.replacements) - 1; last >= 0 && current.replacements[last].generation > target.generation; last-- {
		storeLink(current.replacements[last].link, current.replacements[last].original)
		current.replacements = slices.Delete(current.replacements, last, last+1)
	}
	current.root.node = target.node
}
