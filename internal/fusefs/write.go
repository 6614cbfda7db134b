package fusefs

import (
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs"
)

// fullRequestBytes is the least length of a WRITE that the kernel has cut from one larger buffer.
var fullRequestBytes = transport.MaxTransferBytes - unix.Getpagesize()

// earlyReplyBytes is the length from which the copy of a WRITE takes longer than a second reply.
const earlyReplyBytes = 32 << 10

func (o *operations) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	ctx, handle := interruption(cancel), o.files.get(in.Fh)
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		if err := handle.PublishEarlierWrites(); err != nil {
			return 0, toStatus(err)
		}
		return uint32(len(data)), toStatus(handle.WritePages(ctx, in.Offset, data))
	}
	err := o.writeForCaller(ctx, handle, in, data)
	handle.noteWriteResult(in.Offset, err)
	return uint32(len(data)), toStatus(err)
}

// reportUnadmittedWrite replaces Write for a request whose admission has failed with err.
func (o *operations) reportUnadmittedWrite(in *fuse.WriteIn, err error) {
	handle := o.files.get(in.Fh)
	if in.Flags&syscall.O_DSYNC == 0 {
		handle.ReportUnadmittedWrite(in.Offset, err)
	}
	handle.noteWriteResult(in.Offset, err)
}

func (f *openFile) noteWriteResult(offset uint64, err error) {
	if f.history.hasFailedWrite.Store(err != nil); err != nil {
		f.ClearPrivilegeChecks()
		f.EndSplitWrite(offset)
	}
}

// writeForCaller reads the caller's system call when the request leaves its position or extent in doubt. A
// request has the flags of the descriptor but not RWF_APPEND or RWF_NOAPPEND, its offset for an
// append is the size that the kernel last saw, and nothing marks the pieces of one call.
func (o *operations) writeForCaller(ctx context.Context, handle *openFile, in *fuse.WriteIn, data []byte) error {
	options, isLaterPiece, err := findLaterPieceOptions(ctx, handle, in)
	if err != nil {
		return err
	}
	if in.Flags&syscall.O_APPEND == 0 {
		if _, err := o.server.checkPosition(ctx, &handle.history, transferRequest{&in.InHeader, writeSubmission, in.Offset, in.Size, in.Flags}); err != nil {
			return err
		}
	}
	finishWrite := handle.StartWrite(in.LockOwner)
	defer finishWrite()
	handle.IdentifyWriter(in.LockOwner, func() uint32 { return procinfo.Host.ReadProcessID(in.Pid) })
	handle.StartWriteRequest(in.Pid)
	options.ClearsPrivileges, options.Owner = in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0, in.LockOwner
	if len(data) >= earlyReplyBytes {
		options.Acknowledge = func() {
			finishWrite()
			o.server.acknowledgeWrite(&in.InHeader, len(data))
		}
	}
	if isLaterPiece {
		if options.IsAppend { // EINTR would cut the append.
			var stop func()
			ctx, stop = ignoreHandledSignals(ctx, in.Pid)
			defer stop()
		}
		return o.admitAndWrite(ctx, handle, in, data, options)
	}
	options.IsAppend = in.Flags&syscall.O_APPEND != 0
	options.IsSynchronous = in.Flags&syscall.O_DSYNC != 0 || o.server.mayCloseWithoutFlush(ctx, &handle.history, in)
	// The wait for the lock lets a refresh replace the kernel's size, so the call is inspected before that.
	size, isLocked := handle.GetLockedSize(ctx)
	if !options.IsAppend && isLocked && !mayBeCut(ctx, in, size == in.Offset) {
		options.MayBeAppend = true
		if err := o.admitAndWrite(ctx, handle, in, data, options); !errors.Is(err, vfs.ErrAmbiguousOffset) {
			return err
		}
		options.MayBeAppend = false
	}
	if err := o.server.applyWriteCall(ctx, in, isLocked && size == in.Offset, &options); errors.Is(err, errUnknownWriteFlags) {
		return o.writeWithUnknownFlags(ctx, handle, in, data, options)
	} else if err != nil {
		return err
	}
	return o.admitAndWrite(ctx, handle, in, data, options)
}

// admitAndWrite holds an admission only for the write itself; see isAdmittedByHandler.
func (o *operations) admitAndWrite(ctx context.Context, handle *openFile, in *fuse.WriteIn, data []byte, options vfs.WriteOptions) error {
	admission, err := o.admitChange(ctx, &in.InHeader)
	defer admission.End()
	if err == nil {
		return handle.Write(ctx, in.Offset, data, options)
	} else if !options.IsSynchronous {
		handle.ReportUnadmittedWrite(in.Offset, err)
	}
	return err
}

// writeWithUnknownFlags writes only if the flags make no difference.
func (o *operations) writeWithUnknownFlags(ctx context.Context, handle *openFile, in *fuse.WriteIn, data []byte, options vfs.WriteOptions) error {
	options.IsAppend, options.MayBeAppend = false, true
	if err := o.admitAndWrite(ctx, handle, in, data, options); !errors.Is(err, vfs.ErrAmbiguousOffset) {
		return err
	} else if in.Flags&syscall.O_APPEND != 0 {
		return syscall.EOPNOTSUPP // As on kernels that predate RWF_NOAPPEND.
	}
	// With the current size, the kernel sends the retry of an append with the right offset.
	path, release := o.server.findInodePath(ctx, in.Pid, in.NodeId)
	defer release()
	if _, _ = refreshKernelCopy(ctx, path); isCertainlyRing(ctx, &handle.history, in.Pid) {
		return syscall.EAGAIN
	}
	return syscall.EINTR // Most programs repeat an ordinary call after this.
}

// acknowledgeWrite answers a WRITE that is still running, so that the caller prepares its next one
// meanwhile.
func (s *Server) acknowledgeWrite(header *fuse.InHeader, byteCount int) {
	sendReply(s, header.Unique, fuse.OK, fuse.WriteOut{Size: uint32(byteCount)})
	header.Unique = answeredEarly
}
