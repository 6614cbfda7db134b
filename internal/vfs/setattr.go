package vfs

import (
	"context"
	"math"
	"syscall"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// TimeNow stands for the current time in an AttributeChange.
const TimeNow = math.MinInt64

// AttributeChange lists attributes to set. Nil fields stay as they are.
type AttributeChange struct {
	Caller                 Caller
	Mode, UID, GID         *uint32
	Size                   *uint64
	AccessTime, ModifyTime *int64
	// ClearsPrivileges clears the setuid and setgid bits, as a write by another user does.
	ClearsPrivileges bool
	// Handle is set for ftruncate, which fails like a write once the handle has failed.
	Handle *Handle
	// IsByPath means that a truncation to 0 without Handle is known to be a truncate(2), and not the O_TRUNC of an open.
	IsByPath bool
	// OwnerCheck does not apply if Size is set.
	OwnerCheck OwnerCheck
	// Control is set if the kernel suspends writeback until the reply, as it does for a change of Size.
	Control kernelcall.Control
	// IsRestarted means that the call has waited for Control.TryRestartAfter.
	IsRestarted bool
}

// SetAttributes changes attributes, and returns the result.
func (fs *FileSystem) SetAttributes(ctx context.Context, number uint64, change AttributeChange) (Attributes, error) {
	s, n, err := fs.acquireInode(ctx, number)
	if err != nil {
		return Attributes{}, err
	}
	defer fs.table.release(n)
	if change.Size != nil {
		defer n.kernel.AddTruncationRequest()()
		defer n.kernel.FinishExtension()
	}
	if change.Caller.UID != 0 { // Root may exceed the limits of the new owner.
		if err := s.admissions.AdmitOwnerChange(ctx, &n.Inode, change.UID, change.GID); err != nil {
			return Attributes{}, err
		}
	}
	if change.ModifyTime != nil {
		n.data.NoteExplicitTime()
		if err := n.applyEarlierStoreTime(ctx, s); err != nil {
			return Attributes{}, err
		}
	}
	if change.AccessTime != nil {
		fs.accessTimes.Forget(number)
	}
	if err := s.setAttributes(ctx, n, change); err != nil {
		return Attributes{}, err
	}
	return s.kernel.PrepareChangeReply(&n.kernel, change.Caller.PID, change.Size != nil)
}

func (s *session) setAttributes(ctx context.Context, n *inode, change AttributeChange) (err error) {
	if change.Size != nil {
		defer n.kernel.StartTruncation()()
		if err := s.truncate(ctx, n, change); err != nil {
			return err
		}
		call := s.kernel.NewTruncationCall(&n.kernel, change.Control)
		if err := call.NotifySubscribers(ctx); err != nil {
			return err
		}
		return call.RemoveSizeLimits(ctx, *change.Size)
	} else if err = s.waitForBufferSpace(ctx, n, change); err != nil {
		return err
	} else if isBuffered, bufferErr := s.tryBufferChange(ctx, n, change); isBuffered || bufferErr != nil {
		err = bufferErr
	} else {
		err = s.runAfterEarlierAppends(ctx, n, change.isUndoneByAppend(), func(t *txn.Transaction) error { return planAttributeChange(t, n, change) })
		n.ResetReuseCount() // The lookups of a series of changes are no sign of reuse.
	}
	if err != nil {
		return err
	}
	return s.notifyAfterChange(ctx, n)
}

// waitForBufferSpace precedes a change that publishes the file's buffer, because ctx cannot end the wait of a publication.
func (s *session) waitForBufferSpace(ctx context.Context, n *inode, change AttributeChange) error {
	if !change.setsPermissions() || !n.data.HasUnpublishedWrites() {
		return nil
	} else if err := s.metadata.LockInode(ctx, &n.Inode); err != nil {
		return err
	}
	var blockCount uint64
	if n.data.GetBuffer() != nil {
		blockCount = n.data.GetBuffer().CountUnallocatedBlocks()
	}
	n.Mutex.Unlock()
	return s.data.WaitForPublicationSpace(ctx, blockCount)
}

// getAttributesAfterChange cannot be interrupted, because the call has already taken effect.
func (s *session) getAttributesAfterChange(n *inode) (Attributes, error) {
	record, size := n.appends.GetLatestSize(func() *meta.Inode {
		if n.GetMode() != metacache.Unlocked { // The record lacks any buffered writes.
			return nil
		}
		return n.GetRecord()
	})
	if record != nil && !record.IsDirectory() {
		attributes := metacache.GetAttributesOf(record)
		attributes.Size = size
		return attributes, nil
	}
	attributes, err := s.appender.GetAttributes(s.Lifetime, &n.appends)
	if attributes.MayHaveOldTimes {
		attributes, err = s.readDirectoryAttributes(s.Lifetime, n)
	}
	if metacache.IsGone(err) {
		return metacache.GetAttributesOf(n.GetRecord()), nil
	}
	return attributes, err
}

func planAttributeChange(t *txn.Transaction, n *inode, change AttributeChange) error {
	records, err := t.Edit(&n.Inode)
	if err != nil {
		return err
	}
	record := records[0]
	if !change.OwnerCheck.allowsChange(record) {
		return syscall.EPERM
	}
	change.apply(record, t.GetTime())
	t.PromisesVisibility = change.setsPermissions()
	if record.SharedAppend && (change.ModifyTime != nil || acl.HasPrivileges(record)) {
		return t.RequestEndOfSharedAppend(&n.Inode)
	}
	if change.ModifyTime != nil && record.IsDirectory() {
		t.SetDirectoryTime(&n.Inode, record)
	}
	t.AskForLease()
	return nil
}

// tryBufferChange publishes a change together with the caller's own unpublished writes: later if it
// alters only times, and otherwise at once. Archivers set the times, owner and mode of every file
// before they close it. Without such writes, it defers only a change that alters nothing but the ctime of an
// empty file, as the fchmod after mkstemp(3) does.
func (s *session) tryBufferChange(ctx context.Context, n *inode, change AttributeChange) (bool, error) {
	isCached, err := s.inodeLocks.LockIfCached(ctx, &n.lock)
	if !isCached {
		return false, err
	}
	defer n.Mutex.Unlock()
	if n.GetMode() != metacache.Exclusive || !n.open.hasWriter(change.Caller.PID) || !change.OwnerCheck.allowsChange(n.data.GetWorkingRecord()) {
		return false, nil
	} else if change.isUndoneByAppend() && s.mayOvertakeAppends(ctx, n) {
		return false, nil
	}
	current := n.data.GetWorkingRecord()
	changed := current.Clone()
	change.apply(changed, s.fs.clock.GetNext())
	keepsPermissions := changed.Mode == current.Mode && changed.UID == current.UID && changed.GID == current.GID
	keepsPermissions = keepsPermissions && (!change.setsPermissions() || n.subscription.IsNotified(n.GetRecord()))
	if n.data.GetBuffer() == nil {
		keepsTimes := changed.ModifyTime == current.ModifyTime && changed.AccessTime == current.AccessTime
		if !keepsPermissions || !keepsTimes || current.Size > 0 || current.HasExcessExtentBlocks() || len(current.Xattrs) > 0 {
			return false, nil
		}
	}
	if s.data.OpenBuffer(&n.data).Record = changed; keepsPermissions {
		if change.ModifyTime != nil { // A later write would replace that time, so none is expected.
			n.data.GetBuffer().StartFirstWriteOut()
		}
		return true, nil
	}
	// A loss is reported to the writers, and the change is then made without their data.
	if err = s.data.PublishBuffer(&n.data, filedata.KeepLock); n.data.GetBuffer() != nil {
		n.data.GetBuffer().Record = current
		return false, err
	}
	return err == nil, nil
}

func (c AttributeChange) setsPermissions() bool { return c.Mode != nil || c.UID != nil || c.GID != nil }

// apply makes every change except that of the size.
func (c AttributeChange) apply(record *meta.Inode, now int64) {
	record.ChangeTime = now
	if c.UID != nil {
		record.UID = *c.UID
	}
	if c.GID != nil {
		record.GID = *c.GID
	}
	if c.ClearsPrivileges {
		acl.ClearPrivileges(record)
	}
	if c.Mode != nil {
		record.Mode = record.GetType() | *c.Mode&0o7777
		acl.CopyFromMode(record)
	}
	setTime := func(field, value *int64) {
		if value != nil && *value == TimeNow {
			*field = now
		} else if value != nil {
			*field = *value
		}
	}
	setTime(&record.AccessTime, c.AccessTime)
	setTime(&record.ModifyTime, c.ModifyTime)
}
