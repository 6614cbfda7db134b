package fusefs

import (
	"context"
	"hash/maphash"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/vfs"
)

var callSeed = maphash.MakeSeed()

// applyWriteCall corrects options.IsAppend, which is the descriptor's O_APPEND, and sets options.Call.
func (s *Server) applyWriteCall(ctx context.Context, in *fuse.WriteIn, options *vfs.WriteOptions) error {
	call, isKnown := procinfo.Host.ReadCall(ctx, in.Pid)
	var length uint64
	switch {
	case !isKnown || call.Number == unix.SYS_IO_URING_ENTER:
		if err := ctx.Err(); err != nil {
			return err
		}
		entries := s.listRingSubmissions(in.Pid, in.NodeId)
		options.IsAppend = isRingAppend(in, entries, options.IsAppend)
		// Hidden threads all have the id 0, and the lock owner tells their processes apart.
		call = procinfo.Call{Thread: in.Pid, Arguments: [6]uint64{in.Fh, in.LockOwner}}
		if int(in.Size) >= fullRequestBytes || slices.ContainsFunc(entries, func(e submission) bool { return e.mayBeCutAt(in.Size) }) {
			length = vfs.UnboundedLength
		}
	case call.Number == unix.SYS_IO_SUBMIT:
		options.IsAppend, length = classifyWrite(in, s.listSubmittedWrites(call, in.NodeId), options.IsAppend)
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

// isRingAppend is classifyWrite for an io_uring worker or a hidden caller. The queue may lack the write's own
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
		return listBuffers(call.Thread, call.Arguments[1], call.Arguments[2], true).countBytes()
	}
	return 0
}
