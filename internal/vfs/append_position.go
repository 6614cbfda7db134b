package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// The kernel takes the position after an append from its own size of the file, before it sends the request. So a handle that appends
// is subscribed like one that reads, and no other node's fsync or close of an append returns before this kernel has its size.

// subscribe makes h count as a reader of its file until Close.
func (h *Handle) subscribe() {
	if !h.isSubscribed.Swap(true) {
		h.inode.subscription.AddReader(h.options.PID, !h.options.IsWriteOnly)
	}
}

// IsSubscribed reports whether other nodes give the kernel each size of the file, at least until Close.
func (h *Handle) IsSubscribed() bool { return h.isSubscribed.Load() }

// SubscribeForAppend precedes the first append through a write-only handle that was opened without O_APPEND. It returns once the
// kernel has the current size, and reports whether that is the offset of the append.
func (h *Handle) SubscribeForAppend(ctx context.Context, offset uint64) (isCurrent bool, err error) {
	s, err := h.getSession(ctx)
	if err != nil {
		return false, err
	}
	n := h.inode
	h.subscribe()
	if err := s.subscriptions.SubscribeForOpen(ctx, &n.subscription); err != nil {
		return false, err
	}
	// The creator of a new output tests for no subscriber until it is probed. The append must recall its lock anyway.
	if record := n.GetRecord(); record != nil && s.transactions.IsOtherMember(record.Writer) {
		if err := n.probeWriters(ctx, s, meta.NewFile); err != nil {
			return false, err
		}
	}
	if err := s.kernel.Refresh(ctx, &n.kernel); err != nil {
		return false, err
	}
	return !n.kernel.HasRefreshedToOtherSize(offset), nil
}
