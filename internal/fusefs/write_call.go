package fusefs

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs"
)

// minCutRequestBytes is the least length of a WRITE that the kernel has cut from a vector. Each buffer takes one of its pages.
var minCutRequestBytes = uint32(transport.MaxTransferBytes / unix.Getpagesize())

// errUnknownWriteFlags reports that a write of io_uring or a hidden caller may have a flag that overrides its descriptor's O_APPEND.
var errUnknownWriteFlags = errors.New("the write may have RWF_APPEND or RWF_NOAPPEND")

// readWriteCall returns the call that has sent in, without reading the caller's memory. If that call is unknown, the result only
// identifies the writer.
func readWriteCall(ctx context.Context, in *fuse.WriteIn) (_ procinfo.Call, isKnown bool) {
	readCall := procinfo.Host.ReadCall
	if in.Flags&unix.O_DIRECT != 0 { // The write can be asynchronous.
		readCall = procinfo.Host.ReadLatestCall
	}
	if call, isKnown := readCall(ctx, in.Pid); isKnown && isWriteCall(call) {
		return call, true
	}
	// Hidden threads all have the id 0, and the lock owner tells their processes apart.
	return procinfo.Call{Thread: in.Pid, Arguments: [6]uint64{in.Fh, in.LockOwner}}, false
}

// findLaterPieceOptions returns the options of a WRITE that continues a call of known length. The node keeps the file's lock
// for that call, so it uses the results of the first piece, and does not read the caller's memory.
func findLaterPieceOptions(ctx context.Context, handle *openFile, in *fuse.WriteIn) (_ vfs.WriteOptions, isFound bool, err error) {
	var call procinfo.Call
	options, isFound := handle.FindSplitWrite(in.Offset, func() uint64 {
		var isKnown bool
		if call, isKnown = readWriteCall(ctx, in); !isKnown {
			err = ctx.Err()
		}
		write := handle.identifyLaterPiece(call, isKnown)
		call = write.call
		return write.computeID()
	})
	if !isFound {
		return vfs.WriteOptions{}, false, err
	}
	// Without a count of writes, a call with equal arguments and a shorter vector has the ID of one that EFAULT has cut short.
	if in.Size < minCutRequestBytes || (call.Number != unix.SYS_IO_SUBMIT && !mayExceedOneRequest(uint64(in.Size), call.Arguments[2])) {
		options.Call.Length = uint64(in.Size)
	}
	options.Call.IsFullPiece = int(in.Size) >= fullRequestBytes
	return options, true, nil
}

// applyWriteCall corrects options.IsAppend, which is the descriptor's O_APPEND, and sets options.Call. Only the
// arguments of the call in which the thread is blocked can change where the data goes. With wasAtEnd, the request's offset
// was the file's size when it arrived.
func (s *Server) applyWriteCall(ctx context.Context, in *fuse.WriteIn, wasAtEnd bool, options *vfs.WriteOptions) (err error) {
	call, isKnown := readWriteCall(ctx, in)
	var length uint64
	if int(in.Size) >= fullRequestBytes {
		length = vfs.UnboundedLength
	}
	switch {
	case !isKnown:
		if ctx.Err() != nil {
			return ctx.Err()
		} else if s.mayHaveAppendFlags(ctx, in, wasAtEnd) {
			err = errUnknownWriteFlags
		}
		if options.IsAppend || err != nil {
			length = getUnknownCallLength(in)
		}
	case call.Number == unix.SYS_IO_SUBMIT:
		var appendBytes uint64
		if options.IsAppend, appendBytes = classifyWrite(in, s.listSubmittedTransfers(call, in.NodeId, writeSubmission), options.IsAppend); options.IsAppend {
			length = appendBytes
		}
	default:
		options.IsAppend, length = isAppend(options.IsAppend, getWriteFlags(call)), countWriteBytes(call)
	}
	write := splitWrite{call: call}
	if length > uint64(in.Size) {
		write = identifySplitWrite(call)
		s.splitWrites.add(in.NodeId, write)
		s.operations.files.get(in.Fh).latestSplitWrite.Store(new(write))
	}
	options.Call = vfs.AppendCall{ID: write.computeID(), Length: length, IsFullPiece: int(in.Size) >= fullRequestBytes}
	return err
}

// getUnknownCallLength returns the vfs.AppendCall.Length for a piece of an append whose total length is unknown.
func getUnknownCallLength(in *fuse.WriteIn) uint64 {
	if in.Size < minCutRequestBytes {
		return 0
	}
	return vfs.UnboundedLength
}

// mayHaveAppendFlags is for a write whose call is unknown. The kernel sends RWF_APPEND as a write at its own size, and a
// queue entry can be overwritten or hidden, so every such write may have that flag.
func (s *Server) mayHaveAppendFlags(ctx context.Context, in *fuse.WriteIn, wasAtEnd bool) bool {
	readKernelSize := sync.OnceValues(func() (uint64, bool) { return s.readKernelSize(ctx, &in.InHeader) })
	if in.Flags&unix.O_APPEND == 0 {
		if wasAtEnd {
			return true
		} else if size, isKnown := readKernelSize(); isKnown && size == in.Offset {
			return true
		}
	}
	return mayOverrideAppend(in, slices.Concat(s.listRingSubmissions(in.Pid, in.NodeId)...), readKernelSize)
}

// mayBeCut reports whether a WRITE is full, or can be a piece of a call with many buffers. A call of unknown length
// counts only with isAtEnd, where it can be an append.
func mayBeCut(ctx context.Context, in *fuse.WriteIn, isAtEnd bool) bool {
	if in.Size < minCutRequestBytes || int(in.Size) >= fullRequestBytes {
		return in.Size >= minCutRequestBytes
	}
	call, isKnown := procinfo.Host.ReadCall(ctx, in.Pid)
	if length := countWriteBytes(call); isKnown && length != 0 {
		return length > uint64(in.Size)
	}
	return isAtEnd
}

// isWriteCall reports whether the arguments of call describe its writes. io_uring can write at the end of any other call, and
// /proc shows an int 0x80 of a 64-bit program with its i386 number, which for no write is one of these.
func isWriteCall(call procinfo.Call) bool {
	return isPlainWrite(call) || call.Number == unix.SYS_IO_SUBMIT || call.IsSplice()
}

func isPlainWrite(call procinfo.Call) bool {
	switch call.Number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		return true
	}
	return false
}

func isAppend(isAppendDescriptor bool, callFlags uint32) bool {
	return callFlags&unix.RWF_APPEND != 0 || (isAppendDescriptor && callFlags&unix.RWF_NOAPPEND == 0)
}

// classifyWrite reports whether a WRITE that belongs to one of submissions is an append, and the length of its call
// for a vfs.AppendCall. With several appends that is unknown, because no request names its submission.
func classifyWrite(in *fuse.WriteIn, submissions iter.Seq[submission], isAppendDescriptor bool) (_ bool, appendBytes uint64) {
	hasAppend := false
	for write := range submissions {
		switch {
		case write.kind != writeSubmission:
		case isAppend(isAppendDescriptor, write.flags):
			if appendBytes = write.certainBytes; hasAppend {
				appendBytes = getUnknownCallLength(in)
			}
			hasAppend = true
		case in.Offset == write.offset || (in.Offset > write.offset && in.Offset < write.offset+write.certainBytes):
			return false, 0
		}
	}
	return isAppendDescriptor || hasAppend, appendBytes
}

// mayOverrideAppend reports whether in can come from an io_uring entry whose flags override the descriptor's O_APPEND.
// If another entry fits as well, the offset decides: that of an append is the kernel's size.
func mayOverrideAppend(in *fuse.WriteIn, entries []submission, readKernelSize func() (size uint64, isKnown bool)) bool {
	isAppendDescriptor := in.Flags&unix.O_APPEND != 0
	hasEntry := func(appends bool) bool {
		return slices.ContainsFunc(entries, func(e submission) bool {
			if e.kind != writeSubmission || isAppend(isAppendDescriptor, e.flags) != appends {
				return false
			}
			return (appends && e.mayHavePiece(in.Size)) || (!appends && e.maySend(in.Offset, in.Size, in.Offset))
		})
	}
	if hasOverride := hasEntry(!isAppendDescriptor); !hasOverride || !hasEntry(isAppendDescriptor) {
		return hasOverride
	}
	size, isKnown := readKernelSize()
	return !isKnown || (in.Offset == size) != isAppendDescriptor
}

// getWriteFlags returns the RWF flags of the call.
func getWriteFlags(call procinfo.Call) uint32 {
	if call.Number != unix.SYS_PWRITEV2 {
		return 0
	}
	return uint32(call.Arguments[5])
}

// countWriteBytes returns the length of a write call, or 0 if it is unknown.
func countWriteBytes(call procinfo.Call) uint64 {
	switch call.Number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		return min(call.Arguments[2], maxCallBytes)
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		return locateMemory(call, call.Arguments[1], call.Arguments[2], true).countBytes()
	}
	return 0
}
