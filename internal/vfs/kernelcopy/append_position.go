package kernelcopy

import "context"

// After an append, the kernel has the larger of two sizes: the end of that append by its own offset, and the size from the last refresh.
// If a refresh has overlapped the call, the first lacks another node's bytes and the second can lack the append. The positions after
// all later appends would be wrong, so such an append repeats the refresh before its reply.

// HasRefreshedToOtherSize reports whether a refresh has given the kernel another size than offset since the last append.
func (n *File) HasRefreshedToOtherSize(offset uint64) bool {
	refreshed := n.refreshedSize.Load()
	return refreshed != 0 && refreshed-1 != offset
}

// MayLackAppend reports whether a refresh can have overlapped the append that the kernel has sent at offset.
func (n *File) MayLackAppend(offset uint64) bool {
	return (n.refreshes.IsRunning() || n.HasRefreshedToOtherSize(offset)) && n.subscription.HasReader()
}

// IncludeAppend follows the buffering of an append that the kernel has sent at offset, and precedes its reply.
func (m *Manager) IncludeAppend(ctx context.Context, n *File, offset uint64) {
	switch {
	case !n.MayLackAppend(offset):
		n.ForgetRefreshedSize(offset)
	case n.subscription.IsRefreshDelegated():
		n.MarkStale()
	default:
		_ = m.Refresh(ctx, n) // The append has taken effect, and a maintenance pass repeats a failed refresh.
	}
}

// ForgetRefreshedSize replaces IncludeAppend for an append at offset that needs no refresh.
func (n *File) ForgetRefreshedSize(offset uint64) { n.refreshedSize.CompareAndSwap(offset+1, 0) }
