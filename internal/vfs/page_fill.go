package vfs

import (
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/internal/wait"
)

const pausedFillRetryDelay = 20 * time.Millisecond

// ReadPages is Read for the pages of a mapping. The caller has locked the pages, and none of them is valid.
func (h *Handle) ReadPages(ctx context.Context, offset uint64, destination []byte) (int, error) {
	fill := pageset.Range{Offset: offset, Length: uint64(len(destination))}
	return h.fs.kernelCopies.RunFill(ctx, &h.inode.kernel, fill, func(ctx context.Context, isReadahead bool) (int, error) {
		length, err := h.readPagesInAnySession(ctx, offset, destination, isReadahead)
		if isReadahead && errors.Is(err, ErrSuspended) {
			return 0, kernelcopy.ErrRefusedReadahead
		}
		return length, err
	})
}

// readPagesInAnySession outlasts the loss of a session, because an error would be SIGBUS for a handle that has lost nothing.
func (h *Handle) readPagesInAnySession(ctx context.Context, offset uint64, destination []byte, isReadahead bool) (int, error) {
	for {
		s := h.fs.session.Load()
		length, err := h.tryReadPages(ctx, offset, destination, isReadahead)
		if err == nil {
			err = h.inode.open.executions.Verify(ctx, h.fs.client, h.inode.GetRecord())
		}
		if errors.Is(err, quota.ErrFillsPaused) {
			if err := wait.Sleep(ctx, pausedFillRetryDelay); err != nil {
				return 0, err
			}
			continue
		} else if err == nil || s.Lifetime.Err() == nil || h.getFailure() != nil {
			return length, err
		}
		select {
		case <-s.replaced:
		case <-h.fs.lifetime.Done():
			return 0, err
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}
