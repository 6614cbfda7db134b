package vfs

import "context"

// MayAppendAtOldSize reports whether h appends, and the kernel is not told of other nodes' changes of the size. The
// kernel computes the position after an append from its own size, and no reply can correct that.
func (h *Handle) MayAppendAtOldSize() bool { return h.options.IsAppend && h.options.IsWriteOnly }

// RefreshKernelSize returns once the kernel's size of an open file is from after the start of the call.
func (fs *FileSystem) RefreshKernelSize(ctx context.Context, number uint64) error {
	n := fs.table.acquire(number)
	defer fs.table.release(n)
	return fs.session.Load().kernel.Refresh(ctx, &n.kernel)
}
