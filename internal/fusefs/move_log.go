package fusefs

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
)

// maxLoggedMoves bounds moveLog.finished.
const maxLoggedMoves = 256

// loggedMove is the move of a directory's dentry away from the node id oldParent.
type loggedMove struct{ oldParent, directory uint64 }

// moveLog finds the lookups that can be the revalidation of a dentry that has moved since the kernel found it. The name does not
// show that: before Linux 6.14 a queued request points to the dentry's own name, which the move overwrites. But the kernel finds
// the dentry after its permission check of the parent, so the move must have ended after the thread's last GETATTR.
//
// Its mutex is a leaf.
type moveLog struct {
	hasMoves atomic.Bool
	mutex    sync.Mutex
	running  []loggedMove
	// finished has the last moves, and finishedCount counts all.
	finished      []loggedMove
	finishedCount int
	// countsByThread has the finishedCount at the last call of noteNoDentry for each thread.
	countsByThread recentMap[uint32, int]
}

// startMove precedes the reply with which the kernel moves a dentry. finish must follow the end of that lookup.
func (l *moveLog) startMove(oldParent, directory uint64) (finish func()) {
	move := loggedMove{oldParent &^ nodeid.MovedBit, directory}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasMoves.Store(true)
	l.running = append(l.running, move)
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		index := slices.Index(l.running, move)
		l.running = slices.Delete(l.running, index, index+1)
		l.finished = append(l.finished[max(0, len(l.finished)+1-maxLoggedMoves):], move)
		l.finishedCount++
	}
}

// isMoving reports whether the kernel may have moved a dentry of directory without the finish of that move.
func (l *moveLog) isMoving(directory uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.running, func(move loggedMove) bool { return move.directory == directory })
}

// noteNoDentry precedes a reply after which thread has to find a dentry again before it can revalidate one.
func (l *moveLog) noteNoDentry(thread uint32) {
	if !l.hasMoves.Load() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.countsByThread.set(thread, l.finishedCount)
}

// findOverlap reports whether a LOOKUP of thread in the node id parent can revalidate a moved dentry. directories has those
// of the moves that are still logged.
func (l *moveLog) findOverlap(thread uint32, parent uint64) (directories []uint64, overlaps bool) {
	if !l.hasMoves.Load() {
		return nil, false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first := len(l.finished) - (l.finishedCount - l.countsByThread.get(thread))
	for _, move := range slices.Concat(l.finished[max(0, first):], l.running) {
		if move.oldParent == parent&^nodeid.MovedBit {
			directories = append(directories, move.directory)
		}
	}
	return directories, first < 0 || len(directories) > 0
}
