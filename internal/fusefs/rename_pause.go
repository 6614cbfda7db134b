package fusefs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel has one lock for all renames between directories of a mount. Renames queue for it, but the move of a dentry only tries
// it, and so never succeeds while that queue has a member. So while a move keeps failing, each such rename completes, and its caller
// is then stopped until the move has ended. That empties the queue in one pass, and starves neither side.

const (
	// minPausingDrainTime is the drain time of a move's third attempt.
	minPausingDrainTime = 3 * dcache.PollInterval
	// idleRenameLockTime ends a pause. Without a rename for that long, the move waits for something else.
	idleRenameLockTime = time.Second
	// maxRenamePause is below healthyInterruptDelay, after which a pending signal would fail the stopped call.
	maxRenamePause = 15 * time.Second
)

// renamePause has the moves that wait for the kernel's rename lock. Its mutex is a leaf.
type renamePause struct {
	hasMoves atomic.Bool
	mutex    sync.Mutex
	// moves has a channel for each, which its end closes.
	moves []chan struct{}
	// runningCount counts the RENAME requests between directories. lastEndTime is monotonic, and is kept only while hasMoves.
	runningCount atomic.Int32
	lastEndTime  atomic.Int64
}

// pausingMove is one move with all its attempts.
type pausingMove struct {
	pause    *renamePause
	finished chan struct{}
}

// noteAttempt precedes each attempt of the move.
func (m *pausingMove) noteAttempt(drainTime time.Duration) {
	if drainTime < minPausingDrainTime || m.finished != nil {
		return
	}
	m.finished = make(chan struct{})
	m.pause.mutex.Lock()
	defer m.pause.mutex.Unlock()
	m.pause.moves = append(m.pause.moves, m.finished)
	m.pause.hasMoves.Store(true)
}

func (m *pausingMove) finish() {
	if m.finished == nil {
		return
	}
	m.pause.mutex.Lock()
	defer m.pause.mutex.Unlock()
	m.pause.moves = slices.DeleteFunc(m.pause.moves, func(other chan struct{}) bool { return other == m.finished })
	m.pause.hasMoves.Store(len(m.pause.moves) > 0)
	close(m.finished)
	m.finished = nil
}

func (p *renamePause) startRename() { p.runningCount.Add(1) }

func (p *renamePause) finishRename() {
	if p.hasMoves.Load() {
		p.lastEndTime.Store(int64(wait.GetMonotonicTime()))
	}
	p.runningCount.Add(-1)
}

// waitForMoves returns once the present moves have ended, the pause cannot help them, isHealthy reports false, or at the monotonic time deadline.
func (p *renamePause) waitForMoves(deadline time.Duration, isHealthy func() bool) {
	p.mutex.Lock()
	moves, start := slices.Clone(p.moves), wait.GetMonotonicTime()
	p.mutex.Unlock()
	for len(moves) > 0 {
		select {
		case <-moves[0]:
			moves = moves[1:]
		case <-time.After(signalPollInterval):
			now, lastEnd := wait.GetMonotonicTime(), max(start, time.Duration(p.lastEndTime.Load()))
			if (p.runningCount.Load() == 0 && now-lastEnd > idleRenameLockTime) || now > deadline || !isHealthy() {
				return
			}
		}
	}
}

// waitForStarvedMoves runs while the caller of a successful rename between directories is stopped, which it has been since the monotonic time stopTime.
func (o *operations) waitForStarvedMoves(stopTime time.Duration) {
	o.renamePause.waitForMoves(stopTime+maxRenamePause, func() bool { return o.fs.CheckHealth() == nil })
}

// pauseRenamer precedes the successful reply to a RENAME between directories. A caller that cannot be stopped continues.
func (o *operations) pauseRenamer(ctx context.Context, header *fuse.InHeader) {
	if o.renamePause.hasMoves.Load() {
		o.newCallControl(ctx, header).tryReturnAfterTask(func() error {
			o.waitForStarvedMoves(wait.GetMonotonicTime())
			return nil
		})
	}
}
