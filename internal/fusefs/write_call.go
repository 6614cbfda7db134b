package fusefs

import (
	"context"
	"hash/maphash"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/vfs"
)

var callSeed = maphash.MakeSeed()

// applyWriteCall corrects options.IsAppend, which is the descriptor's O_APPEND, and sets options.Call.
//
// The caller of an append waits in its call, as for any write that exceeds the kernel's size. That of an
// asynchronous overwrite does not, so it can be running, or waiting in a later call, even in an append.
func (s *Server) applyWriteCall(ctx context.Context, file *openFile, in *fuse.WriteIn, data []byte, options *vfs.WriteOptions) error {
	call, state := pollSystemCall(ctx, in.Pid, shortRunTime)
	if state == stillRunning && !s.isWithinKernelSize(ctx, in) {
		call, state = pollSystemCall(ctx, in.Pid, longRunTime)
	}
	var writes []submission
	if state == blockedInCall {
		if call.isSplice() && s.isPathOf(getDescriptorPath(call.thread, call.getSpliceDestination()), in.NodeId) {
			options.IsAppend = false
			return nil
		}
		writes = s.listCallWrites(call, in)
	}
	appends, length := classifyWrite(in, writes, options.IsAppend)
	continuesAppend := file.appendEnd.Load() == in.Offset+1
	if len(writes) == 0 || (!continuesAppend && s.isFromAnotherCall(ctx, in, data, writes, appends)) {
		entries := s.listRingSubmissions(in.Pid, in.NodeId)
		appends, length = isRingAppend(in, entries, options.IsAppend), 0
		if appends && len(entries) == 0 && state != callUnknown && !continuesAppend && hasMapping(in.Pid, submitContextName) {
			appends = !s.isWithinKernelSize(ctx, in) // An io_submit that has returned leaves no flags to read.
		}
		if int(in.Size) >= fullRequestBytes || slices.ContainsFunc(entries, func(e submission) bool { return e.mayBeCutAt(in.Size) }) {
			length = vfs.UnboundedLength
		}
		// Hidden threads all have the id 0, and the lock owner tells their processes apart.
		call = systemCall{thread: in.Pid, arguments: [6]uint64{in.Fh, in.LockOwner}}
	}
	if options.IsAppend = appends; appends {
		file.appendEnd.Store(in.Offset + uint64(in.Size) + 1)
		options.Call = vfs.AppendCall{ID: maphash.Comparable(callSeed, call), Length: length}
	}
	return ctx.Err()
}

// isFromAnotherCall reports whether a WRITE certainly belongs to none of writes. Other data is no proof of that,
// because the WRITE can be a later piece, and another thread can change a buffer.
func (s *Server) isFromAnotherCall(ctx context.Context, in *fuse.WriteIn, data []byte, writes []submission, appends bool) bool {
	if slices.ContainsFunc(writes, func(w submission) bool { return w.buffers.startsWith(in.Pid, data) }) {
		return false
	}
	return !s.isPathOf(writes[0].getPath(in.Pid), in.NodeId) ||
		(appends && hasAsynchronousContext(in.Pid) && s.isWithinKernelSize(ctx, in))
}

func (s *Server) isWithinKernelSize(ctx context.Context, in *fuse.WriteIn) bool {
	size, isKnown := s.readKernelSize(ctx, &in.InHeader)
	return isKnown && in.Offset+uint64(in.Size) <= size
}

func isAppend(isAppendDescriptor bool, callFlags uint32) bool {
	return callFlags&unix.RWF_APPEND != 0 || (isAppendDescriptor && callFlags&unix.RWF_NOAPPEND == 0)
}

// classifyWrite reports whether a WRITE that belongs to one of submissions is an append, and the total length
// of the appends among them.
func classifyWrite(in *fuse.WriteIn, submissions []submission, isAppendDescriptor bool) (_ bool, appendBytes uint64) {
	hasAppend := false
	for _, write := range submissions {
		switch {
		case write.kind != writeSubmission:
		case isAppend(isAppendDescriptor, write.flags):
			hasAppend, appendBytes = true, appendBytes+write.buffers.countBytes()
		case in.Offset == write.offset || (in.Offset > write.offset && in.Offset < write.offset+write.buffers.countBytes()):
			return false, 0
		}
	}
	return isAppendDescriptor || hasAppend, appendBytes
}

// isRingAppend is classifyWrite for io_uring or a hidden caller. The queue may lack the write's own
// entry, so in doubt the offset decides: that of an append is the kernel's size.
func isRingAppend(in *fuse.WriteIn, submissions []submission, isAppendDescriptor bool) bool {
	if appends, _ := classifyWrite(in, submissions, isAppendDescriptor); appends == isAppendDescriptor {
		return appends
	}
	size := readKernelCopy(submissions[0].getPath(in.Pid)).size
	if isAppendDescriptor {
		return in.Offset == size
	}
	return in.Offset == size || !slices.ContainsFunc(submissions, func(e submission) bool { return e.kind == writeSubmission && !isAppend(false, e.flags) })
}

// listCallWrites returns the write that call makes, or those to the file of in if it is an io_submit.
func (s *Server) listCallWrites(call systemCall, in *fuse.WriteIn) []submission {
	write := submission{kind: writeSubmission, offset: in.Offset, descriptor: uint32(call.getDescriptor())}
	switch call.number {
	case unix.SYS_IO_SUBMIT:
		return s.listSubmittedWrites(call, in.NodeId)
	case unix.SYS_PWRITEV2:
		write.flags = uint32(call.arguments[5])
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV:
	default:
		return nil
	}
	isVector := call.number != unix.SYS_WRITE && call.number != unix.SYS_PWRITE64
	write.buffers = listBuffers(call.thread, call.arguments[1], call.arguments[2], isVector)
	return []submission{write}
}
