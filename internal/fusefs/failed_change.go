package fusefs

import (
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
)

// reportFailure is the exit of each request that fails with status. It marks the file of a write, ftruncate or page fault.
func (s *Server) reportFailure(e *exchange, status fuse.Status) {
	header, errno := e.request.GetHeader(), syscall.Errno(status)
	if status == deferredStatus || header.Unique == answeredEarly || e.claim.IsAbandoned() { // After a reply, the handle can belong to another file.
		return
	} else if header.Opcode == transport.OpRead {
		s.reportFailedRead(transport.CastPrefix[fuse.ReadIn](e.request), errno)
		return
	}
	handle, isChange := e.request.FindUncheckedChange()
	if !isChange {
		return
	}
	// A failed fallocate leaves a hint unapplied. The stop has its own report, which depends on the locks of the node.
	isContentChange := header.Opcode == transport.OpWrite || header.Opcode == transport.OpSetAttributes
	if file := s.operations.files.get(handle); file != nil && isContentChange && errno != unix.ENOTCONN && !s.isUnseenFailure(header, errno) {
		file.ReportFailedCall(identifyChange(e.request), errno)
	}
	if errno == unix.ENOTCONN || errno == unix.EIO {
		s.waitForMark(e, errno == unix.ENOTCONN)
	}
}

// isUnseenFailure reports whether no program gets errno: a signal ends its caller, as it could have before the call, or the request is the
// kernel's own truncation after a failed asynchronous write.
func (s *Server) isUnseenFailure(header *fuse.InHeader, errno syscall.Errno) bool {
	return (errno == unix.EINTR && s.isEndedBySignal(header.Pid)) || s.lostLocks.killer.IsKilled(header.Pid) ||
		(header.Opcode == transport.OpSetAttributes && errno == errUnidentifiedTransfer)
}

// isEndedBySignal reports whether thread is known not to return to its program.
func (s *Server) isEndedBySignal(thread uint32) bool {
	return s.proc.IsKilled(thread) || s.proc.IsFatalSignalNext(thread)
}

// reportFailedRead ignores readahead. After its failure, a page fault requests its single page.
func (s *Server) reportFailedRead(in *fuse.ReadIn, errno syscall.Errno) {
	isFault := in.ReadFlags&fuse.READ_LOCKOWNER == 0 && int(in.Size) <= unix.Getpagesize() && errno != kernelcopy.ErrRefusedReadahead && errno != kernelcopy.ErrRefusedSplice
	if file := s.operations.files.get(in.Fh); file != nil && isFault {
		file.ReportFailedFill()
	}
}

// noteTruncationStart lets r, which has the size, count as the repetition of a failed ftruncate.
func (s *Server) noteTruncationStart(r transport.Request) {
	if handle, hasHandle := r.FindUncheckedChange(); hasHandle {
		s.operations.files.get(handle).StartChange(func() completeness.ChangeID { return identifyChange(r) })
	}
}

// identifyChange takes a WRITE or a truncation.
func identifyChange(r transport.Request) completeness.ChangeID {
	if r.GetHeader().Opcode == transport.OpWrite {
		return completeness.IdentifyWrite(r[unsafe.Sizeof(fuse.WriteIn{}):])
	}
	return completeness.IdentifyTruncation(transport.CastPrefix[fuse.SetAttrIn](r).Size)
}
