package inodelock

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/wait"
)

const releasePollInterval = 250 * time.Microsecond

// LockForPageFill returns with the inode's mutex and a lock held. Only one of a file's fills queues for the lock.
func (m *Manager) LockForPageFill(ctx context.Context, n *File) error {
	if err := n.fillMutex.Lock(ctx); err != nil {
		return err
	}
	defer n.fillMutex.Unlock()
	defer m.files.StartFillWait()()
	return m.lockOrTakePageLock(ctx, n, m.lockInModeOfHandles)
}

// lockInModeOfHandles returns with the inode's mutex and a lock held, which is exclusive if the file has a writer.
func (m *Manager) lockInModeOfHandles(ctx context.Context, n *File) error {
	if n.handles.CountWriters() == 0 {
		if err := m.LockShared(ctx, n); err != nil || (n.inode.GetMode() == metacache.Shared && n.handles.CountWriters() == 0) {
			return err
		}
		n.inode.Mutex.Unlock()
	}
	return m.lockForWritablePages(ctx, n)
}

// lockForWritablePages returns with the inode's mutex and the exclusive lock held, after Files.CommitWriterHasPages. It first waits for
// the release of a closed handle, for which a crash would otherwise mark the file.
func (m *Manager) lockForWritablePages(ctx context.Context, n *File) error {
	n.isLockingForFill.Store(true)
	defer n.isLockingForFill.Store(false)
	if err := m.config.Appender.WaitForPublication(ctx, n.appends); err != nil {
		return err
	}
	for {
		if err := m.LockExclusive(ctx, n, false); err != nil {
			return err
		} else if n.inode.GetRecord().WriterHasPages || !n.handles.IsAwaitingRelease() {
			break
		}
		n.inode.Mutex.Unlock()
		for n.handles.IsAwaitingRelease() {
			if err := wait.Sleep(ctx, releasePollInterval); err != nil {
				return err
			}
		}
	}
	err := m.files.CommitWriterHasPages(n.inode)
	if err != nil {
		n.inode.Mutex.Unlock()
	}
	return err
}
