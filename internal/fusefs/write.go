package fusefs

import (
	"context"
	"errors"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs"
)

// fullRequestBytes is the least length of a WRITE that the kernel has cut from one larger buffer.
var fullRequestBytes = transport.MaxTransferBytes - unix.Getpagesize()

// minCutRequestBytes is the least length of a WRITE that the kernel has cut from a vector. Each buffer takes one of its pages.
var minCutRequestBytes = uint32(transport.MaxTransferBytes / unix.Getpagesize())

// earlyReplyBytes is the length from which the copy of a WRITE takes longer than a second reply.
const earlyReplyBytes = 32 << 10

func (o *operations) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	ctx, handle := interruption(cancel), o.files.get(in.Fh)
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		return uint32(len(data)), toStatus(handle.AnswerWriteback(ctx, in.Offset, data))
	}
	mayBeLaterPiece := handle.history.shortWrites.startRequest(describeWriteRequest(in))
	err := o.writeForCaller(ctx, handle, in, data)
	if err != nil {
		handle.noteFailedWrite(in, data, mayBeLaterPiece)
	}
	return uint32(len(data)), toStatus(err)
}

// reportUnadmittedWrite replaces Write for a request whose admission has failed with err.
func (o *operations) reportUnadmittedWrite(in *fuse.WriteIn, err error) {
	handle := o.files.get(in.Fh)
	if in.Flags&syscall.O_DSYNC == 0 {
		handle.ReportUnadmittedWrite(in.Offset, err)
	}
	handle.noteFailedWrite(in, nil, handle.history.shortWrites.startRequest(describeWriteRequest(in)))
}

func (f *openFile) noteFailedWrite(in *fuse.WriteIn, data []byte, mayBeLaterPiece bool) {
	f.EndSplitWrite(in.Offset)
	f.history.shortWrites.noteFailure(describeWriteRequest(in), data, mayBeLaterPiece)
}

// writeForCaller identifies the call of a program's WRITE, and then writes.
func (o *operations) writeForCaller(ctx context.Context, handle *openFile, in *fuse.WriteIn, data []byte) (err error) {
	options, isLaterPiece := handle.FindSplitWrite(in.Offset, func() uint64 { return o.server.readSplitWriteID(ctx, in.Pid) })
	finishWrite := handle.StartWrite(in.LockOwner)
	defer finishWrite()
	handle.IdentifyWriter(in.LockOwner, func() uint32 { return o.server.proc.ReadProcessID(in.Pid) })
	handle.GetKernelCopy().StartWriteRequest(in.Pid)
	options.ClearsPrivileges, options.Owner = in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0, in.LockOwner
	if len(data) >= earlyReplyBytes {
		options.Acknowledge = func() {
			finishWrite()
			o.server.acknowledgeWrite(&in.InHeader, len(data))
		}
	}
	var ringTransfers []ringTransfer
	defer func() {
		if ringTransfers != nil {
			if err != nil {
				data = nil
			}
			handle.history.ring.noteReply(describeWriteRequest(in), ringTransfers, uint64(len(data)))
		}
	}()
	if isLaterPiece { // The node keeps the file's lock for this call, so it must not read the caller's memory.
		if options.Call.Length <= uint64(in.Size) {
			o.server.splitWrites.remove(in.NodeId)
			ringTransfers = handle.history.ring.findSplitWrites(in.Offset + uint64(in.Size))
		}
		if options.IsAppend { // EINTR would cut the append.
			var stop func()
			ctx, stop = o.server.ignoreHandledSignals(ctx, in.Pid)
			defer stop()
		}
	} else if ringTransfers, err = o.applyWriteCall(ctx, handle, in, &options); err != nil {
		return err
	}
	if r := describeWriteRequest(in); ringTransfers != nil && !isLaterPiece && !o.server.ringProbe.advancesOffset(in.Flags) {
		if err := handle.history.shortWrites.checkRingRequest(r, data, o.server.proc.ReadFileSizeLimit(ctx, in.Pid)); err != nil {
			return err
		}
	}
	if ringTransfers != nil { // Their progress must precede the next request.
		options.Acknowledge = nil
	}
	if options.IsSynchronous {
		options.TryDelayReturn = func(task func() error) bool { return o.tryDelaySyncReturn(ctx, &in.InHeader, task) }
	}
	err = o.admitAndWrite(ctx, handle, in, data, options)
	if !errors.Is(err, vfs.ErrAmbiguousOffset) {
		return err
	}
	// With the current size, the kernel sends the retry of an append with the right offset.
	path, release := o.server.findInodePath(ctx, in.Pid, in.NodeId)
	defer release()
	if _, _ = refreshKernelCopy(ctx, path); in.Flags&syscall.O_APPEND != 0 {
		return errUnidentifiedTransfer // It can be RWF_NOAPPEND at the old size. Beside other appenders, each retry could fail again.
	}
	return syscall.EAGAIN
}

func describeWriteRequest(in *fuse.WriteIn) transferRequest {
	return transferRequest{thread: in.Pid, inode: in.NodeId, offset: in.Offset, length: in.Size, isWrite: true, descriptorFlags: in.Flags}
}

// applyWriteCall sets the options that depend on the call whose first request is in. Even with an error, it returns the
// transfers for ringProgress.noteReply.
func (o *operations) applyWriteCall(ctx context.Context, handle *openFile, in *fuse.WriteIn, options *vfs.WriteOptions) ([]ringTransfer, error) {
	s, r := o.server, describeWriteRequest(in)
	origin, err := s.identifyTransfer(ctx, &handle.history, r)
	if err != nil {
		return nil, err
	}
	write, err := s.describeWrite(ctx, handle, &in.InHeader, origin, r)
	if err != nil {
		return nil, err
	}
	if write.placement == atEnd && !handle.IsSubscribed() && movesPosition(origin.call) {
		if err := o.prepareFirstAppend(ctx, handle, in); err != nil {
			return nil, err
		}
	}
	options.IsAppend, options.MayBeAppend = write.placement == atEnd, write.placement == atOffsetIfUnambiguous
	options.IsSynchronous = write.isSynchronous || in.Flags&syscall.O_DSYNC != 0
	if write.length == uint64(in.Size) {
		return write.ringTransfers, nil
	} else if options.Call.Length, err = s.admitSplitWrite(ctx, write, r); err != nil {
		return write.ringTransfers, err
	}
	split := s.identifySplitWrite(ctx, in.Pid, origin.blockedCall)
	s.splitWrites.add(in.NodeId, split)
	options.Call.ID, options.Call.IsSystemCall = split.computeID(), !origin.isRing && origin.call.IsWrite()
	return write.ringTransfers, ctx.Err()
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

// acknowledgeWrite answers a WRITE that is still running, so that the caller prepares its next one
// meanwhile.
func (s *Server) acknowledgeWrite(header *fuse.InHeader, byteCount int) {
	sendReply(s, header.Unique, fuse.OK, fuse.WriteOut{Size: uint32(byteCount)})
	header.Unique = answeredEarly
}

// sendReply answers a request without go-fuse. Payload is a protocol structure.
func sendReply[Payload any](s *Server, unique uint64, status fuse.Status, payload Payload) {
	const headerLength = unsafe.Sizeof(fuse.OutHeader{})
	reply := make([]byte, headerLength+unsafe.Sizeof(payload))
	*transport.CastPrefix[fuse.OutHeader](reply) = fuse.OutHeader{Length: uint32(len(reply)), Status: -int32(status), Unique: unique}
	*transport.CastPrefix[Payload](reply[headerLength:]) = payload
	s.device.StartReply(reply)
}
