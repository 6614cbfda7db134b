package fusefs

import (
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// After a fence, vfs fails every call until the pending ones have drained and the holders of lost locks are killed. A request that the
// kernel has queued after the node has learned of the fence is not pending, so it is held until then, and then waits for the rejoin.

const (
	// queueDrainTimeout ends the wait for an empty queue. The requests that are read until then count as pending.
	queueDrainTimeout = 250 * time.Millisecond
	// holdStallTimeout ends a hold during which no search makes progress. The request then fails like a pending one.
	holdStallTimeout = 30 * time.Second
	// resentBit is FUSE_UNIQUE_RESEND. Without it, the ids of requests increase in the order of the queue.
	resentBit = 1 << 63
)

type laterCalls struct {
	// lastRequest is the highest id that Inspect has seen. Unless lastPendingRequest is 0, the requests above that are held.
	lastRequest, lastPendingRequest atomic.Uint64
}

// noteRequest is called by Inspect, whose calls do not overlap.
func (l *laterCalls) noteRequest(header *fuse.InHeader) {
	l.lastRequest.Store(max(l.lastRequest.Load(), header.Unique&^resentBit))
}

// HoldLaterCalls implements vfs.Kernel.
func (s *Server) HoldLaterCalls() (release func()) {
	if s.state == nil {
		return func() {}
	}
	s.device.WaitForEmptyQueue(queueDrainTimeout)
	s.laterCalls.lastPendingRequest.Store(s.laterCalls.lastRequest.Load())
	return func() { s.laterCalls.lastPendingRequest.Store(0) }
}

// waitIfHeld holds no request for which a pending call or the search for holders may wait. A search that has failed can be waiting for an execve.
func (s *Server) waitIfHeld(cancel <-chan struct{}, r transport.Request) {
	header, lastPending := r.GetHeader(), s.laterCalls.lastPendingRequest.Load()
	if lastPending == 0 || header.Unique&^resentBit <= lastPending || isBackgroundRequest(r) || dcache.IsOwnThread(header.Pid) {
		return
	}
	killer := &s.lostLocks.killer
	killer.WaitUnlessStalled(holdStallTimeout, func() bool {
		return s.laterCalls.lastPendingRequest.Load() != lastPending || interruption(cancel).Err() != nil || killer.IsKilled(header.Pid) || killer.HasSearchFailed()
	})
}
