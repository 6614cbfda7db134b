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

// Readahead shares the kernel's background slots with writeback and RELEASE, so fills that wait for a dead node could block
// those of all other files. The node therefore refuses some readahead. The kernel ignores that error, and reads such a page
// again, without a slot, when a program needs it.

const (
	// maxWaitingFills is below any kernel's number of slots. Further readahead is refused after excessFillTimeout.
	maxWaitingFills   = 192
	excessFillTimeout = 100 * time.Millisecond

	pausedFillRetryDelay = 20 * time.Millisecond
)

// ReadPages is Read for the kernel's page cache, which backs mappings. The caller has locked the pages, and none of
// them is valid.
func (h *Handle) ReadPages(ctx context.Context, offset uint64, destination []byte) (int, error) {
	defer h.fs.runningFillCount.Add(-1)
	fill, fillContext := pageset.Range{Offset: offset, Length: uint64(len(destination))}, ctx
	isReadahead := h.inode.kernel.StartFill(fill)
	if h.fs.runningFillCount.Add(1) > maxWaitingFills && isReadahead {
		var cancel context.CancelFunc
		fillContext, cancel = context.WithTimeout(ctx, excessFillTimeout)
		defer cancel()
	}
	length, err := h.readPagesInAnySession(fillContext, offset, destination, isReadahead)
	if errors.Is(err, kernelcopy.ErrRefusedReadahead) || (isReadahead && errors.Is(err, ErrSuspended)) || (err != nil && fillContext.Err() != nil && ctx.Err() == nil) {
		h.inode.kernel.NoteRefusedFill(fill)
		return 0, kernelcopy.ErrRefusedReadahead
	}
	return length, err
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
