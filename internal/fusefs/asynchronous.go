package fusefs

import (
	"context"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/vfs"
)

// The kernel's fuse_direct_IO, which runs io_uring and io_submit transfers, sends requests that no
// caller has asked for. checkPosition and checkTruncate refuse them. journal/asynchronous-calls.md has the evidence.
//
//   - It does not advance the position, so transfers at the descriptor's position would all use one offset.
//     Without FUSE_ASYNC_DIO, io_uring would also repeat a short read until the buffer is full.
//   - After a failed write it truncates the file to its own size, which may predate other nodes' writes.

// capabilityXattr is what the kernel reads before a truncation that a caller has asked for.
const capabilityXattr = "security.capability"

type transferKind int

const (
	hiddenTransfer transferKind = iota
	ordinaryTransfer
	otherTransfer
)

// classifyTransfer tells whether the thread of a READ or WRITE waits for it in an ordinary call. io_uring can
// start a transfer at the end of any system call, and the thread need not wait for it.
func (s *Server) classifyTransfer(ctx context.Context, header *fuse.InHeader, length uint32) transferKind {
	call, state := pollSystemCall(ctx, header.Pid, shortRunTime)
	if state == callUnknown {
		return hiddenTransfer
	} else if state != blockedInCall {
		return otherTransfer
	}
	switch call.number {
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_WRITE, unix.SYS_PWRITE64:
		if call.arguments[2] == uint64(length) {
			return ordinaryTransfer
		}
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_SENDFILE, unix.SYS_SPLICE:
	default:
		return otherTransfer
	}
	if s.isPathOf(getDescriptorPath(call.thread, call.getDescriptor()), header.NodeId) {
		return ordinaryTransfer
	}
	return otherTransfer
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
	followsFailedWrite, isAnnounced := file.hasFailedWrite.Swap(false), file.TakePrivilegeCheck()
	if call, isKnown := readSystemCall(ctx, header.Pid); isKnown && (call.number == unix.SYS_FTRUNCATE || call.number == unix.SYS_IO_SUBMIT) {
		return call.number == unix.SYS_FTRUNCATE
	}
	entries := s.listRingSubmissions(header.Pid, header.NodeId)
	if len(entries) > 0 && !slices.ContainsFunc(entries, func(e submission) bool { return e.kind == truncateSubmission }) {
		return false
	} else if isAnnounced {
		return true
	}
	if kernelSize, isKnown := s.readKernelSize(ctx, header); isKnown {
		return size != kernelSize
	}
	return !followsFailedWrite
}
