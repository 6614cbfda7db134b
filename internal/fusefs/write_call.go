package fusefs

import (
	"context"
	"hash/maphash"
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/vfs"
)

// maxBufferCount is UIO_MAXIOV.
const maxBufferCount = 1024

var (
	// maxCallBytes is MAX_RW_COUNT.
	maxCallBytes = uint64(1<<31 - unix.Getpagesize())
	callSeed     = maphash.MakeSeed()
)

// applyWriteCall corrects options.IsAppend, which is the descriptor's O_APPEND, and sets options.Call.
func (s *Server) applyWriteCall(ctx context.Context, in *fuse.WriteIn, options *vfs.WriteOptions) error {
	call, isKnown := readSystemCall(ctx, in.Pid)
	var length uint64
	switch {
	case !isKnown || call.number == unix.SYS_IO_URING_ENTER:
		if err := ctx.Err(); err != nil {
			return err
		}
		options.IsAppend = s.isRingAppend(in, options.IsAppend)
		// Hidden threads all have the id 0, and the lock owner tells their processes apart.
		call = systemCall{thread: in.Pid, arguments: [6]uint64{in.Fh, in.LockOwner}}
		if int(in.Size) >= fullRequestBytes {
			length = vfs.UnboundedLength
		}
	case call.number == unix.SYS_IO_SUBMIT:
		options.IsAppend, length = classifyWrite(in, s.listSubmittedWrites(call, in.NodeId), options.IsAppend)
	default:
		if options.IsAppend = isAppend(options.IsAppend, call.getWriteFlags()); options.IsAppend {
			length = call.countWriteBytes()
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
			hasAppend, appendBytes = true, appendBytes+write.length
		case in.Offset == write.offset || (in.Offset > write.offset && in.Offset < write.offset+write.length):
			return false, 0
		}
	}
	return isAppendDescriptor || hasAppend, appendBytes
}

// isRingAppend is classifyWrite for an io_uring worker or a hidden caller. The queue may lack the write's own
// entry, so in doubt the offset decides: that of an append is the kernel's size.
func (s *Server) isRingAppend(in *fuse.WriteIn, isAppendDescriptor bool) bool {
	submissions := s.listRingSubmissions(in.Pid, in.NodeId)
	if appends, _ := classifyWrite(in, submissions, isAppendDescriptor); appends == isAppendDescriptor {
		return appends
	}
	size := readKernelCopy(submissions[0].path).size
	if isAppendDescriptor {
		return in.Offset == size
	}
	return in.Offset == size || !slices.ContainsFunc(submissions, func(e submission) bool { return e.kind == writeSubmission && !isAppend(false, e.flags) })
}

// getWriteFlags returns the RWF flags of the call.
func (c systemCall) getWriteFlags() uint32 {
	if c.number != unix.SYS_PWRITEV2 {
		return 0
	}
	return uint32(c.arguments[5])
}

// countWriteBytes returns the length of a write call, or 0 if it is unknown.
func (c systemCall) countWriteBytes() uint64 {
	switch c.number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		return min(c.arguments[2], maxCallBytes)
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		return countVectorBytes(c.thread, c.arguments[1], c.arguments[2])
	}
	return 0
}

func countVectorBytes(thread uint32, address, bufferCount uint64) (total uint64) {
	for _, buffer := range readCallerMemory[unix.RemoteIovec](thread, address, min(bufferCount, maxBufferCount)) {
		total += min(uint64(buffer.Len), maxCallBytes)
	}
	return min(total, maxCallBytes)
}

// readCallerMemory returns an array from the memory of thread, or nil if it is not readable.
func readCallerMemory[Element uint64 | unix.RemoteIovec | controlBlock | ringEntry](thread uint32, address, count uint64) []Element {
	elements := make([]Element, count)
	length := len(elements) * int(unsafe.Sizeof(*new(Element)))
	destination := unix.Iovec{Base: (*byte)(unsafe.Pointer(unsafe.SliceData(elements))), Len: uint64(length)}
	source := unix.RemoteIovec{Base: uintptr(address), Len: length}
	if readBytes, err := unix.ProcessVMReadv(int(thread), []unix.Iovec{destination}, []unix.RemoteIovec{source}, 0); err != nil || readBytes < length {
		return nil
	}
	return elements
}
