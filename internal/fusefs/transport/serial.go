package transport

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// pollWindow exceeds the time in which a caller wakes up and makes its next request.
	pollWindow = 250 * time.Microsecond
	// maxCopyTime exceeds the time in which another thread answers a large transfer from memory.
	maxCopyTime = time.Millisecond
	// maxIdleYield exceeds the time of a sched_yield(2) that finds no other thread to run.
	maxIdleYield = 50 * time.Microsecond
	// Polling ends when it is in vain for more than one request in missPenalty.
	missPenalty  = 8
	minPollScore = 16
	maxPollScore = 64
)

// serialDetector tells when one thread makes request after request, as in a scan, an extraction or a
// stream of small calls. Waking the event loop then takes longer than most of those requests, so it polls.
// A wrong guess costs time.
type serialDetector struct {
	load      cpuLoad
	thread    uint32
	pollScore int
	// lastEventAt is the monotonic time of the latest request or reply. Only this field is used outside the event loop.
	lastEventAt atomic.Int64
}

// noteRequest takes a time from before the read of the device, which for a large WRITE takes longer than pollWindow.
func (d *serialDetector) noteRequest(thread uint32, readStart time.Duration) {
	if thread == 0 { // A RELEASE or FORGET has no thread, and nobody waits for it.
		return
	}
	if gap := readStart - time.Duration(d.lastEventAt.Swap(int64(readStart))); thread == d.thread && gap < pollWindow {
		d.addPollScore(1)
	} else {
		d.addPollScore(-missPenalty)
	}
	// Without an idle CPU there is no wake-up to save, and polling takes the time of other threads.
	if d.thread = thread; d.pollScore >= minPollScore && d.load.isOverloaded(readStart) {
		d.pollScore = 0
	}
}

// noteLargeTransfer keeps the loop polling until the reply to the latest request.
func (d *serialDetector) noteLargeTransfer() { d.lastEventAt.Add(int64(maxCopyTime)) }

func (d *serialDetector) noteReply() { d.lastEventAt.Store(int64(wait.GetMonotonicTime())) }

func (d *serialDetector) addPollScore(delta int) {
	d.pollScore = min(max(d.pollScore+delta, 0), maxPollScore)
}

// yield lets other processes run, and reports true if the device is to be read again without a wait.
// Polling costs at most one otherwise idle core, while the calling thread runs.
func (d *serialDetector) yield() bool {
	if d.pollScore < minPollScore {
		return false
	}
	now := wait.GetMonotonicTime()
	if now-time.Duration(d.lastEventAt.Load()) >= pollWindow {
		return false
	}
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	if wait.GetMonotonicTime()-now > maxIdleYield {
		d.addPollScore(-missPenalty)
	}
	return true
}
