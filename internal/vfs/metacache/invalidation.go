package metacache

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// Invalidation keeps this node's own children locks and time leases from answering for what one attempt of a transaction changes.
// The zero value is ready, also after End.
type Invalidation struct {
	// uncovered count this attempt in their editCount, and leasedChanges count it as started.
	uncovered     []*Inode
	leasedChanges []*leasedChanges
}

// Uncover keeps the children lock of parent from covering n until the End of invalidation. It returns that lock if it is in the table.
func (c *Cache) Uncover(invalidation *Invalidation, n *Inode, parent uint64) (childrenLock *Inode) {
	n.directoryLease.editCount.Add(1)
	invalidation.uncovered = append(invalidation.uncovered, n)
	l := c.table.Find(meta.GetChildrenLock(parent))
	if l != nil && l.isKernelCached.Load() {
		c.config.Kernel.InvalidateChild(n.number)
	}
	return l
}

// FindTimeLeaseLock returns the inode that stands for the time lease of directory, or nil, and whether this node holds that lease or may be taking it.
func (c *Cache) FindTimeLeaseLock(directory *Inode) (l *Inode, mayBeHeld bool) {
	isProbing := directory.times.detector.isProbing.Load()
	l = c.table.Find(meta.GetTimeLease(directory.number))
	return l, isProbing || (l != nil && l.GetMode() == Shared)
}

// StartTimeChange precedes a write of the times of directory, whose time lease is the referenced inode l. It keeps a running probe from taking
// that lease. If this node holds it, the times become unknown, also to the kernel, which applies a change only after the reply. The result
// is then the key and revision of the grant, on which the write must be conditional. addedNames may be new.
func (c *Cache) StartTimeChange(ctx context.Context, invalidation *Invalidation, directory, l *Inode, addedNames []NameKey) (grantKey string, grantRevision int64, _ error) {
	c.DelayLocking(l)
	if err := c.LockInode(ctx, l); err != nil { // This waits for a grant or release.
		return "", 0, err
	}
	lease := c.FindTimeLease(directory.number)
	if l.Mutex.Unlock(); lease == nil {
		return "", 0, nil
	}
	lease.changes.startedCount.Add(1)
	invalidation.leasedChanges = append(invalidation.leasedChanges, lease.changes)
	for _, key := range addedNames {
		if key.Parent == directory.number && lease.changes.names != nil {
			lease.changes.names.add(key.Name)
		}
	}
	if lease.lock.isKernelCached.Load() {
		c.config.Kernel.InvalidateAttributes(directory.number)
	}
	return lease.changes.key, lease.changes.grantRevision, nil
}

// End follows the failure of the attempt, or NoteEdit for each of its records.
func (i *Invalidation) End() {
	for _, changes := range i.leasedChanges {
		changes.finishedCount.Add(1)
	}
	for _, n := range i.uncovered {
		n.directoryLease.editCount.Add(-1)
	}
	clear(i.uncovered)
	clear(i.leasedChanges)
	i.uncovered, i.leasedChanges = i.uncovered[:0], i.leasedChanges[:0]
}

// NoteVersion follows this node's commit of record at revision. closingLease is the result of AskForClosingLease.
func (c *Cache) NoteVersion(n *Inode, record *meta.Inode, revision int64, closingLease *LeasedEntry) {
	record.Revision = revision
	c.table.UpdateCachedRecord(n, record, revision)
	n.keepClosingLease(closingLease)
}

// NoteEdit is NoteVersion for a commit that can also create, rename or lock the inode. It requires the inode's Mutex.
func (c *Cache) NoteEdit(n *Inode, record *meta.Inode, revision int64, closingLease *LeasedEntry) {
	isLocked := record.Writer == c.incarnation.ID
	if record.Revision == 0 && isLocked {
		n.hasCreationLock.Store(true)
	}
	c.NoteVersion(n, record, revision, closingLease)
	n.lockGeneration.Add(1) // Leases offered for the previous version must not be confirmed.
	if c.table.SetName(n, NameKey{record.Parent, record.Name}); isLocked {
		c.SetMode(n, Exclusive)
	}
}
