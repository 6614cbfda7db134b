package vfs

import (
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/meta"
)

// kernelAttributes tells in what the kernel's copy of a file's attributes may be out of date. The
// kernel ignores a reply if a write or another reply has completed since the request.
type kernelAttributes struct {
	// changedPermissions is a record with a new mode or owner that the kernel may not have applied.
	changedPermissions atomic.Pointer[meta.Inode]
	// invalidator is the last thread that called StartInvalidatingCall.
	invalidator atomic.Uint32
	// updating is held without any other lock.
	updating sync.RWMutex
}

// noteDifferences compares two versions of an inode, in either order. known may be nil.
func (n *inode) noteDifferences(known, record *meta.Inode) {
	if known == nil {
		return
	}
	older, newer := known, record
	if older.Revision > newer.Revision {
		older, newer = newer, older
	}
	if newer.Mode != older.Mode || newer.UID != older.UID || newer.GID != older.GID {
		n.kernel.changedPermissions.Store(newer)
	}
}

// StartInvalidatingCall precedes each call of a thread that makes the kernel ignore replies, such as a
// write. It waits for an UpdatePermissions in progress.
func (h *Handle) StartInvalidatingCall(thread uint32) {
	k := &h.inode.kernel
	k.invalidator.Store(thread)
	k.updating.RLock()
	defer k.updating.RUnlock()
}

// UpdatePermissions calls update if the kernel may have ignored a change of a file's mode or owner, and
// starts no invalidating call meanwhile. thread made the last such call. update reports whether the
// kernel is now current. isNested reports whether the caller serves a request of update.
func (fs *FileSystem) UpdatePermissions(number uint64, isNested func() bool, update func(thread uint32) bool) {
	n := fs.table.acquire(number)
	defer fs.table.release(n)
	k := &n.kernel
	change, thread := k.changedPermissions.Load(), k.invalidator.Load()
	if change == nil || thread == 0 || n.open.countHandles() == 0 || isNested() {
		return
	}
	k.updating.Lock()
	defer k.updating.Unlock()
	if update(thread) {
		k.changedPermissions.CompareAndSwap(change, nil)
	} else {
		k.invalidator.CompareAndSwap(thread, 0)
	}
}
