package vfs

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/meta"
)

// kernelAttributes tells in what the kernel's copy of a file's attributes may be out of date. The
// kernel ignores a reply if a write or another reply has completed since the request.
type kernelAttributes struct {
	// changedPermissions is a record with a new mode or owner that the kernel may not have applied.
	changedPermissions atomic.Pointer[meta.Inode]
	// extended is a record with a size that another node has raised, and the kernel may not have applied.
	extended atomic.Pointer[meta.Inode]
	// invalidator is 1 plus the last thread that called StartInvalidatingCall, whose id can be 0.
	invalidator atomic.Uint32
	// privilegeChecks counts the kernel's reads of the file's capabilities that no truncation has followed yet.
	privilegeChecks atomic.Int32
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
	if newer.Size > older.Size && (n.getMode() != exclusive || older.SharedAppend) {
		n.kernel.extended.Store(newer)
	}
}

// MayExceedKernelSize reports whether the file, as last seen, may be longer than the kernel believes.
func (h *Handle) MayExceedKernelSize() bool {
	record := h.inode.record.Load()
	return h.inode.kernel.extended.Load() != nil || (record != nil && record.SharedAppend)
}

// UpdateKernelSize reads the file's size, and passes it to update if the kernel's may be lower. update
// reports whether the kernel is now current. UpdateKernelSize may overlap Close.
func (h *Handle) UpdateKernelSize(ctx context.Context, update func(size uint64) bool) {
	size, err := h.pollSize(ctx)
	if err != nil || !h.MayExceedKernelSize() {
		return
	}
	if extended := h.inode.kernel.extended.Load(); update(size) && size >= h.inode.record.Load().Size {
		h.inode.kernel.extended.CompareAndSwap(extended, nil)
	}
}

// StartInvalidatingCall precedes each call of a thread that makes the kernel ignore replies, such as a
// write. It waits for an UpdatePermissions in progress.
func (h *Handle) StartInvalidatingCall(thread uint32) {
	k := &h.inode.kernel
	k.invalidator.Store(thread + 1)
	k.updating.RLock()
	defer k.updating.RUnlock()
}

// TryStartInvalidatingCall is StartInvalidatingCall for a request that cannot wait, because the kernel ignores
// replies for as long as it lasts. It reports false if the kernel's mode or owner needs an update.
func (h *Handle) TryStartInvalidatingCall(thread uint32) bool {
	h.inode.kernel.invalidator.Store(thread + 1)
	return h.inode.kernel.changedPermissions.Load() == nil
}

// HasMapping reports whether the kernel may have pages of the file.
func (h *Handle) HasMapping() bool { return h.inode.open.hasMapping() }

// NotePrivilegeCheck records that the kernel has read a file's capabilities, as it does before an ftruncate.
func (fs *FileSystem) NotePrivilegeCheck(number uint64) {
	n := fs.table.acquire(number)
	defer fs.table.release(n)
	n.kernel.privilegeChecks.Add(1)
}

// TakePrivilegeCheck removes one record of NotePrivilegeCheck, and reports whether there was one.
func (h *Handle) TakePrivilegeCheck() bool {
	for checks := &h.inode.kernel.privilegeChecks; ; {
		if count := checks.Load(); count == 0 || checks.CompareAndSwap(count, count-1) {
			return count != 0
		}
	}
}

// ClearPrivilegeChecks removes all records of NotePrivilegeCheck.
func (h *Handle) ClearPrivilegeChecks() { h.inode.kernel.privilegeChecks.Store(0) }

// UpdatePermissions calls update if the kernel may have ignored a change of a file's mode or owner, and
// starts no invalidating call meanwhile. thread made the last such call. update reports whether the
// kernel is now current. isNested reports whether the caller serves a request of update.
func (fs *FileSystem) UpdatePermissions(file *Attributes, isNested func() bool, update func(thread uint32) bool) {
	n := fs.table.acquire(file.Inode)
	defer fs.table.release(n)
	k := &n.kernel
	change, invalidator := k.changedPermissions.Load(), k.invalidator.Load()
	if change == nil || invalidator == 0 || n.open.countHandles() == 0 || isNested() {
		return
	}
	k.updating.Lock()
	defer k.updating.Unlock()
	if !update(invalidator - 1) {
		k.invalidator.CompareAndSwap(invalidator, 0)
	} else if file.Mode == change.Mode && file.UID == change.UID && file.GID == change.GID { // file can predate the change.
		k.changedPermissions.CompareAndSwap(change, nil)
	}
}
