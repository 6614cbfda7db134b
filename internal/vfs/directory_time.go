package vfs

import (
	"cmp"
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// GetReadLatency returns the recent latency of a store read, on which no answer may depend.
func (fs *FileSystem) GetReadLatency() time.Duration { return fs.client.GetTiming().ReadLatency }

// getAttributesWithTimes is getAttributesWithStores with the current times of a directory. If those cost a store
// read, it first asks needsTimes, unless that is nil. The result has a Lease only if its times stay current.
func (s *session) getAttributesWithTimes(ctx context.Context, n *inode, needsTimes func() bool) (Attributes, error) {
	var lease *metacache.TimeLease
	if record := n.GetRecord(); record != nil && record.IsDirectory() {
		lease = s.metadata.FindTimeLease(n.GetNumber())
	}
	attributes, err := s.getAttributesWithStores(ctx, n)
	if err != nil || !attributes.MayHaveOldTimes {
		return attributes, err
	}
	// The times were current before the record, so if they still are, both were at the same instant.
	if times, isCurrent := s.metadata.GetLeasedTimes(&n.Inode, lease, &attributes.Lease); isCurrent {
		attributes.ApplyDirectoryTime(times)
		attributes.MayHaveOldTimes = false
		return attributes, nil
	}
	if s.metadata.CountUnleasedUse(&n.Inode); needsTimes != nil && !needsTimes() {
		attributes.Lease = CacheLease{}
		return attributes, nil
	}
	return s.readDirectoryAttributes(ctx, n)
}

func (s *session) readDirectoryAttributes(ctx context.Context, n *inode) (Attributes, error) {
	v, err := s.metadata.ReadDirectoryView(ctx, &n.Inode)
	if err != nil {
		return Attributes{}, err
	}
	attributes := metacache.GetAttributesOf(v.Record)
	attributes.ApplyDirectoryTime(v.DirectoryTime.DirectoryTime)
	return attributes, nil
}

// getRemovedDirectoryAttributes serves a directory that is still open, or is a working directory. record is the last one
// that this process has seen, or nil, as after a reload. If a later removal has replaced the last attributes, it fails unless the caller needs no times.
func (fs *FileSystem) getRemovedDirectoryAttributes(ctx context.Context, n *inode, record *meta.Inode, needsTimes func() bool) (Attributes, error) {
	last, err := fs.table.ReadRemovedDirectory(ctx, &n.Inode, record)
	if err != nil {
		return Attributes{}, err
	} else if record = cmp.Or(record, last); record == nil {
		return Attributes{}, metacache.ErrGone
	}
	attributes := metacache.GetAttributesOf(record)
	if attributes.Links = 0; last == nil {
		if needsTimes == nil || needsTimes() {
			return Attributes{}, metacache.ErrGone
		}
		attributes.ApplyRememberedTime(&n.Inode)
		return attributes, nil
	}
	attributes.Mode, attributes.UID, attributes.GID = last.Mode, last.UID, last.GID
	attributes.AccessTime, attributes.ModifyTime, attributes.ChangeTime = last.AccessTime, last.ModifyTime, last.ChangeTime
	return attributes, nil
}
