package inodelock

import "context"

// Another node can still buffer appends that it has accepted in shared append mode. They get their position when they are published, so a
// change beyond the end of the file would overtake them. A node starts to buffer only in that mode, which excludes the exclusive lock.
// So once the holder of the lock has found no buffering node, there is none until the release.

// LockAfterEarlierAppends is LockExclusive for a change of the bytes below end. If those exceed the file, it returns only once other nodes
// have published the appends that they had accepted before the call.
func (m *Manager) LockAfterEarlierAppends(ctx context.Context, n *File, end uint64, getSize func() uint64) error {
	if err := m.LockExclusive(ctx, n, false); err != nil || !n.mayHaveOtherAppenders || end <= getSize() {
		return err
	}
	hasAppenders, err := m.HasBufferingAppenders(ctx, n)
	if err == nil && !hasAppenders {
		return nil
	}
	if n.inode.Mutex.Unlock(); err != nil {
		return err
	} else if err := m.config.AppendLog.WaitForBufferedAppends(ctx, n.inode.GetNumber(), func() bool { return false }); err != nil {
		return err
	}
	return m.LockExclusive(ctx, n, false)
}

// HasBufferingAppenders requires the inode's mutex and the exclusive lock. It reports whether another node may have buffered appends.
func (m *Manager) HasBufferingAppenders(ctx context.Context, n *File) (bool, error) {
	if n.mayHaveOtherAppenders {
		hasAppenders, err := m.config.AppendLog.HasBufferingAppenders(ctx, n.inode.GetNumber())
		if err != nil {
			return true, err
		}
		n.mayHaveOtherAppenders = hasAppenders
	}
	return n.mayHaveOtherAppenders, nil
}
