package fusefs

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// mayCloseWithoutFlush reports whether a WRITE can come through a file table of io_uring. The kernel sends no FLUSH for
// the close of such a file, and its RELEASE follows the completion. So only the write itself can wait for the publication.
func (s *Server) mayCloseWithoutFlush(ctx context.Context, history *transferHistory, in *fuse.WriteIn) bool {
	if history.descriptorWriter.Load() == in.Pid+1 {
		return false
	}
	call, state := procinfo.Host.PollCall(ctx, in.Pid, procinfo.ShortRunTime)
	isOrdinaryCall := state == procinfo.BlockedInCall && isWriteCall(call)
	isHiddenCall := state == procinfo.Unknown && !history.isPolledByRing.Load() && !isRingThread(in.Pid, "")
	if isOrdinaryCall || isHiddenCall {
		history.descriptorWriter.Store(in.Pid + 1)
		return false
	}
	return s.findDescriptorPath(in.Pid, in.NodeId) == "" ||
		slices.ContainsFunc(slices.Concat(s.listRingSubmissions(in.Pid, in.NodeId)...), func(entry submission) bool {
			return entry.kind == writeSubmission && entry.isRegistered
		})
}
