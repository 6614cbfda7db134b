package fusefs

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs"
)

// minCutRequestBytes is the least length of a WRITE that the kernel has cut from a vector. Each buffer takes one of its pages.
var minCutRequestBytes = uint32(transport.MaxTransferBytes / unix.Getpagesize())

var callSeed = maphash.MakeSeed()

// errUnknownWriteFlags reports that an io_uring write may have a flag that overrides its descriptor's O_APPEND.
var errUnknownWriteFlags = errors.New("the write may have RWF_APPEND or RWF_NOAPPEND")

// applyWriteCall corrects options.IsAppend, which is the descriptor's O_APPEND, and sets options.Call. Only the
// arguments of the call in which the thread is blocked can change where the data goes.
func (s *Server) applyWriteCall(ctx context.Context, in *fuse.WriteIn, options *vfs.WriteOptions) error {
	readCall := procinfo.Host.ReadCall
	if in.Flags&unix.O_DIRECT != 0 { // The write can be asynchronous.
		readCall = procinfo.Host.ReadLatestCall
	}
	call, isKnown := readCall(ctx, in.Pid)
	var length uint64
	switch {
	case !isKnown || call.Number == unix.SYS_IO_URING_ENTER:
		if err := ctx.Err(); err != nil {
			return err
		}
		entries := slices.Concat(s.listRingSubmissions(in.Pid, in.NodeId)...)
		if mayOverrideAppend(in, entries, func() (uint64, bool) { return s.readKernelSize(ctx, &in.InHeader) }) {
			return errUnknownWriteFlags
		}
		// Hidden threads all have the id 0, and the lock owner tells their processes apart.
		call = procinfo.Call{Thread: in.Pid, Arguments: [6]uint64{in.Fh, in.LockOwner}}
		if int(in.Size) >= fullRequestBytes || (len(entries) == 0 && in.Size >= minCutRequestBytes) ||
			slices.ContainsFunc(entries, func(e submission) bool { return e.mayBeCutAt(in.Size) }) {
			length = vfs.UnboundedLength
		}
	case call.Number == unix.SYS_IO_SUBMIT:
		options.IsAppend, length = classifyWrite(in, s.listSubmittedTransfers(call, in.NodeId, writeSubmission), options.IsAppend)
	default:
		if options.IsAppend = isAppend(options.IsAppend, getWriteFlags(call)); options.IsAppend {
			length = countWriteBytes(call)
		}
	}
	if options.IsAppend {
		options.Call = vfs.AppendCall{ID: maphash.Comparable(callSeed, call), Length: length}
	}
	return nil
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
			hasAppend, appendBytes = true, appendBytes+write.certainBytes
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
		return listBuffers(call, call.Arguments[1], call.Arguments[2], true).countBytes()
	}
	return 0
}
