package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// deleteDirectory adds the deletion of the records of an edited directory without links, and keeps its last attributes.
func (t *transaction) deleteDirectory(directory *inode, record *meta.Inode) error {
	times := directory.times.latest.Load()
	// A fresh attempt has read the times in its edit.
	if times == nil || (!t.isFresh && times.Revision < directory.times.ownRevision.Load()) {
		version, err := t.session.readDirectoryTime(t.ctx, directory)
		if err != nil {
			return err
		}
		times = &version
	}
	meta.RequireUntouched(&t.Operation, directory.number, times.Revision)
	if times.Revision != 0 {
		record.ModifyTime = times.ModifyTime // The edit has advanced the ChangeTime past all changes of entries.
	}
	meta.PutRemovedDirectory(&t.Operation, record)
	meta.DeleteDirectoryTime(&t.Operation, directory.number)
	t.Delete(meta.ClassInode.Key(directory.number))
	return nil
}

// getRemovedDirectoryAttributes serves a directory that is still open, or is a working directory. record is the last one
// that this node has seen. If a later removal has replaced the last attributes, it fails unless the caller needs no times.
func (fs *FileSystem) getRemovedDirectoryAttributes(ctx context.Context, n *inode, record *meta.Inode, needsTimes func() bool) (Attributes, error) {
	last := n.times.atRemoval.Load()
	if record.Links == 0 { // This node has removed it.
		last = record
	} else if last == nil {
		pair, err := fs.client.ReadKey(ctx, meta.GetRemovedDirectoryKey(n.number))
		if err != nil {
			return Attributes{}, err
		} else if last, err = meta.DecodeRemovedDirectory(pair, n.number); err != nil {
			return Attributes{}, err
		}
	}
	attributes := getAttributesOf(record)
	if attributes.Links = 0; last == nil {
		if needsTimes == nil || needsTimes() {
			return Attributes{}, errGone
		}
		attributes.applyRememberedTime(n)
		return attributes, nil
	}
	n.times.atRemoval.Store(last)
	fs.clock.observe(last.ChangeTime)
	attributes.Mode, attributes.UID, attributes.GID = last.Mode, last.UID, last.GID
	attributes.AccessTime, attributes.ModifyTime, attributes.ChangeTime = last.AccessTime, last.ModifyTime, last.ChangeTime
	return attributes, nil
}
