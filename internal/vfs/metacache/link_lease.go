package metacache

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// The entries of a file that has had several names have no copy of its record, and neither has the entry of a large record. A lookup then
// leases two keys: the entry for the name, and the inode's key for the record. Every change of the record writes the latter, and the store
// records that lease under the inode number. So it defers a subscription exactly as the lease on a copy does.

// ReadMissingRecordCopy precedes CacheRecordCopy. It reads the record of an unlocked file whose entry has no copy. The entry stays
// without one if the inode has no name left, or is known to have shared appends or a recent change. Many nodes can be linking one file,
// and each of their leases would delay the commits of the others.
func (c *Cache) ReadMissingRecordCopy(ctx context.Context, entry *Entry) error {
	n := entry.Inode
	if entry.recordCopy != nil || entry.isDirectory || n.GetMode() != Unlocked {
		return nil
	} else if hint := n.GetRecord(); hint != nil && (hint.SharedAppend || !c.isOld(hint.ChangeTime)) {
		return nil
	}
	read, err := c.readEntry(ctx, meta.ClassInode.Key(n.number))
	if err != nil {
		return err
	}
	record, err := meta.DecodeInode(read.pair)
	if record != nil && record.Links > 0 {
		entry.recordCopy, entry.recordRead = record, &read
	}
	return err
}

// GetLeasedLinkView returns the state of n if read leases show that it is current and that key leads to it, or nil.
func (c *Cache) GetLeasedLinkView(n *Inode, key NameKey) *View {
	// The entry was read before the record, and its lease is tested after that of the record.
	if leased := c.GetLeasedEntry(n); leased != nil && leased.link != nil && leased.link.key == key.GetEntryKey() && c.isLeaseValid(leased.link) {
		return &leased.View
	}
	return nil
}
