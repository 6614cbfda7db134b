package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// A store to a mapping sends no request, and munmap and exit wait for none that publishes it. So the published
// version does not answer for a file whose writer has pages in its kernel. That writer sets meta.Inode.WriterHasPages
// once it has both a page and a handle that allows a writable mapping, and a read, stat or seek on another node then recalls its lock.

// commitWriterHasPages requires the inode's mutex and the exclusive lock. It does nothing unless n.needsWriterHasPages.
func (s *session) commitWriterHasPages(n *inode) error {
	if !n.needsWriterHasPages() {
		return nil
	}
	if s.fs.config.Kernel.HoldConnection(n.GetNumber(), n.mayHaveWritableMapping); n.GetRecord().WriterHasPages {
		return nil
	}
	return s.data.CommitWriterState(&n.data, func(record *meta.Inode) { record.WriterHasPages = true })
}

// getAttributesWithStores is appendbuffer.Appender.GetAttributes after the stores to other nodes' mappings that preceded the call.
func (s *session) getAttributesWithStores(ctx context.Context, n *inode) (Attributes, error) {
	attributes, err := s.appender.GetAttributes(ctx, &n.appends)
	if err != nil || !s.transactions.IsOtherMember(attributes.MappedWriter) {
		return attributes, err
	}
	if err := s.inodeLocks.RecallMappedWriter(ctx, &n.lock, attributes.MappedWriter); err != nil {
		return Attributes{}, err
	}
	return s.appender.GetAttributes(ctx, &n.appends)
}

// GetAttributesForRefresh is GetAttributes for this process's own request, which needs only the size and permissions.
// It recalls no mapped writer, whose truncation may be waiting for that refresh with writeback suspended.
func (fs *FileSystem) GetAttributesForRefresh(ctx context.Context, number uint64) (Attributes, error) {
	s, n, err := fs.acquireInode(ctx, number)
	if err != nil {
		return Attributes{}, err
	}
	defer fs.table.release(n)
	return s.appender.GetAttributesForRefresh(ctx, &n.appends)
}

// getViewWithStores is the same for metacache.Cache.GetView. It replaces the caller's hold on the horizon, because the writer may need
// freed space.
func (s *session) getViewWithStores(ctx context.Context, n *inode, firstExtentBlock, endExtentBlock uint64, hold *alloc.Hold) (*metacache.View, error) {
	v, err := s.metadata.GetView(ctx, &n.Inode, firstExtentBlock, endExtentBlock)
	if err != nil || !s.transactions.IsOtherMember(v.Record.GetMappedWriter()) {
		return v, err
	}
	s.horizon.Release(*hold)
	err = s.inodeLocks.RecallMappedWriter(ctx, &n.lock, v.Record.Writer)
	if *hold = s.horizon.Acquire(); err != nil {
		return nil, err
	}
	return s.fs.table.ReadView(ctx, &n.Inode, firstExtentBlock, endExtentBlock)
}

// publishStoresBeforeNewName is ReleaseIfMapped for a rename or link, for which the kernel writes no page back. The release marks
// the file if a writeback fails, and continues after ctx has ended.
func (s *session) publishStoresBeforeNewName(ctx context.Context, n *inode, isRename bool) error {
	if n.kernel.MayHaveDirtyPages() {
		if err := s.runDetached(ctx, n, func() error { return s.inodeLocks.ReleaseIfMapped(&n.lock) }); err != nil {
			return err
		}
	}
	if !n.completeness.NoteNewName(isRename) {
		return nil
	}
	return s.storeCompleteness(ctx, n, filedata.KeepLock)
}
