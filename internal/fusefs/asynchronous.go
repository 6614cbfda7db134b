package fusefs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/uring"
	"github.com/leasefs/leasefs/internal/vfs"
)

// The kernel's fuse_direct_IO, which runs io_uring and io_submit transfers, sends requests that no
// caller has asked for. The check functions refuse them. journal/asynchronous-calls.md has the evidence.
//
//   - On some kernels it does not advance the position; see ringProbe. io_uring continues a short read, and so would
//     repeat the file's last bytes until the buffer is full. Transfers at offset -1 would all use one offset.
//   - After a failed write it truncates the file to its own size, which may predate other nodes' writes.

// capabilityXattr is what the kernel reads before a truncation that a caller has asked for.
const capabilityXattr = "security.capability"

type byteRange struct{ start, end uint64 }

// transferHistory is the recent transfers of one file handle.
type transferHistory struct {
	// lastOffset is 1 plus the offset of the last request, or 0. lastSeriesStart is the same for its series.
	lastOffset, lastSeriesStart    atomic.Uint64
	hasFailedWrite, isPolledByRing atomic.Bool
	// descriptorWriter is 1 plus a thread that has written through a descriptor since the last FLUSH, or 0.
	descriptorWriter atomic.Uint32

	mutex      sync.Mutex
	shortReads []shortRead
	// announcedCount is the number of continuations that a POLL has announced, and that have not arrived.
	announcedCount int
	// seriesByThread has the range of the consecutive full requests that were a thread's last transfers.
	seriesByThread map[uint32]byteRange
}

// extendSeries returns the first offset of a request and the full ones of its thread that directly precede it,
// which can be pieces of one call. It must run before the transfer, whose early reply lets the next request arrive.
func (h *transferHistory) extendSeries(thread uint32, offset uint64, length uint32) uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	covered := byteRange{offset, offset + uint64(length)}
	if previous := h.seriesByThread[thread]; previous.end == offset {
		covered.start = previous.start
	}
	switch {
	case int(length) < fullRequestBytes:
		delete(h.seriesByThread, thread)
	case h.seriesByThread == nil:
		h.seriesByThread = map[uint32]byteRange{thread: covered}
	default:
		h.seriesByThread[thread] = covered
	}
	return covered.start
}

// transferRequest is a READ or WRITE.
type transferRequest struct {
	header                  *fuse.InHeader
	kind                    submissionKind
	offset                  uint64
	length, descriptorFlags uint32
}

// checkPosition fails an io_uring transfer at a descriptor's position if the previous one has not advanced it.
// It returns the result of extendSeries.
func (s *Server) checkPosition(ctx context.Context, history *transferHistory, r transferRequest) (uint64, error) {
	if s.ringProbe.getDefects(r.descriptorFlags) == (ringDefects{}) {
		return r.offset, nil
	}
	seriesStart := history.extendSeries(r.header.Pid, r.offset, r.length)
	lastOffset, lastSeriesStart := history.lastOffset.Swap(r.offset+1), history.lastSeriesStart.Swap(seriesStart+1)
	if (lastOffset == r.offset+1 || lastSeriesStart == r.offset+1) && s.ringProbe.getDefects(r.descriptorFlags).keepsPosition &&
		s.mayUseRing(ctx, history, r.header, r.length) && s.mayBeAtCurrentPosition(ctx, history, r) {
		return 0, syscall.ESPIPE
	}
	return seriesStart, nil
}

// mayBeAtCurrentPosition reports whether r can come from an io_uring entry with the offset -1. If no entry accounts for r,
// that has been overwritten, and only a descriptor at another position rules the offset out.
func (s *Server) mayBeAtCurrentPosition(ctx context.Context, history *transferHistory, r transferRequest) bool {
	thread, queues := r.header.Pid, s.listRingSubmissions(r.header.Pid, r.header.NodeId)
	if slices.ContainsFunc(queues, r.isAtCurrentPosition) {
		return true
	} else if len(queues) == 0 || slices.ContainsFunc(slices.Concat(queues...), r.mayComeFrom) || !isCertainlyRing(ctx, history, thread) {
		return false
	}
	positions := s.listPositions(thread, r.header.NodeId)
	return len(positions) == 0 || slices.Contains(positions, r.offset)
}

// listPositions returns the positions of a thread's descriptors of inode.
func (s *Server) listPositions(thread uint32, inode uint64) (positions []uint64) {
	for _, descriptor := range procinfo.Host.ListDescriptors(thread) {
		if !s.isPathOf(procinfo.Host.GetDescriptorPath(thread, descriptor), inode) {
			continue
		} else if position, isKnown := procinfo.Host.ReadPosition(thread, descriptor); isKnown {
			positions = append(positions, position)
		}
	}
	return positions
}

func (r transferRequest) mayComeFrom(e submission) bool {
	return e.kind == r.kind && e.maySend(r.offset, r.length, r.offset) && (!e.isRegistered || e.offset != uring.CurrentPosition)
}

// isAtCurrentPosition reports whether the newest entry of queue that can have sent r has the offset -1. On a registered
// file that offset is no evidence, because the file can be a socket or pipe.
func (r transferRequest) isAtCurrentPosition(queue []submission) bool {
	index := slices.IndexFunc(queue, r.mayComeFrom)
	return index >= 0 && queue[index].offset == uring.CurrentPosition
}

// mayUseRing reports false if a transfer of length bytes comes from another call. io_uring can run
// one at the end of any system call.
func (s *Server) mayUseRing(ctx context.Context, history *transferHistory, header *fuse.InHeader, length uint32) bool {
	switch call, isKnown := procinfo.Host.ReadLatestCall(ctx, header.Pid); {
	case !isKnown:
	case call.Number == unix.SYS_IO_URING_ENTER:
		return true
	case call.Number == unix.SYS_IO_SUBMIT,
		(call.Number == unix.SYS_READ || call.Number == unix.SYS_PREAD64 || call.Number == unix.SYS_PWRITE64) && call.Arguments[2] == uint64(length),
		s.isPathOf(procinfo.Host.GetDescriptorPath(call.Thread, call.GetDescriptor()), header.NodeId):
		return false
	}
	if hasRing, isKnown := procinfo.Host.HasRing(header.Pid); isKnown {
		return hasRing || isRingThread(header.Pid, "")
	}
	return history.isPolledByRing.Load() || s.hasDeclinedPolls.Load()
}

// checkTruncate fails the truncation that follows a failed asynchronous write. The kernel ignores the error.
// If the file already has that size, it removes the size from change instead, which is right for any caller.
func (o *operations) checkTruncate(ctx context.Context, file *openFile, header *fuse.InHeader, change *vfs.AttributeChange) error {
	if o.server.isTruncateRequested(ctx, file, header, *change.Size) {
		return ctx.Err()
	}
	current, err := o.fs.GetAttributes(ctx, header.NodeId)
	if err != nil {
		return err
	} else if current.Size != *change.Size {
		return syscall.EINTR
	}
	now := int64(vfs.TimeNow)
	change.Size, change.ModifyTime = nil, &now
	return nil
}

// isTruncateRequested also works for a hidden caller, because the kernel's own truncation is to its copy of
// the size, and is not preceded by a read of capabilityXattr.
func (s *Server) isTruncateRequested(ctx context.Context, file *openFile, header *fuse.InHeader, size uint64) bool {
	followsFailedWrite, isAnnounced := file.history.hasFailedWrite.Swap(false), file.TakePrivilegeCheck()
	call, isKnown := procinfo.Host.ReadCall(ctx, header.Pid)
	if isKnown && (call.Number == unix.SYS_FTRUNCATE || call.Number == unix.SYS_IO_SUBMIT || call.Number == unix.SYS_IO_URING_ENTER) {
		return call.Number == unix.SYS_FTRUNCATE // Only a worker runs the ftruncate of io_uring.
	}
	if (isKnown || isRingThread(header.Pid, "")) && hasWriteWithoutTruncate(slices.Concat(s.listRingSubmissions(header.Pid, header.NodeId)...)) {
		return false
	} else if isAnnounced {
		return true
	}
	if kernelSize, isKnown := s.readKernelSize(ctx, header); isKnown {
		return size != kernelSize
	}
	return !followsFailedWrite
}

func hasWriteWithoutTruncate(entries []submission) bool {
	return slices.ContainsFunc(entries, func(e submission) bool { return e.kind == writeSubmission }) &&
		!slices.ContainsFunc(entries, func(e submission) bool { return e.kind == truncateSubmission })
}
