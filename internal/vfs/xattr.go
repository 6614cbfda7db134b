package vfs

import (
	"context"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// maxXattrBytes bounds the names and values of one inode, which are stored in its record.
const maxXattrBytes = 128 << 10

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
	prefix, _, _ := strings.Cut(change.Name, ".")
	isACL := change.Name == acl.AccessXattr || change.Name == acl.DefaultXattr
	if !isACL && prefix != "user" && prefix != "trusted" && prefix != "security" {
		return syscall.EOPNOTSUPP
	}
	return fs.changeXattr(ctx, number, change.Name, change.OwnerCheck, func(record *meta.Inode) error {
		if _, exists := record.GetXattr(change.Name); exists && change.Flags&unix.XATTR_CREATE != 0 {
			return syscall.EEXIST
		} else if !exists && change.Flags&unix.XATTR_REPLACE != 0 {
			return syscall.ENODATA
		}
		if record.SetXattr(change.Name, change.Value); change.Name == acl.AccessXattr {
			if acl.CopyToMode(record); change.ClearsSetgid {
				record.Mode &^= syscall.S_ISGID
			}
		}
		byteCount := 0
		for _, xattr := range record.Xattrs {
			byteCount += len(xattr.Name) + len(xattr.Value)
		}
		if byteCount > maxXattrBytes {
			return syscall.ENOSPC
		}
		return nil
	})
}

// RemoveXattr removes an extended attribute.
func (fs *FileSystem) RemoveXattr(ctx context.Context, number uint64, name string, ownerCheck OwnerCheck) error {
	return fs.changeXattr(ctx, number, name, ownerCheck, func(record *meta.Inode) error {
		if _, exists := record.GetXattr(name); !exists && name == meta.LostWritesXattr {
			if completeness.Accept(record) {
				return nil
			}
			return syscall.ENODATA
		} else if !exists && name != acl.AccessXattr && name != acl.DefaultXattr {
			return syscall.ENODATA
		}
		record.RemoveXattr(name)
		return nil
	})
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
		return s.subscriptions.NotifyAfterChange(ctx, &n.subscription)
	}
	err = s.transactions.Run(ctx, func(t *txn.Transaction) error {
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
	return s.subscriptions.NotifyAfterChange(ctx, &n.subscription)
}

// tryPublishWithXattr reports whether it has published change together with the file's buffered writes. A failure is reported
// to their writers. As with a mode, cp sets the access ACL right before it closes the file.
func (s *session) tryPublishWithXattr(ctx context.Context, n *inode, name string, ownerCheck OwnerCheck, change func(*meta.Inode) error) bool {
	if isHeld, _ := s.inodeLocks.LockIfExclusive(ctx, &n.lock); !isHeld {
		return false
	}
	defer n.Mutex.Unlock()
	if n.data.GetBuffer() == nil || !ownerCheck.allowsChange(n.data.GetBuffer().Record) {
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
