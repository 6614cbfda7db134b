package fusefs

import (
	"context"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/calltrace"
	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/wait"
)

// Where the search for other descriptors would cost more than a commit, the kernel tells whether a close(2) or dup2(2) is the last. The node
// answers the FLUSH early, and holds the thread with ptrace at the end of the call. If the kernel has queued the RELEASE by then, the close is the last.
// Otherwise the search decides after all, because a mapping or a running call also delays the RELEASE.
//
//   - The writes are published before the reply, which inotify reports as the close. Only the finish of the file takes a second commit.
//   - The reply is EIO, and the tracer replaces it with the result of the flush. So no death of the node lets the close succeed early.
//     dup2 discards the result of any FLUSH.
//   - Package vfs sees the flush and then the release, as for any close. The handler of the RELEASE waits, with no lock of the kernel.

// maxHeldCloses limits the tracing threads, and keeps the waiting RELEASE requests below minBackgroundLimit. Further closes share a scan.
const maxHeldCloses = 128

// heldCloses has the held closes of one handle.
type heldCloses struct {
	// running grows only before the reply to a FLUSH, and so before the RELEASE.
	running sync.WaitGroup

	// mutex is a leaf.
	mutex      sync.Mutex
	count      int
	isReleased bool
}

// updateHeldCloses announces the release to package vfs once it has arrived and no close is held.
func (f *openFile) updateHeldCloses(countChange int, isRelease bool) {
	h := &f.heldCloses
	h.mutex.Lock()
	h.count, h.isReleased = h.count+countChange, h.isReleased || isRelease
	isDue := h.isReleased && h.count == 0
	if h.mutex.Unlock(); isDue {
		f.NoteRelease()
	}
}

// noteReleaseRequest does not block.
func (f *openFile) noteReleaseRequest() { f.updateHeldCloses(0, true) }

func (f *openFile) hasReleaseRequest() bool {
	f.heldCloses.mutex.Lock()
	defer f.heldCloses.mutex.Unlock()
	return f.heldCloses.isReleased
}

// tryHoldClose reports whether it has answered the FLUSH and completed the close. Otherwise it has at most published the writes of handle.
func (o *operations) tryHoldClose(cancel <-chan struct{}, claim *transport.ReplyClaim, in *fuse.FlushIn, handle *openFile) bool {
	s := o.server
	defer s.closes.heldCount.Add(-1)
	if s.closes.heldCount.Add(1) > maxHeldCloses || claim.IsAbandoned() || dcache.IsOwnThread(in.Pid) {
		return false
	}
	handle.StartDiskWrite()
	call, isClose := s.proc.ReadUntracedClose(interruption(cancel), in.Pid)
	if !isClose || handle.PublishBeforeFlush(interruption(cancel)) != nil {
		return false
	}
	isWaiting := func() bool { return !claim.IsAbandoned() && !s.device.HasEnded() }
	held, err := calltrace.Hold(calltrace.Call{Thread: in.Pid, Is32Bit: call.Is32Bit, IsWaiting: isWaiting}, func() {
		if claim.TryAcquire() {
			handle.heldCloses.running.Add(1)
			handle.updateHeldCloses(1, false)
			s.device.WriteReply(transport.EncodeStatus(in.Unique, fuse.EIO))
		}
	})
	if err != nil {
		return false
	} else if claim.IsAbandoned() { // The killed thread has got EIO.
		held.Release(unix.EIO)
		return false
	}
	defer handle.heldCloses.running.Done()
	in.Unique = answeredEarly

	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	thread := in.Pid
	go func() {
		if s.waitForOverdueKill(ctx, thread) {
			held.Release(unix.EIO)
			stop()
		}
	}()
	hook.Pause(hook.DuringHeldClose)
	err = o.completeHeldClose(ctx, held, in, handle)
	handle.updateHeldCloses(-1, false)
	if ctx.Err() == nil {
		held.Release(unix.Errno(toStatus(err)))
	}
	return true
}

func (o *operations) completeHeldClose(ctx context.Context, held calltrace.HeldCall, in *fuse.FlushIn, handle *openFile) error {
	inode, _ := handle.Identify()
	if waitForChannel(ctx, held.Stopped) == nil && !handle.hasReleaseRequest() {
		_, _ = o.server.waitForMarker(ctx, inode) // After a failure, the search decides.
	}
	isLast := handle.hasReleaseRequest()
	if !isLast {
		var endClose func()
		isLast, endClose = handle.descriptors.IsLastClose(o.server.proc, in.Pid, o.newDescriptorMatcher(handle, in), func(<-chan struct{}) {})
		defer endClose()
		if !o.server.proc.IsStoppedByTracer(in.Pid) { // An exit can have hidden its descriptors and children from the search.
			handle.descriptors.AddUnknownHolder()
			isLast = handle.hasReleaseRequest()
		}
	}
	handle.NoteInheritance(!handle.hasReleaseRequest() && handle.descriptors.MayBeInherited())
	o.descriptorProbes.waitForInode(ctx, inode)
	return o.flushHandle(ctx, in, handle, isLast)
}

// waitForOverdueKill reports whether a signal has ended the held thread for minCloseTimeout, or while the node is blocked. It is false once ctx ends.
func (s *Server) waitForOverdueKill(ctx context.Context, thread uint32) bool {
	for killedTime := time.Duration(0); wait.Sleep(ctx, killPollInterval) == nil; {
		if !s.mayAbandon(thread, transport.OpFlush) && (!s.proc.IsStoppedByTracer(thread) || !s.proc.StoppedThreadHasFatalSignal(thread)) {
			killedTime = 0
		} else if killedTime += killPollInterval; killedTime >= minCloseTimeout || s.isBlocked() {
			return true
		}
	}
	return false
}

// waitForHeldCloses precedes the shutdown, which would fail them. A held close has released its mount, and so can have ended the connection.
func (s *Server) waitForHeldCloses() {
	if s.closes.heldCount.Load() == 0 && !calltrace.HasStoppedCalls() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), minCloseTimeout)
	defer cancel()
	_ = waitForIdleness(ctx, func() bool { // After a timeout, the closes give EIO.
		return s.isBlocked() || (s.closes.heldCount.Load() == 0 && !calltrace.HasStoppedCalls())
	})
}
