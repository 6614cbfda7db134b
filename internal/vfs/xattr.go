package vfs

import (
	"context"
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/vfs/xattr"
)

// ListXattrs returns the extended attributes of an inode. The caller must not change them.
func (fs *FileSystem) ListXattrs(ctx context.Context, number uint64) ([]meta.Xattr, error) {
	s, n, err := fs.acquireInode(ctx, number)
	if err != nil {
		return nil, err
	}
	defer fs.table.release(n)
	record, err := s.getRecord(ctx, n)
	if err != nil {
		return nil, err
	}
	return record.Xattrs, nil
}

// XattrChange sets an extended attribute.
type XattrChange struct {
	meta.Xattr
	// Flags is 0, unix.XATTR_CREATE or unix.XATTR_REPLACE.
	Flags uint32
	// ClearsSetgid is set when the caller of an access ACL change is not in the file's group.
	ClearsSetgid bool
	OwnerCheck   OwnerCheck
}

// SetXattr sets an extended attribute. Setting an access ACL also sets the permission bits.
func (fs *FileSystem) SetXattr(ctx context.Context, number uint64, change XattrChange) error {
	if !xattr.IsSupported(change.Name) {
		return syscall.EOPNOTSUPP
	}
	return fs.changeXattr(ctx, number, change.Name, change.OwnerCheck, func(record *meta.Inode) error {
		return xattr.Set(record, change.Xattr, change.Flags, change.ClearsSetgid)
	})
}

// RemoveXattr removes an extended attribute.
func (fs *FileSystem) RemoveXattr(ctx context.Context, number uint64, name string, ownerCheck OwnerCheck) error {
	return fs.changeXattr(ctx, number, name, ownerCheck, func(record *meta.Inode) error { return xattr.Remove(record, name) })
}

func (fs *FileSystem) changeXattr(ctx context.Context, number uint64, name string, ownerCheck OwnerCheck, change func(*meta.Inode) error) error {
	s, n, err := fs.acquireInode(ctx, number)
	if err != nil {
		return err
	}
	defer fs.table.release(n)
	if name == meta.LostWritesXattr { // The mark of a dead writer appears with its fence.
		if _, err := s.getRecordWithLostWrites(ctx, n); err != nil {
			return err
		}
	}
	if s.tryPublishWithXattr(ctx, n, name, ownerCheck, change) {
		return s.notifyAfterChange(ctx, n)
	}
	err = s.runAfterEarlierAppends(ctx, n, name == acl.CapabilityXattr, func(t *txn.Transaction) error {
		records, err := t.Edit(&n.Inode)
		if err != nil {
			return err
		} else if !ownerCheck.allowsChange(records[0]) {
			return syscall.EPERM
		}
		records[0].ChangeTime, t.PromisesVisibility = t.GetTime(), name == acl.AccessXattr
		if err = change(records[0]); err == nil && records[0].SharedAppend && acl.HasPrivileges(records[0]) {
			return t.RequestEndOfSharedAppend(&n.Inode)
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.notifyAfterChange(ctx, n)
}

// tryPublishWithXattr reports whether it has published change together with the file's buffered writes. A failure is reported
// to their writers. As with a mode, cp sets the access ACL right before it closes the file.
func (s *session) tryPublishWithXattr(ctx context.Context, n *inode, name string, ownerCheck OwnerCheck, change func(*meta.Inode) error) bool {
	if isHeld, _ := s.inodeLocks.LockIfExclusive(ctx, &n.lock); !isHeld {
		return false
	}
	defer n.Mutex.Unlock()
	if n.data.GetBuffer() == nil || !ownerCheck.allowsChange(n.data.GetBuffer().Record) || (name == acl.CapabilityXattr && s.mayOvertakeAppends(ctx, n)) {
		return false
	}
	current := n.data.GetBuffer().Record
	changed := current.Clone()
	if changed.ChangeTime = s.fs.clock.GetNext(); name == meta.LostWritesXattr || change(changed) != nil {
		return false
	}
	n.data.GetBuffer().Record = changed
	err := s.data.PublishBuffer(&n.data, filedata.KeepLock)
	if n.data.GetBuffer() != nil { // It is retained.
		n.data.GetBuffer().Record = current
	}
	return err == nil
}
