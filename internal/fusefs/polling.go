package fusefs

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// pollWindow exceeds the time in which a request is answered from memory and its caller wakes up.
	pollWindow = 250 * time.Microsecond
	// requestsBeforePolling is more than the requests that open, read and close a file.
	requestsBeforePolling = 32
	maxSerialCount        = 2 * requestsBeforePolling
	// missPenalty makes polling end when more than one request in that many comes too late.
	missPenalty = 8
)

// devicePoller keeps the reader of the device awake while one thread makes request after request, as
// in a scan or a stream of small calls. Waking the reader would take as long as the rest of such a
// request. Any other load leaves it asleep, so polling costs at most one core while that thread runs.
type devicePoller struct {
	thread      uint32
	serialCount int
	lastReadAt  time.Time
}

func (p *devicePoller) noteRequest(thread uint32) {
	now := time.Now()
	switch {
	case thread == 0: // A RELEASE or FORGET has no thread.
	case thread == p.thread && now.Sub(p.lastReadAt) < pollWindow:
		p.serialCount = min(p.serialCount+1, maxSerialCount)
	default:
		p.thread, p.serialCount = thread, max(p.serialCount-missPenalty, 0)
	}
	p.lastReadAt = now
}

// yield lets other goroutines and processes run, and reports true if the device is to be read again without a wait.
func (p *devicePoller) yield() bool {
	if p.serialCount < requestsBeforePolling || time.Since(p.lastReadAt) >= pollWindow {
		return false
	}
	runtime.Gosched()
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	return true
}
