package namespace

import (
	"context"
	"syscall"

	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// Caller is the process that makes a call.
type Caller struct{ UID, GID, PID uint32 }

// NewInode describes an inode to create.
type NewInode struct {
	Parent uint64
	// Name is empty for a regular file that gets none until a Link, and is reclaimed after its last Close.
	Name   string
	Caller Caller
	// Mode has the type and permission bits. Umask applies unless the parent has a default ACL.
	Mode, Umask uint32
	Device      uint32
	Target      string
}

// CreateOptions modify Create.
type CreateOptions struct {
	// Writer gets the exclusive lock of the new file, unless it is 0.
	Writer uint64
	// IsDeferred means that the kernel holds no lock of the parent during the commit.
	IsDeferred bool
	// Prepare completes the record in each attempt.
	Prepare func(record *meta.Inode)
}

// Create requires the Mutex of n, which has a new number, and returns its first record. A directory starts with a shared lock.
func (ns *Namespace) Create(ctx context.Context, n *metacache.Inode, request NewInode, options CreateOptions) (*meta.Inode, error) {
	var record *meta.Inode
	var lease metacache.MkdirLease
	if request.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		lease = ns.config.Cache.PrepareMkdirLease(request.Parent, n)
		defer lease.Release(ns.config.Cache)
	}
	err := ns.config.Transactions.Run(ctx, func(t *txn.Transaction) error {
		parent, err := t.RequireDirectory(request.Parent)
		if err != nil {
			return err
		}
		record = NewRecord(n.GetNumber(), request, parent, t.GetTime())
		options.Prepare(record)
		if record.Writer = options.Writer; record.IsDirectory() {
			// A new directory is about to be used, so it starts with a shared lock.
			meta.PutDirectoryTime(&t.Operation, record)
			t.Put(lock.GetSharedKey(n.GetNumber(), ns.incarnation.ID), nil)
			lease.PlanGrant(ns.config.Cache, &t.Operation)
		}
		if t.Insert(n, record); request.Name == "" {
			t.DropLink(record)
			return nil
		}
		t.IsDeferred = options.IsDeferred
		t.Touch(request.Parent)
		return t.BindNew(metacache.NameKey{Parent: request.Parent, Name: request.Name})
	})
	if err != nil {
		return nil, err
	}
	if record.IsDirectory() {
		ns.config.Cache.SetMode(n, metacache.Shared)
		lease.NoteGrant(ns.config.Cache, record)
	}
	return record, nil
}

// NewRecord returns the record of a new inode in parent, with what it inherits.
func NewRecord(number uint64, request NewInode, parent *meta.Inode, now int64) *meta.Inode {
	record := &meta.Inode{
		Number: number, Mode: request.Mode, UID: request.Caller.UID, GID: request.Caller.GID, Links: 1,
		Device: request.Device, Size: uint64(len(request.Target)), Target: request.Target,
		AccessTime: now, ModifyTime: now, ChangeTime: now, Parent: request.Parent, Name: request.Name,
	}
	if parent.Mode&syscall.S_ISGID != 0 {
		if record.GID = parent.GID; record.IsDirectory() {
			record.Mode |= syscall.S_ISGID
		}
	}
	if record.GetType() != syscall.S_IFLNK && !acl.Inherit(record, parent) {
		record.Mode &^= request.Umask & 0o777
	}
	return record
}
