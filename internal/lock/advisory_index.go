package lock

import (
	"cmp"
	"slices"
)

// lockIndex finds a conflict among n locks in O(log n) steps, plus one for each conflicting lock that the caller rejects or
// that the owner of the request holds. It has one intervalTree for each result of getTreeIndex.
type lockIndex [4]intervalTree

// intervalTree is sorted by Start. The middle element of a slice is the root of the subtree of that slice.
type intervalTree []indexedLock

type indexedLock struct {
	HeldLock
	// position is the index in the argument of newLockIndex, and maxEnd the highest End in the subtree.
	position int
	maxEnd   uint64
}

func getTreeIndex(isFlock, isExclusive bool) (index int) {
	if isFlock {
		index = 2
	}
	if isExclusive {
		index++
	}
	return index
}

func newLockIndex(locks []HeldLock) (index lockIndex) {
	for position, lock := range locks {
		tree := &index[getTreeIndex(lock.IsFlock, lock.IsExclusive)]
		*tree = append(*tree, indexedLock{HeldLock: lock, position: position})
	}
	for _, tree := range index {
		slices.SortFunc(tree, func(x, y indexedLock) int { return cmp.Or(cmp.Compare(x.Start, y.Start), x.position-y.position) })
		tree.computeMaxEnds()
	}
	return index
}

func (t intervalTree) computeMaxEnds() uint64 {
	if len(t) == 0 {
		return 0
	}
	middle := len(t) / 2
	t[middle].maxEnd = max(t[middle].End, t[:middle].computeMaxEnds(), t[middle+1:].computeMaxEnds())
	return t[middle].maxEnd
}

// findConflict returns a lock that conflicts with request, or nil. isAccepted, unless it is nil, selects the candidates.
func (i *lockIndex) findConflict(request HeldLock, isAccepted func(*indexedLock) bool) *indexedLock {
	conflict := i[getTreeIndex(request.IsFlock, true)].findConflict(request, isAccepted)
	if conflict == nil && request.IsExclusive {
		return i[getTreeIndex(request.IsFlock, false)].findConflict(request, isAccepted)
	}
	return conflict
}

func (t intervalTree) findConflict(request HeldLock, isAccepted func(*indexedLock) bool) *indexedLock {
	middle := len(t) / 2
	if len(t) == 0 || t[middle].maxEnd < request.Start || t[0].Start > request.End {
		return nil
	} else if conflict := t[:middle].findConflict(request, isAccepted); conflict != nil {
		return conflict
	} else if root := &t[middle]; request.conflictsWith(root.HeldLock) && (isAccepted == nil || isAccepted(root)) {
		return root
	}
	return t[middle+1:].findConflict(request, isAccepted)
}
