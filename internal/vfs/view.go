package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// getRecord returns the current record of an inode, including changes buffered on this node.
func (s *session) getRecord(ctx context.Context, n *inode) (*meta.Inode, error) {
	if isCached, err := s.inodeLocks.LockIfCached(ctx, &n.lock); err != nil {
		return nil, err
	} else if isCached {
		defer n.Mutex.Unlock()
		return n.data.GetWorkingRecord().Clone(), nil
	}
	return s.metadata.GetUnlockedRecord(ctx, &n.Inode)
}
