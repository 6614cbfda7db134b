package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// lockIfCached publishes this node's shared appends, unless they are retained. It then reports whether the inode is under a
// valid lock, and if so returns with its mutex held.
func (s *session) lockIfCached(ctx context.Context, n *inode) (bool, error) {
	if err := n.tryPublishAppends(ctx, s); err != nil {
		return false, err
	}
	return s.metadata.LockIfCached(ctx, &n.Inode)
}

// getRecord returns the current record of an inode, including changes buffered on this node.
func (s *session) getRecord(ctx context.Context, n *inode) (*meta.Inode, error) {
	if isCached, err := s.lockIfCached(ctx, n); err != nil {
		return nil, err
	} else if isCached {
		defer n.mutex.Unlock()
		return n.getWorkingRecord().Clone(), nil
	}
	return s.metadata.GetUnlockedRecord(ctx, &n.Inode)
}
