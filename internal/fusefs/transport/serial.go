package transport

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// pollWindow exceeds the time in which a caller wakes up and makes its next request. The loop polls for that
	// long at minPollScore, and proportionally longer above it.
	pollWindow = 250 * time.Microsecond
	// maxAnswerTime exceeds a disk write and a commit, whose completions the loop also polls for.
	maxAnswerTime = 3 * time.Millisecond
	// maxIdleYield exceeds the time of a sched_yield(2) that finds no other thread to run.
	maxIdleYield = 50 * time.Microsecond
	// Polling ends when it is in vain for more than one request in missPenalty.
	missPenalty  = 8
	minPollScore = 16
	maxPollScore = 64
	// timePerByte allows a caller to produce or consume the data of a request.
	timePerByte = time.Nanosecond
)

// serialDetector tells when one thread makes request after request, as in a scan, an extraction or a
// stream of small calls. Waking the event loop or that thread then takes longer than most of those requests, so the
// loop polls, and relay writes the replies. A wrong guess costs time.
type serialDetector struct {
	// These are guarded by Device.reading.
	load        cpuLoad
	thread      uint32
	pollScore   int
	requestedAt time.Duration

	// isSerial means that pollScore has reached minPollScore.
	isSerial atomic.Bool
	// lastEventAt is the monotonic time of the latest request or reply.
	lastEventAt atomic.Int64
	// awaitedRequest is the id of the request in which a polled thread is blocked, or 0.
	awaitedRequest atomic.Uint64
	ignoredThread  atomic.Uint32
	relay          replyRelay
}

// noteRequest takes a time from before the read of the device, which for a large WRITE takes longer than pollWindow.
func (d *serialDetector) noteRequest(r Request, readStart time.Duration) {
	thread := r.GetHeader().Pid
	if thread == 0 || thread == d.ignoredThread.Load() { // A RELEASE or FORGET has no thread, and nobody waits for it.
		return
	}
	gap, byteCount := readStart-time.Duration(d.lastEventAt.Swap(int64(readStart))), r.getTransferBytes()
	if thread == d.thread && gap < pollWindow+time.Duration(byteCount)*timePerByte {
		d.addPollScore(1)
	} else {
		d.addPollScore(-missPenalty)
	}
	if thread != d.thread {
		d.thread = thread
		d.relay.suspend() // The previous thread may still wait for its reply.
	}
	switch {
	case d.pollScore < minPollScore:
	case d.load.isOverloaded(readStart): // Without an idle CPU there is no wake-up to save, and polling takes the time of other threads.
		d.addPollScore(-maxPollScore)
	default:
		d.requestedAt = readStart
		if d.awaitedRequest.Store(r.GetHeader().Unique); r.MayOverlapNextRequest() {
			d.relay.suspend()
		} else {
			d.relay.pinToCallerCPU(thread, readStart)
		}
	}
}

// noteReply follows the reply to the request with the id unique.
func (d *serialDetector) noteReply(unique uint64) {
	if d.lastEventAt.Store(int64(wait.GetMonotonicTime())); d.awaitedRequest.Load() == unique {
		d.awaitedRequest.CompareAndSwap(unique, 0)
	}
}

// tryRelay reports whether the relay has taken the reply to the request with the id unique.
func (d *serialDetector) tryRelay(unique uint64, parts ...unix.Iovec) bool {
	return d.awaitedRequest.Load() == unique && d.relay.tryWrite(parts...)
}

func (d *serialDetector) addPollScore(delta int) {
	d.pollScore = min(max(d.pollScore+delta, 0), maxPollScore)
	if isSerial := d.pollScore >= minPollScore; isSerial != d.isSerial.Load() {
		d.isSerial.Store(isSerial)
		d.relay.suspend()
	}
}

// yield lets other processes run, and reports true if the device is to be read again without a wait.
// Polling costs at most one otherwise idle core, and the idle time of the calling thread's.
func (d *serialDetector) yield() bool {
	if d.pollScore < minPollScore {
		return false
	}
	now := wait.GetMonotonicTime()
	isAnswering := d.awaitedRequest.Load() != 0 && now-d.requestedAt < maxAnswerTime
	idleTime := now - time.Duration(d.lastEventAt.Load())
	if !isAnswering && idleTime >= pollWindow*time.Duration(d.pollScore)/minPollScore {
		d.relay.suspend()
		return false
	} else if !isAnswering && idleTime >= 2*offerTimeout {
		d.relay.checkLocation(d.thread, now)
	}
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	if wait.GetMonotonicTime()-now > maxIdleYield {
		d.addPollScore(-missPenalty)
	}
	return true
}
