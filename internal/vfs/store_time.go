package vfs

import "context"

// applyStoreTime requires the inode's mutex.
func (n *inode) applyStoreTime(s *session) {
	if n.kernel.HasStoreTime() {
		n.kernel.MoveStoreTime(s.data.OpenBuffer(&n.data).Record)
	}
}

// applyEarlierStoreTime precedes the change to an explicit time, which must replace it.
func (n *inode) applyEarlierStoreTime(ctx context.Context, s *session) error {
	if !n.kernel.HasStoreTime() {
		return nil
	} else if err := s.metadata.LockInode(ctx, &n.Inode); err != nil {
		return err
	}
	defer n.Mutex.Unlock()
	n.applyStoreTime(s)
	return nil
}
