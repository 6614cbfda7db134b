package vfs

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// maxRenewalCount bounds the reads that extend the lease of one lookup.
	maxRenewalCount = 6
	// maxRenewalDelay is how long after its expiry a lease is renewed. It covers the gaps within a call on an overloaded node.
	maxRenewalDelay = 500 * time.Millisecond
)

// entryLease is a read lease on the key of an entry. Its Duration is 0 if the store has granted none.
type entryLease struct {
	kv.ReadLease
	key       string
	expiresAt time.Duration
}

// isLeaseValid reports whether the key is unchanged at this instant.
func (s *session) isLeaseValid(lease *entryLease) bool {
	return lease.Duration > 0 && (s.Now() < lease.expiresAt || hook.IsSet(hook.SkipReadLeaseExpiry)) && !s.Client.HasWritten(lease.key, lease.ReadLease)
}

// entryRead is an entry, or its absence, at revision.
type entryRead struct {
	entryLease
	pair     kv.Pair
	revision int64
}

// newEntryRead takes the result at index of a read that was called after start.
func newEntryRead(key string, snapshot *kv.Snapshot, index int, start time.Duration) entryRead {
	lease := snapshot.Results[index].Lease
	return entryRead{entryLease{lease, key, start + lease.Duration}, snapshot.Results[index].GetFirst(), snapshot.Revision}
}

func (s *session) readEntry(ctx context.Context, key string) (entryRead, error) {
	start := s.Now()
	snapshot, err := s.Client.Read(ctx, kv.Query{Span: kv.Key(key), LeaseScope: kv.LeaseIfPresent})
	if err != nil {
		return entryRead{}, err
	}
	return newEntryRead(key, &snapshot, 0, start), nil
}

// leasedEntry is an inode's record under a read lease on its entry. Every change of that record rewrites
// or deletes the entry, so the lease is a shared lock on the file that the store ends by itself. It
// serves the requests that follow a lookup or a close.
type leasedEntry struct {
	view
	entryLease
	renewalCount int
	// followsClose is set by askForClosingLease.
	followsClose bool
}

// getLeasedEntry returns the state of a file if a read lease makes it current at this instant, or nil.
// The view has only the first extent block.
func (s *session) getLeasedEntry(n *inode) *leasedEntry {
	if leased := n.leased.Load(); leased != nil && s.isLeaseValid(&leased.entryLease) {
		return leased
	}
	return nil
}

// isRenewable reports whether the call that took a lease may still be running, and the file is likely to be unchanged.
func (s *session) isRenewable(leased *leasedEntry) bool {
	return leased.renewalCount < maxRenewalCount && leased.record.Writer == 0 && !leased.record.IsDirectory() &&
		s.Now() < leased.expiresAt+maxRenewalDelay && !s.Client.HasWritten(leased.key, leased.ReadLease)
}

// renewLease reads the entry again. It returns nil if the file has changed. The result was current during the call, but
// need not have a valid lease.
func (s *session) renewLease(ctx context.Context, n *inode, leased *leasedEntry) (*leasedEntry, error) {
	read, err := s.readEntry(ctx, leased.key)
	if err != nil {
		return nil, err
	}
	var current, granted *leasedEntry
	if read.pair.ModRevision == leased.record.Revision {
		s.fs.observe(n, leased.record, read.revision)
		current = &leasedEntry{view{revision: read.revision, record: leased.record}, read.entryLease, leased.renewalCount + 1, false}
	}
	if read.Duration > 0 {
		granted = current
	}
	n.leased.CompareAndSwap(leased, granted)
	return current, nil
}

// askForClosingLease follows meta.PutInode. If the operation ends the lock with which this node created the file, or
// changes its attributes within the lease of that close, it asks for a lease, because a rename or stat often follows.
// The result, unless it is nil, is for keepClosingLease. Both
// require the inode's mutex, which excludes this node's other writes of the entry.
func (s *session) askForClosingLease(operation *kv.Operation, n *inode, record *meta.Inode) *leasedEntry {
	previous := n.leased.Load()
	isNew := n.hasCreationLock.Load() || (previous != nil && previous.followsClose && previous.record.Revision == record.Revision && s.Now() < previous.expiresAt)
	if record.Writer != 0 || !isNew || record.Name == "" || record.SharedAppend || n.recallCount.Load() > 0 {
		return nil
	}
	leased := &leasedEntry{view: view{record: record}, entryLease: entryLease{key: meta.EntryKey(record.Parent, record.Name), expiresAt: s.Now()}, followsClose: true}
	operation.AskForLease(leased.key, &leased.ReadLease)
	return leased
}

func (n *inode) keepClosingLease(leased *leasedEntry) {
	if leased != nil && leased.Duration > 0 {
		leased.revision, leased.expiresAt = leased.record.Revision, leased.expiresAt+leased.Duration
		n.leased.Store(leased)
	}
}

// getRememberedView returns the state of an inode under a children lock or a read lease, or nil.
func (s *session) getRememberedView(ctx context.Context, n *inode) *view {
	if v := s.getCoveredView(ctx, n); v != nil {
		return v
	} else if leased := s.getLeasedEntry(n); leased != nil {
		return &leased.view
	}
	return nil
}

// getView is readView, without a request to the store if getRememberedView suffices.
func (s *session) getView(ctx context.Context, n *inode, firstExtentBlock, endExtentBlock uint64) (*view, error) {
	hasExtentBlocks := func(v *view) bool { return min(endExtentBlock, meta.CountExtentBlocks(v.record.Size)) <= 1 }
	if v := s.getRememberedView(ctx, n); v != nil && hasExtentBlocks(v) {
		return v, nil
	}
	// A renewal costs the same read, and also serves the next requests.
	if leased := n.leased.Load(); leased != nil && hasExtentBlocks(&leased.view) && s.isRenewable(leased) {
		if renewed, err := s.renewLease(ctx, n, leased); err != nil {
			return nil, err
		} else if renewed != nil {
			return &renewed.view, nil
		}
	}
	return s.fs.readView(ctx, n, firstExtentBlock, endExtentBlock)
}
