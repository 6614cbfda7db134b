package vfs

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/retention"
)

// Attributes is the result of stat.
type Attributes struct {
	Inode                              uint64
	Mode, UID, GID, Links, Device      uint32
	Size, Blocks                       uint64
	AccessTime, ModifyTime, ChangeTime int64
	// ACL is the value of the access ACL's extended attribute.
	ACL string
	// Parent and Name are meaningful only for a directory.
	Parent uint64
	Name   string
	// MayHaveOldTimes means that a directory's ModifyTime and ChangeTime are only the latest that this node has seen.
	// No program may get them, so the kernel must not cache the attributes, and Lease applies only to the name.
	MayHaveOldTimes bool
	// IsSizeRaised tells Kernel.RefreshAttributes that the kernel has had Size already, so that a lower one is newer.
	IsSizeRaised bool
	// Lease tells whether the kernel may cache the attributes.
	Lease CacheLease

	mappedWriter uint64
}

func getAttributesOf(record *meta.Inode) Attributes {
	acl, _ := record.GetXattr(accessACLXattr)
	return Attributes{
		ACL: acl, Inode: record.Number, Mode: record.Mode, UID: record.UID, GID: record.GID, Links: record.Links,
		Device: record.Device, Size: record.Size, Blocks: record.CountChargedBlocks(), Parent: record.Parent, Name: record.Name,
		AccessTime: record.AccessTime, ModifyTime: record.ModifyTime, ChangeTime: record.ChangeTime, mappedWriter: record.GetMappedWriter(),
	}
}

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
	if err := checkName(name); err != nil {
		return Attributes{}, err
	}
	key := nameKey{parent, name}
	prefetched := s.advanceLookupQueue(key)
	if n := fs.table.acquireByName(key); n != nil {
		defer fs.table.release(n)
		// The kernel already has the name of a deferred create, and would drop it if it were absent.
		if err := n.creation.Load().waitForOutcome(ctx); err != nil {
			return Attributes{}, err
		}
		if isCached, err := s.lockIfCached(ctx, n); err != nil {
			return Attributes{}, err
		} else if isCached && key.isNameOf(n.record.Load()) {
			return s.getCachedAttributesAndUnlock(n), nil
		} else if isCached {
			n.mutex.Unlock()
		} else if v := s.getRememberedView(ctx, n); v != nil && key.isNameOf(v.record) {
			return s.getViewAttributes(n, v), nil
		} else if n.prefersSharedAppend() {
			// The entry lacks the size, but the inode's own record confirms the name.
			if attributes, err := s.getAttributes(ctx, n); err == nil && key.isNameOf(n.record.Load()) {
				return attributes, nil
			}
		}
	} else if s.isKnownAbsent(key) {
		return Attributes{}, syscall.ENOENT
	}
	for ; ; prefetched = (prefetchedName{}) {
		if attributes, err := s.lookupFresh(ctx, key, prefetched); !isGone(err) {
			return attributes, err
		}
	}
}

func (s *session) lookupFresh(ctx context.Context, key nameKey, prefetched prefetchedName) (Attributes, error) {
	read, err := s.getEntry(ctx, key, prefetched)
	if err != nil {
		return Attributes{}, err
	}
	pair := read.pair
	if !pair.Exists() {
		s.fs.table.forgetName(key)
		return Attributes{}, syscall.ENOENT
	}
	entry, err := meta.DecodeEntry(pair)
	if err != nil {
		return Attributes{}, err
	}
	n := s.fs.table.acquire(entry.Number)
	defer s.fs.table.release(n)
	s.fs.table.setName(n, key)
	s.lockAheadOfScan(key, &entry)
	raiseTo(&n.linkedRevision, read.revision)
	if entry.Inode != nil && n.getMode() == unlocked && !n.appends.isPending.Load() {
		// A version that this node published during the read is newer than the entry's copy.
		if record := s.fs.observe(n, entry.Inode, read.revision); !record.SharedAppend {
			if read.Duration > 0 && record.Revision == entry.Inode.Revision {
				n.leased.Store(&leasedEntry{view: view{revision: read.revision, record: record, isFromEntry: true}, entryLease: read.entryLease})
			}
			s.countFreshRead(n, record)
			attributes := getAttributesOf(record)
			if record.IsDirectory() {
				attributes.applyRememberedTime(n)
			}
			return attributes, nil
		}
	}
	attributes, err := s.getAttributes(ctx, n)
	if isGone(err) {
		if current, readErr := s.Client.ReadKey(ctx, pair.Key); readErr == nil && current.ModRevision == pair.ModRevision {
			return Attributes{}, fmt.Errorf("entry %q in directory %d leads to missing inode %d: %w", key.name, key.parent, n.number, meta.ErrCorrupt)
		}
	}
	// The lock was not necessarily held when the name was read.
	if !key.isNameOf(n.record.Load()) {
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
	s, n, err := fs.enter(ctx, number)
	if err != nil {
		return Attributes{}, err
	}
	defer fs.table.release(n)
	attributes, err := s.getAttributesWithTimes(ctx, n, needsTimes)
	if err == nil {
		n.isBeingOpened.Store(false)
	}
	if record := n.record.Load(); record != nil && record.IsDirectory() && (isGone(err) || (err == nil && record.Links == 0)) {
		return fs.getRemovedDirectoryAttributes(ctx, n, record, needsTimes)
	}
	return attributes, err
}

// enter returns the session and a referenced inode for a call, after any deferred create.
func (fs *FileSystem) enter(ctx context.Context, number uint64) (*session, *inode, error) {
	s, err := fs.getSession(ctx)
	if err != nil {
		return nil, nil, err
	}
	n := fs.table.acquire(number)
	if err := s.waitForCreation(n); err != nil {
		fs.table.release(n)
		return nil, nil, err
	}
	return s, n, nil
}

func (s *session) getAttributes(ctx context.Context, n *inode) (Attributes, error) {
	if err := n.tryPublishAppends(ctx, s); err != nil {
		return Attributes{}, err
	} else if n.appends.retention.GetCause() != retention.None {
		return n.getAttributesWithRetainedAppends(ctx, s)
	}
	return s.getAttributesWithoutAppends(ctx, n)
}

// getAttributesWithoutAppends omits the shared appends that this node has buffered.
func (s *session) getAttributesWithoutAppends(ctx context.Context, n *inode) (Attributes, error) {
	if isCached, err := s.lockIfCachedWithoutAppends(ctx, n); err != nil {
		return Attributes{}, err
	} else if isCached {
		return s.getCachedAttributesAndUnlock(n), nil
	}
	v, err := s.getView(ctx, n, 0, 0)
	if err != nil {
		return Attributes{}, err
	}
	return s.getViewAttributes(n, v), nil
}

func (s *session) getViewAttributes(n *inode, v *view) Attributes {
	attributes, isCovered := getAttributesOf(v.record), v.lease.IsOffered()
	if v.record.IsDirectory() && v.isFromEntry {
		attributes.applyRememberedTime(n) // The lookup has counted this use.
		return attributes
	}
	// Only its own lock lets the kernel cache the name of a directory. One visit of a walk stays below the threshold,
	// although a GetAttributes follows each of its lookups.
	if attributes.Lease = v.lease; !isCovered || (v.record.IsDirectory() && n.freshReadCount.Add(1) >= 2*fileReadsBeforeLock) {
		s.countFreshRead(n, v.record)
	}
	if v.record.IsDirectory() && isCovered {
		attributes.applyRememberedTime(n)
	} else if v.record.IsDirectory() {
		attributes.applyDirectoryTime(v.directoryTime.DirectoryTime)
	}
	attributes.Size = v.getSize()
	for _, appended := range v.appends {
		attributes.Blocks += meta.CountBlocks(int(appended.CountBytes()))
		attributes.ModifyTime, attributes.ChangeTime = appended.AdvanceTimes(attributes.ModifyTime, attributes.ChangeTime)
	}
	s.fs.clock.observe(attributes.ChangeTime)
	return attributes
}

func (s *session) getCachedAttributesAndUnlock(n *inode) Attributes {
	defer n.mutex.Unlock()
	record := n.getWorkingRecord()
	attributes := getAttributesOf(record)
	if n.buffer != nil {
		attributes.Blocks = n.buffer.EstimateBlocks()
	}
	n.addWritablePages(&attributes)
	if record.IsDirectory() && record.Links > 0 {
		attributes.applyRememberedTime(n)
		attributes.Lease = s.offerLease(n)
	}
	return attributes
}

// ReadLink returns the target of a symbolic link.
func (fs *FileSystem) ReadLink(ctx context.Context, number uint64) (string, error) {
	s, n, err := fs.enter(ctx, number)
	if err != nil {
		return "", err
	}
	defer fs.table.release(n)
	record := n.record.Load() // The target never changes, so any version has it.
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
