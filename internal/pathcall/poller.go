package pathcall

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// pollWindow exceeds the time in which a walk opens and lists its next directory through the mount.
	pollWindow = time.Millisecond
	// loadsPerYield takes about 2 µs, in which a walk makes its next call.
	loadsPerYield = 2048
)

// Pacer is the policy by which the node polls the FUSE device: for one thread that makes call after call, while a CPU is idle.
type Pacer interface {
	// NoteCall counts a call without a FUSE request as part of the present series.
	NoteCall()
	// IsPolling reports whether the series continues.
	IsPolling() bool
}

// offerPolling requires the mutex of c. It has no effect while another channel is polled.
func (s *Server) offerPolling(c *channel) {
	if s.pacer.IsPolling() && s.polled.CompareAndSwap(nil, c) {
		c.memory.state.Store(statePolling)
		s.pollerWakeups <- struct{}{}
	}
}

func (s *Server) runPoller() {
	for {
		select {
		case <-s.pollerWakeups:
		case <-s.lifetime.Done():
			return
		}
		for c := s.polled.Load(); s.pollOnce(c); {
			if eventloop.HasOneProcessor() { // With several, this would wake a thread.
				runtime.Gosched()
			}
		}
	}
}

// pollOnce reports whether polling continues. A thread that misses its end submits its call after a timeout.
func (s *Server) pollOnce(c *channel) (continues bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isOpen() {
		if continues = !c.hasWaitingRequest.Load() && s.answerOrWait(c); !continues {
			c.memory.state.Store(stateWaiting)
		}
	}
	if !continues {
		s.polled.Store(nil)
	}
	return continues
}

func (s *Server) answerOrWait(c *channel) (continues bool) {
	startTime := wait.GetMonotonicTime()
	if startTime-time.Duration(c.usedAt.Load()) >= pollWindow || !s.pacer.IsPolling() {
		return false
	}
	for range loadsPerYield {
		if c.hasCall() {
			s.pacer.NoteCall()
			return c.answerCall(false)
		}
	}
	if !eventloop.HasOneProcessor() { // Otherwise the event loop does both.
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		eventloop.AddSpinTime(wait.GetMonotonicTime() - startTime)
	}
	return true
}
