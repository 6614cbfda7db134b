package fusefs

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minSerialRequests is more than the requests that open, read and close a file.
	minSerialRequests = 32
	// maxSerialGap exceeds the time of a request that writes to the disk and commits.
	maxSerialGap = 10 * time.Millisecond

	// pollWindow exceeds the time in which a caller wakes up and makes its next request.
	pollWindow = 250 * time.Microsecond
	// maxIdleYield exceeds the time of a sched_yield(2) that finds no other thread to run.
	maxIdleYield = 50 * time.Microsecond
	// Polling ends when it is in vain for more than one request in missPenalty.
	missPenalty  = 8
	minPollScore = 16
	maxPollScore = 64
)

// serialDetector tells when one thread makes request after request, as in a scan, an extraction or a
// stream of small calls. Waking a worker, or the reader of the device, then takes longer than most of
// those requests. It only selects where a request runs, so a wrong guess costs time.
type serialDetector struct {
	// hasOneProcessor means that no other goroutine runs while the reader polls.
	hasOneProcessor bool
	load            cpuLoad

	thread      uint32
	serialCount int
	pollScore   int
	// lastEventAt is the time of the latest request or noteReply.
	lastEventAt time.Time
}

// noteRequest reports whether the request continues a series. readStart precedes the read of the device,
// which for a large WRITE takes longer than pollWindow.
func (d *serialDetector) noteRequest(thread uint32, readStart time.Time) bool {
	if thread == 0 { // A RELEASE or FORGET has no thread, and nobody waits for it.
		return false
	}
	gap := readStart.Sub(d.lastEventAt)
	if d.lastEventAt = time.Now(); thread != d.thread || gap > maxSerialGap {
		d.serialCount = 0
	}
	if thread == d.thread && gap < pollWindow {
		d.addPollScore(1)
	} else {
		d.addPollScore(-missPenalty)
	}
	d.thread, d.serialCount = thread, min(d.serialCount+1, minSerialRequests)
	// Without an idle CPU there is no wake-up to save, and polling takes the time of other threads.
	if (d.serialCount == minSerialRequests || d.pollScore >= minPollScore) && d.load.isOverloaded(readStart) {
		d.serialCount, d.pollScore = 0, 0
	}
	return d.serialCount == minSerialRequests
}

func (d *serialDetector) noteReply() { d.lastEventAt = time.Now() }

func (d *serialDetector) addPollScore(delta int) {
	d.pollScore = min(max(d.pollScore+delta, 0), maxPollScore)
}

// yield lets other processes run, and reports true if the device is to be read again without a wait.
// Polling costs at most one otherwise idle core, while the calling thread runs.
func (d *serialDetector) yield() bool {
	if d.pollScore < minPollScore {
		return false
	}
	polledFor := time.Since(d.lastEventAt)
	if polledFor >= pollWindow {
		return false
	}
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	if time.Since(d.lastEventAt)-polledFor > maxIdleYield {
		d.addPollScore(-missPenalty)
	}
	if d.hasOneProcessor {
		runtime.Gosched() // With an idle processor, this would wake a thread each time.
	}
	return true
}
