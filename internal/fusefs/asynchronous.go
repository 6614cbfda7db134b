package fusefs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel's fuse_direct_IO, which runs io_uring and io_submit transfers, sends requests that no
// caller has asked for. The functions here refuse them. journal/asynchronous-calls.md has the evidence.
//
//   - It does not advance the position. io_uring continues a short read, and so would repeat the file's last
//     bytes until the buffer is full. Transfers at the descriptor's position would all use one offset.
//   - After a failed write it truncates the file to its own size, which may predate other nodes' writes.

// maxShortReads bounds the distinct short reads that a handle remembers.
const maxShortReads = 256

// shortRead is a READ that ended at the end of the file. count is how often it was not yet continued.
type shortRead struct {
	offset, end  uint64
	missingBytes uint32
	count        int
}

// transferHistory is the recent transfers of one file handle.
type transferHistory struct {
	// lastOffset is 1 plus the offset of the last transfer, or 0.
	lastOffset     atomic.Uint64
	hasFailedWrite atomic.Bool

	mutex      sync.Mutex
	shortReads []shortRead
	// fullReadsByThread has the range of the consecutive full requests that were a thread's last reads.
	fullReadsByThread map[uint32]byteRange
	splitReads        []splitRead
}

func (s *Server) noteRead(ctx context.Context, history *transferHistory, in *fuse.ReadIn, seriesStart uint64, length int) {
	if length == 0 {
		history.lastOffset.Store(0) // The position has no reason to advance.
	}
	if !s.noteSplitRead(ctx, history, in, seriesStart, length) && length > 0 && length < int(in.Size) {
		history.noteShortRead(in, length)
	}
}

func (h *transferHistory) noteShortRead(in *fuse.ReadIn, length int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	missingBytes := in.Size - uint32(length)
	if index := h.findShortRead(in.Offset, missingBytes); index >= 0 {
		h.shortReads[index].count++
		return
	}
	h.shortReads = append(h.shortReads[len(h.shortReads)/maxShortReads:], shortRead{in.Offset, in.Offset + uint64(length), missingBytes, 1})
}

func (h *transferHistory) findShortRead(offset uint64, missingBytes uint32) int {
	return slices.IndexFunc(h.shortReads, func(r shortRead) bool { return r.offset == offset && r.missingBytes == missingBytes })
}

// takeShortRead reports whether in asks for the missing length of a short read, at that read's offset.
func (h *transferHistory) takeShortRead(in *fuse.ReadIn) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := h.findShortRead(in.Offset, in.Size)
	if index >= 0 {
		h.shortReads[index].count--
	}
	// A caller that reads on from the end has received its result.
	h.shortReads = slices.DeleteFunc(h.shortReads, func(r shortRead) bool { return r.count == 0 || r.end == in.Offset })
	return index >= 0
}

// checkRead fails the continuation of a short read. io_uring then reports the bytes that it already has.
func (s *Server) checkRead(ctx context.Context, history *transferHistory, in *fuse.ReadIn) error {
	if (history.takeSplitRead(in) || history.takeShortRead(in)) && s.mayUseRing(ctx, &in.InHeader) {
		return syscall.EINTR
	}
	return s.checkPosition(ctx, history, &in.InHeader, in.Offset)
}

// checkPosition fails an io_uring transfer at a descriptor's position if the previous one has not advanced it.
func (s *Server) checkPosition(ctx context.Context, history *transferHistory, header *fuse.InHeader, offset uint64) error {
	if history.lastOffset.Swap(offset+1) == offset+1 && s.mayUseRing(ctx, header) &&
		slices.ContainsFunc(s.listRingSubmissions(header.Pid, header.NodeId), func(e submission) bool { return e.offset == currentPosition }) {
		return syscall.ESPIPE
	}
	return nil
}

// mayUseRing reports false if a transfer certainly comes from another call. io_uring can run one at the
// end of any system call.
func (s *Server) mayUseRing(ctx context.Context, header *fuse.InHeader) bool {
	call, isKnown := readSystemCall(ctx, header.Pid)
	if !isKnown || call.number == unix.SYS_IO_SUBMIT {
		return !isKnown
	}
	return !s.isPathOf(getDescriptorPath(call.thread, call.getDescriptor()), header.NodeId)
}

// checkTruncate fails the truncation that follows a failed asynchronous write. The kernel ignores the error.
func (s *Server) checkTruncate(ctx context.Context, history *transferHistory, header *fuse.InHeader) error {
	isUnrequested := history.hasFailedWrite.Swap(false)
	call, isKnown := readSystemCall(ctx, header.Pid)
	if isKnown && (call.number == unix.SYS_FTRUNCATE || call.number == unix.SYS_IO_SUBMIT) {
		isUnrequested = call.number == unix.SYS_IO_SUBMIT
	} else if entries := s.listRingSubmissions(header.Pid, header.NodeId); len(entries) > 0 && !isUnrequested {
		isUnrequested = !slices.ContainsFunc(entries, func(e submission) bool { return e.kind == truncateSubmission })
	}
	if isUnrequested {
		return syscall.EINTR
	}
	return ctx.Err()
}
