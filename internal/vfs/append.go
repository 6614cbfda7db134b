package vfs

import (
	"cmp"
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs/appendlog"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/retention"
)

// appendWriter implements appendbuffer.Writer.
type appendWriter struct{ handle *Handle }

func (w appendWriter) GetFailure() error          { return w.handle.getFailure() }
func (w appendWriter) FailIfFull(err error) error { return w.handle.failIfFull(err) }

func (h *Handle) bufferAppend(ctx context.Context, s *session, data []byte, isSynchronous bool) error {
	n := h.inode
	needsPublication, err := s.appender.Append(ctx, &n.appends, appendWriter{h}, data, isSynchronous)
	// A later publication could not drop the last page during a truncation, which suspends writeback.
	if err == nil && (needsPublication || n.kernel.HasPages()) {
		return errors.Join(filedata.IgnoreRetention(s.appender.PublishBeforeReturn(ctx, &n.appends)), h.getFailure())
	}
	return err
}

func (f fileHooks) LockForAppend(ctx context.Context, cached *metacache.Inode, length int, mayShare bool) error {
	s, n := f.session, getInode(cached)
	err := s.kernel.LockForChange(ctx, &n.kernel, mayShare, kernelcopy.ContentChange{Length: uint64(length), IsAppend: true})
	if mayShare && retention.Classify(err) == retention.NoBlocks {
		return cmp.Or(s.inodeLocks.ReopenGate(ctx, &n.lock), appendlog.ErrSharedAppend)
	}
	return err
}

func (f fileHooks) AppendUnderLock(ctx context.Context, cached *metacache.Inode, data []byte, reservation *alloc.Reservation) error {
	s, n := f.session, getInode(cached)
	options := filedata.WriteOptions{ClearsPrivileges: true, IsSynchronous: true, ReservesSpace: true, CallReservation: reservation}
	if err := s.data.BufferWrite(ctx, &n.data, n.data.GetWorkingRecord().Size, data, options); err != nil || n.data.GetBuffer() == nil {
		return err
	}
	return filedata.IgnoreRetention(s.data.Publish(&n.data, filedata.KeepLock, &kv.Operation{}))
}
