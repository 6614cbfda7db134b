package vfs

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// Lookup returns the attributes of the inode that a name leads to. It never lets the kernel cache those of a
// directory, because they could not be withdrawn until the kernel has the inode.
func (fs *FileSystem) Lookup(ctx context.Context, parent uint64, name string) (Attributes, error) {
	attributes, err := fs.lookUpName(ctx, parent, name)
	if attributes.MayHaveOldTimes && attributes.Lease.GetCoveringDirectory() != 0 {
		attributes.Lease = CacheLease{}
	}
	return attributes, err
}

func (fs *FileSystem) lookUpName(ctx context.Context, parent uint64, name string) (Attributes, error) {
	s, err := fs.getSession(ctx)
	if err != nil {
		return Attributes{}, err
	}
	if err := metacache.CheckName(name); err != nil {
		return Attributes{}, err
	}
	key := metacache.NameKey{Parent: parent, Name: name}
	prefetched := s.metadata.AdvanceLookupQueue(key)
	if n := getInode(fs.table.AcquireByName(key)); n != nil {
		defer fs.table.release(n)
		// The kernel already has the name of a deferred create, and would drop it if it were absent.
		if err := n.creation.Load().WaitForOutcome(ctx); err != nil {
			return Attributes{}, err
		}
		if isRetained, err := s.appender.TryPublish(ctx, &n.appends); err != nil {
			return Attributes{}, err
		} else if isRetained { // The size under a lock or lease lacks these appends.
			return s.lookUpUncached(ctx, key, prefetched)
		} else if isCached, err := s.metadata.LockIfCached(ctx, &n.Inode); err != nil {
			return Attributes{}, err
		} else if isCached && key.IsNameOf(n.GetRecord()) {
			return s.getCachedAttributesAndUnlock(n), nil
		} else if isCached {
			n.Mutex.Unlock()
		} else if v := s.metadata.GetRememberedView(ctx, &n.Inode); v != nil && key.IsNameOf(v.Record) {
			return s.getViewAttributes(n, v), nil
		} else if v := s.metadata.GetLeasedLinkView(&n.Inode, key); v != nil {
			return s.getViewAttributes(n, v), nil
		} else if n.appends.IsPreferred() {
			// The entry lacks the size, but the inode's own record confirms the name.
			if attributes, err := s.appender.GetAttributes(ctx, &n.appends); err == nil && key.IsNameOf(n.GetRecord()) {
				return attributes, nil
			}
		}
	} else if s.metadata.IsKnownAbsent(key) {
		return Attributes{}, syscall.ENOENT
	}
	return s.lookUpUncached(ctx, key, prefetched)
}

// lookUpUncached repeats lookupFresh if the entry's inode is removed during the call.
func (s *session) lookUpUncached(ctx context.Context, key metacache.NameKey, prefetched metacache.PrefetchedName) (Attributes, error) {
	for ; ; prefetched = (metacache.PrefetchedName{}) {
		if attributes, err := s.lookupFresh(ctx, key, prefetched); !metacache.IsGone(err) {
			return attributes, err
		}
	}
}

func (s *session) lookupFresh(ctx context.Context, key metacache.NameKey, prefetched metacache.PrefetchedName) (Attributes, error) {
	entry, err := s.metadata.AcquireEntry(ctx, key, prefetched)
	if err != nil {
		return Attributes{}, err
	}
	n := getInode(entry.Inode)
	defer s.fs.table.release(n)
	if !n.appends.IsPending() {
		if err := s.metadata.ReadMissingRecordCopy(ctx, &entry); err != nil {
			return Attributes{}, err
		} else if record := s.metadata.CacheRecordCopy(&entry); record != nil {
			attributes := metacache.GetAttributesOf(record)
			if record.IsDirectory() {
				attributes.ApplyRememberedTime(&n.Inode)
			}
			return attributes, nil
		}
	}
	attributes, err := s.appender.GetAttributes(ctx, &n.appends)
	if metacache.IsGone(err) && s.metadata.IsEntryUnchanged(ctx, &entry) {
		return Attributes{}, fmt.Errorf("entry %q in directory %d leads to missing inode %d: %w", key.Name, key.Parent, n.GetNumber(), meta.ErrCorrupt)
	}
	// The lock was not necessarily held when the name was read.
	if !key.IsNameOf(n.GetRecord()) {
		attributes.Lease = CacheLease{}
	}
	return attributes, err
}

// AreLinksOf reports whether two different names have both led to file at one instant.
func (fs *FileSystem) AreLinksOf(ctx context.Context, file *Attributes, first, second Name) bool {
	if file.Links < 2 {
		return false
	}
	snapshot, err := fs.client.Read(ctx, kv.Get(meta.EntryKey(first.Parent, first.Name)), kv.Get(meta.EntryKey(second.Parent, second.Name)))
	return err == nil && !slices.ContainsFunc(snapshot.Results, func(result kv.Result) bool {
		if !result.GetFirst().Exists() {
			return true
		}
		entry, err := meta.DecodeEntry(result.GetFirst())
		return err != nil || entry.Number != file.Inode
	})
}

// GetAttributes returns the attributes of an inode.
//
// The first call after a create ignores the end of ctx. It completes the open(2), which has already
// had its effect, and which the caller would repeat after EINTR.
func (fs *FileSystem) GetAttributes(ctx context.Context, number uint64) (Attributes, error) {
	return fs.GetNeededAttributes(ctx, number, nil)
}

// GetNeededAttributes is GetAttributes, but it calls needsTimes, unless that is nil, before it reads the store only
// for the times of a directory. If that reports false, the result has MayHaveOldTimes.
func (fs *FileSystem) GetNeededAttributes(ctx context.Context, number uint64, needsTimes func() bool) (Attributes, error) {
	attributes, err := fs.tryGetAttributes(ctx, number, needsTimes)
	if err == nil || ctx.Err() == nil {
		return attributes, err
	}
	n := fs.table.acquire(number)
	defer fs.table.release(n)
	if n.isBeingOpened.Load() {
		return fs.tryGetAttributes(context.WithoutCancel(ctx), number, needsTimes)
	}
	return attributes, err
}

func (fs *FileSystem) tryGetAttributes(ctx context.Context, number uint64, needsTimes func() bool) (Attributes, error) {
	s, n, err := fs.acquireInode(ctx, number)
	if err != nil {
		return Attributes{}, err
	}
	defer fs.table.release(n)
	attributes, err := s.getAttributesWithTimes(ctx, n, needsTimes)
	if err == nil {
		n.isBeingOpened.Store(false)
	}
	if record := n.GetRecord(); (record == nil && metacache.IsGone(err)) || (record != nil && record.IsDirectory() && (metacache.IsGone(err) || (err == nil && record.Links == 0))) {
		return fs.getRemovedDirectoryAttributes(ctx, n, record, needsTimes)
	}
	return attributes, err
}

// acquireInode returns the session and a referenced inode for a call, after any deferred create.
func (fs *FileSystem) acquireInode(ctx context.Context, number uint64) (*session, *inode, error) {
	s, err := fs.getSession(ctx)
	if err != nil {
		return nil, nil, err
	}
	n := fs.table.acquire(number)
	if err := n.creation.Load().WaitForError(s.ID); err != nil {
		fs.table.release(n)
		return nil, nil, err
	}
	return s, n, nil
}

// getAttributesWithoutAppends omits the shared appends that this node has buffered.
func (s *session) getAttributesWithoutAppends(ctx context.Context, n *inode) (Attributes, error) {
	if isCached, err := s.metadata.LockIfCached(ctx, &n.Inode); err != nil {
		return Attributes{}, err
	} else if isCached {
		return s.getCachedAttributesAndUnlock(n), nil
	}
	v, err := s.metadata.GetView(ctx, &n.Inode, 0, 0)
	if err != nil {
		return Attributes{}, err
	}
	return s.getViewAttributes(n, v), nil
}

func (s *session) getViewAttributes(n *inode, v *metacache.View) Attributes {
	attributes, isCovered := metacache.GetAttributesOf(v.Record), v.Lease.IsOffered()
	if v.Record.IsDirectory() && v.IsFromEntry {
		attributes.ApplyRememberedTime(&n.Inode) // The lookup has counted this use.
		return attributes
	}
	attributes.Lease = v.Lease
	s.metadata.CountViewUse(&n.Inode, v)
	if v.Record.IsDirectory() && isCovered {
		attributes.ApplyRememberedTime(&n.Inode)
	} else if v.Record.IsDirectory() {
		attributes.ApplyDirectoryTime(v.DirectoryTime.DirectoryTime)
	}
	attributes.Size = v.GetSize()
	for _, appended := range v.Appends {
		attributes.Blocks += meta.CountBlocks(int(appended.CountBytes()))
		attributes.ModifyTime, attributes.ChangeTime = appended.AdvanceTimes(attributes.ModifyTime, attributes.ChangeTime)
	}
	s.fs.clock.AdvanceTo(attributes.ChangeTime)
	return attributes
}

func (s *session) getCachedAttributesAndUnlock(n *inode) Attributes {
	defer n.Mutex.Unlock()
	record := n.data.GetWorkingRecord()
	attributes := metacache.GetAttributesOf(record)
	if n.data.GetBuffer() != nil {
		attributes.Blocks = n.data.GetBuffer().EstimateBlocks()
	}
	n.kernel.AddWritablePages(&attributes)
	if record.IsDirectory() && record.Links > 0 {
		attributes.ApplyRememberedTime(&n.Inode)
		attributes.Lease = s.metadata.OfferLease(&n.Inode)
	}
	return attributes
}

// ReadLink returns the target of a symbolic link.
func (fs *FileSystem) ReadLink(ctx context.Context, number uint64) (string, error) {
	s, n, err := fs.acquireInode(ctx, number)
	if err != nil {
		return "", err
	}
	defer fs.table.release(n)
	record := n.GetRecord() // The target never changes, so any version has it.
	if record == nil {
		if record, err = s.getRecord(ctx, n); err != nil {
			return "", err
		}
	}
	if record.GetType() != syscall.S_IFLNK {
		return "", syscall.EINVAL
	}
	return record.Target, nil
}
