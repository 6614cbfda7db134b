package vfs

import (
	"context"
	"syscall"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
)

// RefreshAfterOpen is kernelcopy.Manager.RefreshAfterOpen.
func (h *Handle) RefreshAfterOpen(ctx context.Context) error {
	if !h.IsSubscribed() {
		return nil
	}
	return h.fs.session.Load().kernel.RefreshAfterOpen(ctx, &h.inode.kernel)
}

// StartInvalidatingCall is kernelcopy.File.StartInvalidatingCall.
func (h *Handle) StartInvalidatingCall(thread uint32) {
	h.inode.kernel.StartInvalidatingCall(thread)
}

// TryStartInvalidatingCall is kernelcopy.File.TryStartInvalidatingCall.
func (h *Handle) TryStartInvalidatingCall(thread uint32) bool {
	return h.inode.kernel.TryStartInvalidatingCall(thread)
}

// UpdateKernelCopy is kernelcopy.Manager.UpdateKernelCopy.
func (fs *FileSystem) UpdateKernelCopy(ctx context.Context, file *Attributes, classify func() AttributeUse, update func(KernelUpdate) (bool, error)) error {
	n := fs.table.acquire(file.Inode)
	defer fs.table.release(n)
	return fs.session.Load().kernel.UpdateKernelCopy(ctx, &n.kernel, file, classify, update)
}

// NoteInodeLockHolder is kernelcopy.File.NoteInodeLockHolder.
func (fs *FileSystem) NoteInodeLockHolder(number uint64) {
	n := fs.table.acquire(number)
	defer fs.table.release(n)
	n.kernel.NoteInodeLockHolder()
}

// NoteInodeLockHolder is kernelcopy.File.NoteInodeLockHolder.
func (h *Handle) NoteInodeLockHolder() { h.inode.kernel.NoteInodeLockHolder() }

// StartWriteRequest is kernelcopy.File.StartWriteRequest.
func (h *Handle) StartWriteRequest(thread uint32) {
	h.inode.kernel.StartWriteRequest(thread)
}

// WatchCall is kernelcopy.File.WatchCall.
func (fs *FileSystem) WatchCall(number uint64, watch func() kernelcall.Inspector) {
	n := fs.table.acquire(number)
	defer fs.table.release(n)
	n.kernel.WatchCall(watch)
}

// NeedsSizeCheck precedes a GETATTR or LOOKUP reply with file. If it reports true, the caller must either call
// SetKernelSize, or make the kernel ignore the reply.
func (fs *FileSystem) NeedsSizeCheck(file *Attributes) bool {
	if file.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return false
	}
	n := fs.table.acquire(file.Inode)
	defer fs.table.release(n)
	return n.kernel.NeedsSizeCheck(file.Size)
}

// SetKernelSize is kernelcopy.Manager.SetKernelSize.
func (fs *FileSystem) SetKernelSize(ctx context.Context, file *Attributes, mayWait bool) (isLimited bool, err error) {
	n := fs.table.acquire(file.Inode)
	defer fs.table.release(n)
	return fs.session.Load().kernel.SetKernelSize(ctx, &n.kernel, file, mayWait)
}

// PrepareRefreshReply is kernelcopy.Manager.PrepareRefreshReply.
func (fs *FileSystem) PrepareRefreshReply(ctx context.Context, file *Attributes, readKernelSize func() (size uint64, isKnown bool), stat OwnStat) error {
	if file.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return nil
	}
	n := fs.table.acquire(file.Inode)
	defer fs.table.release(n)
	return fs.session.Load().kernel.PrepareRefreshReply(ctx, &n.kernel, file, readKernelSize, stat)
}

// NoteExpiredPages is kernelcopy.File.NoteExpiredPages.
func (h *Handle) NoteExpiredPages() {
	h.inode.kernel.NoteExpiredPages()
}

// StartTruncationRequest is kernelcopy.Manager.StartTruncationRequest.
func (fs *FileSystem) StartTruncationRequest(number uint64, interrupt func()) (finish func()) {
	n := fs.table.acquire(number)
	finishRequest := n.kernel.StartTruncationRequest(func() *kernelcopy.Manager { return fs.session.Load().kernel }, interrupt)
	return func() {
		finishRequest()
		fs.table.release(n)
	}
}

// fileContent implements kernelcopy.Content, inodelock.Handles and filedata.Handles.
type fileContent struct{ inode *inode }

func (c fileContent) GetLatestSize() (*meta.Inode, uint64) {
	return c.inode.appends.GetLatestSize(c.GetWorkingRecord)
}

func (c fileContent) GetWorkingRecord() *meta.Inode { return c.inode.data.GetWorkingRecord() }
func (c fileContent) HasUnpublishedWrites() bool    { return c.inode.data.HasUnpublishedWrites() }
func (c fileContent) HasPendingAppends() bool       { return c.inode.appends.IsPending() }
func (c fileContent) CountWriters() int             { return c.inode.open.countWriters() }
func (c fileContent) IsAwaitingPiece() bool         { return c.inode.split.IsAwaitingPiece() }
func (c fileContent) IsOpen() bool                  { return c.inode.open.countHandles() > 0 }
func (c fileContent) AllowsWritableMapping() bool   { return c.inode.allowsWritableMapping() }
func (c fileContent) NeedsWriterHasPages() bool     { return c.inode.needsWriterHasPages() }
func (c fileContent) MayHaveWritableMapping() bool  { return c.inode.mayHaveWritableMapping() }
func (c fileContent) EndSplitWrite()                { c.inode.split.End() }

func (c fileContent) HasReadableHandle() bool {
	return c.inode.open.hasHandle(func(h *Handle) bool { return !h.options.IsWriteOnly })
}
