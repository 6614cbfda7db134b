package vfs

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
)

// GetErrno returns the errno that a program gets for err, unless that is ErrSuspended or the end of the call's context.
// An errno from the disk arrives wrapped, and is not the outcome of the call.
func GetErrno(err error) syscall.Errno {
	if errno, isErrno := err.(syscall.Errno); isErrno { //nolint:errorlint // See above.
		return errno
	} else if errors.Is(err, syscall.ENOSPC) || errors.Is(err, kv.ErrStoreFull) {
		return syscall.ENOSPC
	}
	return syscall.EIO
}

// reportFailedWrite is the exit of each Write that fails. isRefusal means that a limit has refused it, which leaves h usable.
func (h *Handle) reportFailedWrite(ctx context.Context, err error, data []byte, isSynchronous, isRefusal bool) {
	switch errno := GetErrno(err); {
	case errors.Is(err, ErrAmbiguousOffset), errors.Is(err, ErrSuspended), !errors.Is(err, kv.ErrFenced) && ctx.Err() != nil && errors.Is(err, ctx.Err()):
		// The caller chooses the errno, and reports it.
	case errno == syscall.EIO && isSynchronous: // The caller first learns whether the program is killed with its locks.
	case errno == syscall.EIO:
		h.failUnsynchronizedWrite(err)
	default:
		if errno == syscall.ENOSPC && !isRefusal {
			h.fail(err)
		}
		h.ReportFailedCall(completeness.IdentifyWrite(data), errno)
		h.wasRefused.Store(true)
		h.inode.storeLoss(ctx, h.fs.session.Load()) // Without an entry, no other node would ask for the mark.
	}
	if h.getFailure() != nil {
		h.reportsFailure.Store(true)
	}
}

// failUnsynchronizedWrite fails h, whose later writes would follow a gap, and marks the file. Programs drop the errors of
// such writes, as exit(3) does for the last buffer of stdio.
func (h *Handle) failUnsynchronizedWrite(cause error) {
	h.inode.completeness.NoteWrite(&h.writer)
	h.fail(cause)
	h.inode.completeness.NoteRefusedChange(&h.writer, syscall.EIO) // h may have failed earlier, while it was finished.
}

// ReportUnadmittedWrite follows an unsynchronized write at offset whose admission has failed with err.
func (h *Handle) ReportUnadmittedWrite(offset uint64, err error) {
	if errors.Is(err, kv.ErrFenced) && !h.writer.MustBeSynchronous(offset) {
		h.failUnsynchronizedWrite(err)
	}
}

// ReportFailedCall precedes the failure of a write or ftruncate with errno. A second report of one call has no further effect.
// A truncation can always be repeated, and an immediate mark could wait for the retained writes that have failed it.
func (h *Handle) ReportFailedCall(change completeness.ChangeID, errno syscall.Errno) {
	asksForAnotherCall := slices.Contains([]syscall.Errno{syscall.EINTR, syscall.EAGAIN, syscall.EOPNOTSUPP, syscall.EFAULT}, errno)
	switch {
	case errno == syscall.EFBIG: // No version of the file can have that change.
	case asksForAnotherCall || !change.IsWrite():
		h.inode.completeness.NoteRepeatableFailure(&h.writer, change, errno)
	case errno == syscall.EDQUOT:
		h.inode.completeness.NoteQuotaRefusal(&h.writer, change)
	default:
		h.inode.completeness.NoteRefusedChange(&h.writer, errno)
	}
}

// forgetAcceptedRefusal precedes a write or close. Without it, a log that was emptied or accepted would get its mark again.
func (h *Handle) forgetAcceptedRefusal(ctx context.Context) {
	if !h.wasRefused.Load() || h.inode.completeness.HasLoss() {
		return
	}
	if record, err := h.fs.session.Load().getRecord(ctx, h.inode); err == nil && !completeness.IsMarked(record) {
		h.inode.completeness.ForgetRefusal(&h.writer)
		h.wasRefused.Store(false)
	}
}

// StartChange precedes a write or ftruncate, which may repeat a failed one. It calls identify only in that case.
func (h *Handle) StartChange(identify func() completeness.ChangeID) {
	if h.writer.AwaitsRepetition() {
		h.inode.completeness.NoteChange(&h.writer, identify())
	}
}

// ReportFailedFill precedes the failure of a page fault.
func (h *Handle) ReportFailedFill() { h.inode.completeness.NoteFailedFill(&h.writer) }
