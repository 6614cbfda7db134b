package vfs

import "context"

// NoteRaisedKernelSize is kernelcopy.File.NoteForeignRaise.
func (h *Handle) NoteRaisedKernelSize() { h.inode.kernel.NoteForeignRaise() }

// LowerRaisedKernelSize is kernelcopy.Manager.UndoForeignRaises.
func (h *Handle) LowerRaisedKernelSize(ctx context.Context) error {
	return h.fs.session.Load().kernel.UndoForeignRaises(ctx, &h.inode.kernel)
}
