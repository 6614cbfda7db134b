package fusefs

import (
	"context"
	"hash/maphash"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

const minReturnPollInterval, maxReturnPollInterval = 100 * time.Microsecond, 20 * time.Millisecond

// maxPieceRunTime is far more CPU time than a writer needs to fault in the buffer of one piece.
const maxPieceRunTime = 50 * time.Millisecond

var callSeed = maphash.MakeSeed()

// splitWrite identifies a call that the kernel sends in several pieces. A fatal signal, or the unmapping of its buffer, ends such a call
// without a request, and the thread's next one can have equal arguments.
type splitWrite struct {
	call procinfo.Call
	// earlierWriteCount is the thread's number of completed writes, if hasCount. It changes when the call returns.
	earlierWriteCount uint64
	hasCount          bool
}

// identifySplitWrite requires that thread waits for the reply to one of its pieces. call is the zero value for a worker of io_uring.
func (s *Server) identifySplitWrite(ctx context.Context, thread uint32, call procinfo.Call) splitWrite {
	call.Thread = thread
	write := splitWrite{call: call}
	if call.Number != unix.SYS_IO_SUBMIT { // It does not change the count.
		write.earlierWriteCount, write.hasCount = s.proc.ReadWriteCount(ctx, call.Thread)
	}
	return write
}

// readSplitWriteID returns the vfs.AppendCall.ID of the call of thread, which waits for the reply to a piece. A handled
// signal must not make a later piece look like another call.
func (s *Server) readSplitWriteID(ctx context.Context, thread uint32) uint64 {
	ctx, stop := s.ignoreHandledSignals(ctx, thread)
	defer stop()
	call, _ := s.proc.ReadCall(ctx, thread)
	return s.identifySplitWrite(ctx, thread, call).computeID()
}

// computeID returns the vfs.AppendCall.ID.
func (w splitWrite) computeID() uint64 { return maphash.Comparable(callSeed, w) }

// isSplitWriteRunning is false if the state of the call is unknown. The reads of /proc wait for an execve(2), whose FLUSH can wait for a probe.
func (s *Server) isSplitWriteRunning(ctx context.Context, w splitWrite) bool {
	if w == (splitWrite{}) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, openerTimeout)
	defer cancel()
	result := make(chan bool, 1)
	go func() { result <- s.isBlockedInSplitWrite(ctx, w) }()
	select {
	case isBlocked := <-result:
		return isBlocked
	case <-ctx.Done():
		return false
	}
}

func (s *Server) isBlockedInSplitWrite(ctx context.Context, w splitWrite) bool {
	if s.identifySplitWrite(ctx, w.call.Thread, w.call) != w {
		return false
	}
	// A write of io_uring at the end of the call follows the change of the count.
	call, state := s.proc.PollCall(ctx, w.call.Thread, maxPieceRunTime)
	return state == procinfo.BlockedInCall && call == w.call
}

// splitWrites has the incomplete splitWrite of each node id. That call holds the kernel's lock of the file until it returns.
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

func (w *splitWrites) get(node uint64) splitWrite {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.byNode.get(node)
}

// remove precedes the reply to the last piece.
func (w *splitWrites) remove(node uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.byNode.remove(node)
}

// waitForSplitWrite waits while the incomplete splitWrite of node is known to run. Its result does not prove that the call has returned.
func (s *Server) waitForSplitWrite(ctx context.Context, node uint64) error {
	for interval := minReturnPollInterval; s.isSplitWriteRunning(ctx, s.splitWrites.get(node)); interval = min(2*interval, maxReturnPollInterval) {
		if err := wait.Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// ignoreHandledSignals returns a context that follows the interrupt of ctx only once a signal is known to end thread.
func (s *Server) ignoreHandledSignals(ctx context.Context, thread uint32) (_ context.Context, stop func()) {
	pollContext, stop := context.WithCancel(context.Background())
	killed := make(chan struct{})
	go func() {
		select {
		case <-pollContext.Done():
			return
		case <-ctx.Done():
		}
		for !s.proc.IsKilled(thread) && !s.proc.IsFatalSignalNext(thread) {
			if wait.Sleep(pollContext, killPollInterval) != nil {
				return
			}
		}
		close(killed)
	}()
	return interruption(killed), stop
}
