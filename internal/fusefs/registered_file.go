package fusefs

import (
	"context"
	"os"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// mayCloseWithoutFlush reports whether a WRITE can come through a file table of io_uring. The kernel sends no FLUSH for
// the close of such a file, and its RELEASE follows the completion. So only the write itself can wait for the publication.
func (s *Server) mayCloseWithoutFlush(ctx context.Context, history *transferHistory, in *fuse.WriteIn) bool {
	if history.descriptorWriter.Load() == in.Pid+1 {
		return false
	} else if !s.mayBeRingWrite(ctx, history, in) {
		history.descriptorWriter.Store(in.Pid + 1)
		return false
	}
	// The mode of the link in /proc is the access mode of the descriptor.
	link, err := os.Lstat(s.findDescriptorPath(in.Pid, in.NodeId))
	return err != nil || link.Mode()&unix.S_IWUSR == 0 ||
		slices.ContainsFunc(slices.Concat(s.listRingSubmissions(in.Pid, in.NodeId)...), func(entry submission) bool {
			return entry.kind == writeSubmission && entry.isRegistered
		})
}

// mayBeRingWrite relies on io_uring passing each write without O_DIRECT to a worker. The kernel's own writes, such as
// those of a core dump, have neither a write call nor such a thread.
func (s *Server) mayBeRingWrite(ctx context.Context, history *transferHistory, in *fuse.WriteIn) bool {
	call, state := procinfo.Host.PollCall(ctx, in.Pid, procinfo.ShortRunTime)
	isInWriteCall := state == procinfo.BlockedInCall && isWriteCall(call)
	if state != procinfo.Unknown && in.Flags&unix.O_DIRECT != 0 { // The thread can be in a later call.
		return !isInWriteCall || !s.isPathOf(procinfo.Host.GetDescriptorPath(in.Pid, call.GetDescriptor()), in.NodeId)
	}
	return !isInWriteCall && (history.isPolledByRing.Load() || isRingThread(in.Pid, ""))
}
