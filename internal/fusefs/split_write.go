package fusefs

import (
	"context"
	"hash/maphash"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

const minReturnPollInterval, maxReturnPollInterval = 100 * time.Microsecond, 20 * time.Millisecond

// maxPieceRunTime is far more CPU time than a writer needs to fault in the buffer of one piece.
const maxPieceRunTime = 50 * time.Millisecond

var callSeed = maphash.MakeSeed()

// splitWrite identifies a call that the kernel sends in several pieces. EFAULT or a fatal signal ends such a call without
// a request, and the thread's next one can have equal arguments.
type splitWrite struct {
	call procinfo.Call
	// earlierWriteCount is the thread's number of completed writes, if hasCount. It changes when the call returns.
	earlierWriteCount uint64
	hasCount          bool
}

// identifySplitWrite requires that the thread of call waits for the reply to one of its pieces.
func identifySplitWrite(call procinfo.Call) splitWrite {
	write := splitWrite{call: call}
	if isPlainWrite(call) {
		write.earlierWriteCount, write.hasCount = procinfo.Host.ReadWriteCount(call.Thread)
	}
	return write
}

// identifyLaterPiece is identifySplitWrite for a piece at the offset where the latest splitWrite of f would continue.
// A read of /proc can fail at any time, as with EMFILE, so only values that are known and differ show another call.
func (f *openFile) identifyLaterPiece(call procinfo.Call, isCallKnown bool) splitWrite {
	latest := f.latestSplitWrite.Load()
	if latest == nil {
		return identifySplitWrite(call)
	} else if !isCallKnown && call.Thread == latest.call.Thread && isPlainWrite(latest.call) {
		call = latest.call
	}
	write := identifySplitWrite(call)
	if call == latest.call && (!write.hasCount || !latest.hasCount) {
		return *latest
	}
	return write
}

// computeID returns the vfs.AppendCall.ID.
func (w splitWrite) computeID() uint64 { return maphash.Comparable(callSeed, w) }

// isRunning is false if the state of the call is unknown. The reads of /proc wait for an execve(2), whose FLUSH can wait for a probe.
func (w splitWrite) isRunning(ctx context.Context) bool {
	if !w.hasCount {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, openerTimeout)
	defer cancel()
	result := make(chan bool, 1)
	go func() { result <- w.isBlockedInCall(ctx) }()
	select {
	case isBlocked := <-result:
		return isBlocked
	case <-ctx.Done():
		return false
	}
}

func (w splitWrite) isBlockedInCall(ctx context.Context) bool {
	if identifySplitWrite(w.call) != w {
		return false
	}
	// A write of io_uring at the end of the call follows the change of the count.
	call, state := procinfo.Host.PollCall(ctx, w.call.Thread, maxPieceRunTime)
	return state == procinfo.BlockedInCall && call == w.call
}

// splitWrites has the latest splitWrite of each node id. That call holds the kernel's lock of the file until it returns.
type splitWrites struct {
	// mutex is a leaf.
	mutex  sync.Mutex
	byNode recentMap[uint64, splitWrite]
}

func (w *splitWrites) add(node uint64, write splitWrite) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.byNode.set(node, write)
}

// waitForReturn waits while the latest splitWrite of node is known to run. Its result does not prove that the call has returned.
func (w *splitWrites) waitForReturn(ctx context.Context, node uint64) error {
	w.mutex.Lock()
	write := w.byNode.get(node)
	w.mutex.Unlock()
	for interval := minReturnPollInterval; write.isRunning(ctx); interval = min(2*interval, maxReturnPollInterval) {
		if err := wait.Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// ignoreHandledSignals returns a context that follows the interrupt of ctx only once a signal is known to end thread.
func ignoreHandledSignals(ctx context.Context, thread uint32) (_ context.Context, stop func()) {
	pollContext, stop := context.WithCancel(context.Background())
	killed := make(chan struct{})
	go func() {
		select {
		case <-pollContext.Done():
			return
		case <-ctx.Done():
		}
		for !procinfo.Host.IsKilled(thread) && !procinfo.Host.IsFatalSignalNext(thread) {
			if wait.Sleep(pollContext, killPollInterval) != nil {
				return
			}
		}
		close(killed)
	}()
	return interruption(killed), stop
}
