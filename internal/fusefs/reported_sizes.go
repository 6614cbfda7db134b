package fusefs

import (
	"maps"
	"sync"
	"sync/atomic"
)

// minPrunedSizeCount is the number of entries below which reportedSizes keeps those of processes that have exited.
const minPrunedSizeCount = 1024

// reportedSizes has the lowest size with an unreadable byte that each process has got from the stat of a path, until its next open
// of that file. Its mutex is a leaf.
type reportedSizes struct {
	hasEntries atomic.Bool
	mutex      sync.Mutex
	// sizes is keyed by inode, and then by process.
	sizes map[uint64]map[uint32]uint64
	// addedCount counts the additions since the last pruning, which has left keptCount entries.
	addedCount, keptCount int
}

// add calls isRunning under the mutex.
func (r *reportedSizes) add(inode uint64, process uint32, size uint64, isRunning func(process uint32) bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.addedCount++; r.addedCount > max(r.keptCount, minPrunedSizeCount) {
		r.prune(isRunning)
	}
	if r.sizes == nil {
		r.sizes = map[uint64]map[uint32]uint64{}
	}
	if r.sizes[inode] == nil {
		r.sizes[inode] = map[uint32]uint64{}
	}
	if old := r.sizes[inode][process]; old == 0 || size < old {
		r.sizes[inode][process] = size
	}
	r.hasEntries.Store(true)
}

func (r *reportedSizes) prune(isRunning func(process uint32) bool) {
	r.addedCount, r.keptCount = 0, 0
	maps.DeleteFunc(r.sizes, func(_ uint64, byProcess map[uint32]uint64) bool {
		maps.DeleteFunc(byProcess, func(process uint32, _ uint64) bool { return !isRunning(process) })
		r.keptCount += len(byProcess)
		return len(byProcess) == 0
	})
}

// take removes and returns the size of inode for the result of getProcess, or 0. It calls that only if inode has an entry.
func (r *reportedSizes) take(inode uint64, getProcess func() uint32) (size uint64) {
	if !r.hasEntries.Load() {
		return 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if byProcess := r.sizes[inode]; byProcess != nil {
		process := getProcess()
		size = byProcess[process]
		if delete(byProcess, process); len(byProcess) == 0 {
			delete(r.sizes, inode)
		}
	}
	r.hasEntries.Store(len(r.sizes) > 0)
	return size
}

func (r *reportedSizes) exportSizes() map[uint64]map[uint32]uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sizes := map[uint64]map[uint32]uint64{}
	for inode, byProcess := range r.sizes {
		sizes[inode] = maps.Clone(byProcess)
	}
	return sizes
}

// importSizes precedes every other call.
func (r *reportedSizes) importSizes(sizes map[uint64]map[uint32]uint64) {
	r.sizes = sizes
	r.hasEntries.Store(len(sizes) > 0)
}
