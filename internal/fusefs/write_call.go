package fusefs

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// x32Bit marks the number of a call with the x32 ABI, whose arguments the node does not decode.
const x32Bit = 1 << 30

// maxInlineFaultBytes is the longest call whose pages take less time to read than an isolated thread takes to start.
const maxInlineFaultBytes = 16 << 20

// writePlacement says where the data of a write goes.
type writePlacement int

const (
	atOffset writePlacement = iota
	atEnd
	// atOffsetIfUnambiguous is for a write that may be an append. It fails unless both have the same result.
	atOffsetIfUnambiguous
)

func selectPlacement(isAppend bool) writePlacement {
	if isAppend {
		return atEnd
	}
	return atOffset
}

// writeCall is what the first WRITE of a call leaves out. That request has the flags of the descriptor but not RWF_APPEND or
// RWF_NOAPPEND, its offset for an append is the size that the kernel last saw, and nothing shows that more pieces follow.
type writeCall struct {
	placement writePlacement
	// length is the sum of all pieces.
	length uint64
	// memory is valid if there are several pieces.
	memory        transferMemory
	isSynchronous bool
	// ringTransfers is for ringProgress.noteReply.
	ringTransfers []ringTransfer
}

// describeWrite returns the call whose first request is r. It can read the caller's memory.
func (s *Server) describeWrite(ctx context.Context, file *openFile, header *fuse.InHeader, origin transferOrigin, r transferRequest) (writeCall, error) {
	write, err := s.describeWriteOfCall(ctx, file, header, origin, r)
	// A thread that dumps core still shows the call that its signal has interrupted.
	if (err != nil || write.length != uint64(r.length)) && s.proc.IsDumpingCore(r.thread) {
		return describeKernelWrite(r), nil
	}
	return write, err
}

// describeKernelWrite is for a splice, a core dump or a loop device, for which the kernel passes no flags.
func describeKernelWrite(r transferRequest) writeCall {
	return writeCall{placement: selectPlacement(r.hasAppendFlag()), length: uint64(r.length)}
}

func (s *Server) describeWriteOfCall(ctx context.Context, file *openFile, header *fuse.InHeader, origin transferOrigin, r transferRequest) (writeCall, error) {
	call := origin.call
	switch {
	case origin.isRing:
		return s.describeRingWrite(ctx, file, header, r)
	case call.Number == unix.SYS_IO_SUBMIT:
		return s.describeSubmittedWrite(call, r)
	case call.Number&x32Bit != 0:
		return writeCall{}, errUnidentifiedTransfer
	case !call.IsWrite():
		return describeKernelWrite(r), nil
	}
	write := writeCall{placement: selectPlacement(isAppend(r.hasAppendFlag(), getWriteFlags(call))), length: uint64(r.length)}
	write.memory = s.locateMemory(call, call.Arguments[1], call.Arguments[2], call.HasVector())
	if write.memory.isVector && (r.length < minCutRequestBytes || !mayExceedOneRequest(uint64(r.length), write.memory.countBuffers())) {
		return write, nil
	} else if write.length = write.memory.countBytes(); write.length < uint64(r.length) {
		return writeCall{}, unix.EFAULT // The caller has changed its vector.
	}
	return write, nil
}

// getWriteFlags returns the RWF flags of the call.
func getWriteFlags(call procinfo.Call) uint32 {
	if call.Number != unix.SYS_PWRITEV2 {
		return 0
	}
	return uint32(call.Arguments[5])
}

// admitSplitWrite precedes the first of several pieces, and returns the length of the call. The node keeps the file's lock until
// the last piece, so the kernel must neither end the call early nor wait for a page of its buffers in between.
func (s *Server) admitSplitWrite(ctx context.Context, write writeCall, r transferRequest) (length uint64, err error) {
	// The kernel shortens the call to the caller's RLIMIT_FSIZE, and has checked that r is below it.
	length = max(min(write.length, s.proc.ReadFileSizeLimit(ctx, r.thread)-r.offset), uint64(r.length))
	buffers := sliceBuffers(write.memory.listBuffers(), uint64(r.length), length)
	defer s.device.SuspendMemoryLimit()()
	faultIn := func() error {
		// A copy costs the caller memory, and a stalled overwrite gives up the lock after a moment.
		if err := s.proc.FaultInBuffers(r.thread, buffers); err != nil || write.placement != atEnd {
			return err
		}
		return s.proc.ReplaceZeroPages(r.thread, buffers)
	}
	if length <= maxInlineFaultBytes && s.proc.HasOnlyAnonymousPages(r.thread, buffers) {
		return length, faultIn()
	}
	exit, err := runOnIsolatedThread(ctx, faultIn)
	exit()
	return length, err
}
