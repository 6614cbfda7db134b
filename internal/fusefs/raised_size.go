package fusefs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

// While the node's validity has lapsed, the watchdog raises the kernel's size of read-only files, so that no call ends at the old one without
// a request. The code here keeps that size from reaching a program once the node answers again; see mountstate.State.GetSizeRaiseCount.

const sizeRaisePollInterval = time.Millisecond

type sizeRaises struct {
	// mutex serializes the writes of notedCount.
	mutex      sync.Mutex
	notedCount atomic.Uint64
	// isInherited means that the watchdog of an earlier process has made a raise.
	isInherited atomic.Bool
}

// noteSizeRaises returns the number of raises of which the file system knows.
func (s *Server) noteSizeRaises() uint64 {
	r := &s.sizeRaises
	if s.state == nil { // A test has no watchdog.
		return 0
	} else if count := s.state.GetSizeRaiseCount(); count == r.notedCount.Load() {
		return count
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := s.state.GetSizeRaiseCount()
	if count != r.notedCount.Load() {
		for _, file := range s.operations.files.list() {
			file.GetKernelCopy().NoteForeignRaise()
		}
		r.notedCount.Store(count)
	}
	return count
}

func (s *Server) waitForSizeRaise(ctx context.Context) error {
	for s.noteSizeRaises()%2 == 1 {
		if err := wait.Sleep(ctx, sizeRaisePollInterval); err != nil {
			return err
		}
	}
	return nil
}

// runRequestBetweenSizeRaises is runRequest, but repeats a request that a raise has overlapped, if the kernel uses its size after the reply.
// For such a request it returns the file's handle, and otherwise nil. The caller must then write the reply itself, and call FinishSizeReply.
func (s *Server) runRequestBetweenSizeRaises(cancel <-chan struct{}, e *exchange) (_ fuse.Status, sizeHandle *uint64) {
	// These two precede the waits of runRequest, after which the RENAME of an exchange could get EINTR.
	if status, isAnswered := s.operations.tryAnswerExchange(interruption(cancel), e); isAnswered {
		return status, nil
	} else if s.isRefusedAsReadOnly(e.request) {
		return fuse.EROFS, nil
	}
	for {
		raiseCount := s.noteSizeRaises()
		status := s.runRequest(cancel, e)
		if handle, seekThread, usesSize := findSizeUse(e); !usesSize || !status.Ok() || s.state == nil {
			return status, nil
		} else if s.state.TryStartSizeReply(handle, raiseCount, seekThread) {
			return status, new(handle)
		} else if err := s.waitForSizeRaise(interruption(cancel)); err != nil {
			return toStatus(err), nil
		}
	}
}

// findSizeUse reports whether e is a short page fill or the GETATTR of a seek.
func findSizeUse(e *exchange) (handle uint64, seekThread uint32, usesSize bool) {
	switch e.request.GetHeader().Opcode {
	case transport.OpRead:
		in := transport.CastPrefix[fuse.ReadIn](e.request)
		return in.Fh, 0, in.ReadFlags&fuse.READ_LOCKOWNER == 0 && len(e.content) < int(in.Size)
	case transport.OpGetAttributes:
		in := transport.CastPrefix[fuse.GetAttrIn](e.request)
		return in.Fh(), in.Pid, in.Flags()&fuse.FUSE_GETATTR_FH != 0
	}
	return 0, 0, false
}

// lowerSizeForWriter follows the registration of a writable file, after which the watchdog starts no raise of its size.
func (s *Server) lowerSizeForWriter(ctx context.Context, file *openFile) error {
	if err := s.waitForSizeRaise(ctx); err != nil {
		return err
	}
	return s.operations.fs.GetKernelCopies().UndoForeignRaises(ctx, file.GetKernelCopy())
}

// receiveInterrupt is forwardInterrupt, unless the watchdog's stop of the caller has caused the interrupt. The kernel sends no second one for a signal.
func (s *Server) receiveInterrupt(unique uint64) {
	if s.state == nil || !s.state.IsFreezing() {
		s.forwardInterrupt(unique)
		return
	}
	go func() {
		for thread, _, isRunning := s.device.FindCaller(unique); isRunning && !s.proc.HasPendingSignal(thread); _, _, isRunning = s.device.FindCaller(unique) {
			time.Sleep(lockHolderInterval)
		}
		s.forwardInterrupt(unique)
	}()
}
