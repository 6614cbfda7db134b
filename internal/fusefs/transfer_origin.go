package fusefs

import (
	"context"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// A READ or WRITE has neither the flags nor the length of its call, and does not show whether that is a system call or an
// entry of io_uring. So the node identifies the call wherever that can change the answer, and fails the request with errUnidentifiedTransfer, before any effect,
// if that is impossible. journal/decisions/identified-callers.md has the reasons for each refusal.

// errUnidentifiedTransfer is the errno on which libuv repeats an io_uring operation as a system call.
const errUnidentifiedTransfer = syscall.EOPNOTSUPP

type byteRange struct{ start, end uint64 }

// transferRequest is a READ or WRITE of a program.
type transferRequest struct {
	thread          uint32
	inode, offset   uint64
	length          uint32
	isWrite         bool
	descriptorFlags uint32
}

func (r transferRequest) hasAppendFlag() bool { return r.descriptorFlags&unix.O_APPEND != 0 }

// transferOrigin is what has sent a transferRequest.
type transferOrigin struct {
	// call is the zero value for a thread of the kernel. It has no meaning with isRing.
	call   procinfo.Call
	isRing bool
	// blockedCall is call as ReadCall returns it.
	blockedCall procinfo.Call
}

// transferHistory is what the transfers of one file handle have shown.
type transferHistory struct {
	// descriptor is 1 plus the number through which a system call has read or written the file since its last FLUSH, or 0.
	descriptor  atomic.Int64
	ring        ringProgress
	shortWrites shortWrites
}

// identifyTransfer costs one read of /proc if the thread is in a call that matches r, on a descriptor that has reached the file before.
func (s *Server) identifyTransfer(ctx context.Context, history *transferHistory, r transferRequest) (transferOrigin, error) {
	call, isInCall := s.proc.ReadCall(ctx, r.thread)
	origin, descriptor := transferOrigin{call: call, blockedCall: call}, int64(call.GetDescriptor())+1
	isMatch := isInCall && r.mayComeFromCall(call)
	if isMatch && history.descriptor.Load() == descriptor {
		return origin, nil
	} else if !isInCall {
		if err := s.callers.checkAccess(ctx, r.thread); err != nil {
			return origin, err
		}
	}
	if origin.call, origin.isRing = s.proc.TraceTransfer(ctx, r.thread, call); ctx.Err() != nil {
		return origin, ctx.Err()
	} else if isMatch && !origin.isRing {
		history.descriptor.Store(descriptor)
	}
	return origin, nil
}

func (r transferRequest) mayComeFromCall(call procinfo.Call) bool {
	if (r.isWrite && !call.IsWrite()) || (!r.isWrite && !call.IsRead()) {
		return false
	}
	return call.HasVector() || call.Arguments[2] == uint64(r.length) || call.Arguments[2] > uint64(fullRequestBytes)
}

// checkTruncation fails a truncation through a handle that comes from io_submit or io_uring. After a failed write of theirs,
// the kernel truncates the file to its own size, which may predate other nodes' writes, and ignores the error. Nothing tells
// that request from the ftruncate of io_uring.
func (o *operations) checkTruncation(ctx context.Context, thread uint32) error {
	proc := o.server.proc
	call, isInCall := proc.ReadCall(ctx, thread)
	if !isInCall && proc.IsRingThread(ctx, thread) {
		return errUnidentifiedTransfer
	} else if call, isRing := proc.TraceTransfer(ctx, thread, call); isRing || call.Number == unix.SYS_IO_SUBMIT {
		return errUnidentifiedTransfer
	}
	return ctx.Err()
}
