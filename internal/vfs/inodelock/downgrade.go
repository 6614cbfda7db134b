package inodelock

import (
	"errors"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// A link, the removal of one of several names, or an access time changes a record but no page. A node with read-only pages answers such
// a recall by a downgrade to a content lock; see package lock. That is a page lock: the inode's mode is unlocked, its attributes come
// from the store, and each change of the content still recalls the key. The next fill takes a shared lock again, in the same key.

var errNoReadOnlyPages = errors.New("the node has no read-only pages that a content lock could keep")

// downgrade commits acknowledgement, unless it returns an error. A repeated or replaced recall gives kv.ErrConflict.
func (m *Manager) downgrade(n *File, recall kv.Pair, acknowledgement *kv.Operation) error {
	if !n.kernel.HasPages() || n.handles.CountWriters() > 0 {
		return errNoReadOnlyPages
	} else if err := m.config.Cache.StartRelease(n.inode); err != nil {
		return err
	}
	defer n.inode.FinishRelease()
	if err := m.config.Cache.LockInode(m.incarnation.Lifetime, n.inode); err != nil {
		return err
	}
	defer n.inode.Mutex.Unlock()
	held, isShared := n.pageLock.Load(), n.inode.GetMode() == metacache.Shared
	if (!isShared && (held == nil || !held.isDowngraded)) || n.handles.CountWriters() > 0 || n.kernel.MayHaveStalePages() {
		return errNoReadOnlyPages
	}
	lock.PlanDowngrade(acknowledgement, n.inode.GetNumber(), m.incarnation.ID, recall)
	if _, err := m.config.Subscriptions.CommitChanges(acknowledgement, txn.Change{Inode: n.inode, EndsUnlocked: isShared}); err != nil {
		return err
	}
	m.config.Cache.SetMode(n.inode, metacache.Unlocked)
	n.pageLock.Store(&pageLock{size: n.inode.GetRecord().Size, isDowngraded: true})
	return nil
}
