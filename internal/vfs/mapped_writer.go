package vfs

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// A store to a mapping sends no request, and munmap and exit wait for none that publishes it. So the published
// version does not answer for a file whose writer has pages in its kernel. That writer sets meta.Inode.WriterHasPages
// once it has both a page and a handle that allows a writable mapping, and a read, stat or seek on another node then recalls its lock.

// lockForWritablePages returns with the inode's mutex and the exclusive lock held, after commitWriterHasPages.
func (s *session) lockForWritablePages(ctx context.Context, n *inode) error {
	n.isLockingForFill.Store(true)
	defer n.isLockingForFill.Store(false)
	if err := s.waitForAppends(ctx, n); err != nil {
		return err
	}
	if err := s.lockExclusive(ctx, n, false); err != nil {
		return err
	}
	err := s.commitWriterHasPages(n)
	if err != nil {
		n.mutex.Unlock()
	}
	return err
}

// commitWriterHasPages requires the inode's mutex and the exclusive lock. It does nothing unless n.allowsWritableMapping.
func (s *session) commitWriterHasPages(n *inode) error {
	if !n.allowsWritableMapping() {
		return nil
	}
	if s.fs.config.Kernel.HoldConnection(n.number, n.mayHaveWritableMapping); n.record.Load().WriterHasPages {
		return nil
	}
	return s.commitWriterState(n, func(record *meta.Inode) { record.WriterHasPages = true })
}

// getAttributesWithStores is getAttributes after the stores to other nodes' mappings that preceded the call.
func (s *session) getAttributesWithStores(ctx context.Context, n *inode) (Attributes, error) {
	attributes, err := s.getAttributes(ctx, n)
	if err != nil || !s.isOtherMember(attributes.MappedWriter) {
		return attributes, err
	}
	if err := s.recallMappedWriter(ctx, n, attributes.MappedWriter); err != nil {
		return Attributes{}, err
	}
	return s.getAttributes(ctx, n)
}

// GetAttributesForRefresh is GetAttributes for this process's own request, which needs only the size and permissions.
// It recalls no mapped writer, whose truncation may be waiting for that refresh with writeback suspended.
func (fs *FileSystem) GetAttributesForRefresh(ctx context.Context, number uint64) (Attributes, error) {
	s, n, err := fs.enter(ctx, number)
	if err != nil {
		return Attributes{}, err
	}
	defer fs.table.release(n)
	return s.getAttributesForRefresh(ctx, n)
}

// getViewWithStores is the same for getView. It replaces the caller's hold on the horizon, because the writer may need
// freed space.
func (s *session) getViewWithStores(ctx context.Context, n *inode, firstExtentBlock, endExtentBlock uint64, hold *alloc.Hold) (*metacache.View, error) {
	v, err := s.metadata.GetView(ctx, &n.Inode, firstExtentBlock, endExtentBlock)
	if err != nil || !s.isOtherMember(v.Record.GetMappedWriter()) {
		return v, err
	}
	s.horizon.Release(*hold)
	err = s.recallMappedWriter(ctx, n, v.Record.Writer)
	if *hold = s.horizon.Acquire(); err != nil {
		return nil, err
	}
	return s.fs.readView(ctx, n, firstExtentBlock, endExtentBlock)
}

// recallMappedWriter returns once the exclusive lock that writer had before the call has ended.
func (s *session) recallMappedWriter(ctx context.Context, n *inode, writer uint64) error {
	ticket, err := s.locks.WaitForTicket(ctx, n.number, lock.TicketRequest{IsObsolete: func(latest *meta.Inode) bool {
		return latest == nil || latest.GetMappedWriter() != writer
	}})
	if err == nil {
		ticket.Release()
	} else if !errors.Is(err, kv.ErrConflict) {
		return err
	}
	return nil
}

// publishOwnStores writes back this node's dirty pages, and drops them, which alone proves that none is dirty.
func (s *session) publishOwnStores(n *inode) error {
	if !n.kernel.HasPages() || n.getMode() != exclusive {
		return nil
	}
	return s.releaseLock(n)
}

// publishStoresBeforeNewName is publishOwnStores for a rename or link, for which the kernel writes no page back. The release marks
// the file if a writeback fails, and continues after ctx has ended.
func (s *session) publishStoresBeforeNewName(ctx context.Context, n *inode) error {
	if !n.kernel.MayHaveDirtyPages() {
		return nil
	}
	return s.runDetached(ctx, n, func() error { return s.publishOwnStores(n) })
}
