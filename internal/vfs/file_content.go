package vfs

import "github.com/leasefs/leasefs/internal/meta"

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
func (c fileContent) IsAwaitingRelease() bool       { return c.inode.isAwaitingRelease() }
func (c fileContent) NeedsWriterHasPages() bool     { return c.inode.needsWriterHasPages() }
func (c fileContent) MayHaveWritableMapping() bool  { return c.inode.mayHaveWritableMapping() }
func (c fileContent) EndSplitWrite()                { c.inode.split.End() }

func (c fileContent) HasReadableHandle() bool {
	return c.inode.open.hasHandle(func(h *Handle) bool { return !h.options.IsWriteOnly })
}
