package metacache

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

// entryLease is a read lease on the key of an entry or an inode. Its Duration is 0 if the store has granted none.
type entryLease struct {
	kv.ReadLease
	key       string
	expiresAt time.Duration
}

// isLeaseValid reports whether the key is unchanged at this instant.
func (c *Cache) isLeaseValid(lease *entryLease) bool {
	return lease.Duration > 0 && (c.incarnation.Now() < lease.expiresAt || hook.IsSet(hook.SkipReadLeaseExpiry)) && !c.incarnation.Client.HasWritten(lease.key, lease.ReadLease)
}

// entryRead is an entry or an inode, or its absence, at revision.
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

func (c *Cache) readEntry(ctx context.Context, key string) (entryRead, error) {
	query := kv.Query{Span: kv.Key(key), LeaseScope: kv.LeaseIfPresent}
	if meta.Class(key[:1]) == meta.ClassInode { // Only the value of an entry begins with the inode number.
		query = kv.Query{Span: kv.Key(key), LeaseSubject: meta.GetKeyNumber(key, 0)}
	}
	start := c.incarnation.Now()
	snapshot, err := c.incarnation.Client.Read(ctx, query)
	if err != nil {
		return entryRead{}, err
	}
	return newEntryRead(key, &snapshot, 0, start), nil
}

// LeasedEntry is an inode's record under a read lease on its entry. Every change of that record rewrites
// or deletes the entry, so the lease is a shared lock on the file that the store ends by itself. It
// serves the requests that follow a lookup or a close. If the entry has no copy of the record, the lease is on the inode's key.
type LeasedEntry struct {
	View
	entryLease
	renewalCount int
	// followsClose is set by AskForClosingLease.
	followsClose bool
	// link is the lease on the entry if entryLease is on the inode's key, and otherwise nil.
	link *entryLease
}

// GetLeasedEntry returns the state of a file if a read lease makes it current at this instant, or nil.
// The view has only the first extent block.
func (c *Cache) GetLeasedEntry(n *Inode) *LeasedEntry {
	if leased := n.leased.Load(); leased != nil && c.isLeaseValid(&leased.entryLease) {
		return leased
	}
	return nil
}

// IsRenewable reports whether the call that took a lease may still be running, and the file is likely to be unchanged.
func (c *Cache) IsRenewable(leased *LeasedEntry) bool {
	return leased.renewalCount < maxRenewalCount && leased.Record.Writer == 0 && !leased.Record.IsDirectory() &&
		c.incarnation.Now() < leased.expiresAt+maxRenewalDelay && !c.incarnation.Client.HasWritten(leased.key, leased.ReadLease)
}

// RenewLease reads the entry again. It returns nil if the file has changed. The result was current during the call, but
// need not have a valid lease.
func (c *Cache) RenewLease(ctx context.Context, n *Inode, leased *LeasedEntry) (*LeasedEntry, error) {
	read, err := c.readEntry(ctx, leased.key)
	if err != nil {
		return nil, err
	}
	var current, granted *LeasedEntry
	if read.pair.ModRevision == leased.Record.Revision {
		c.table.UpdateCachedRecord(n, leased.Record, read.revision)
		current = &LeasedEntry{View{Revision: read.revision, Record: leased.Record}, read.entryLease, leased.renewalCount + 1, false, leased.link}
	}
	if read.Duration > 0 {
		granted = current
	}
	n.leased.CompareAndSwap(leased, granted)
	return current, nil
}

// AskForClosingLease follows meta.PutInode. If the operation ends the lock with which this node created the file, or
// changes its attributes within the lease of that close, it asks for a lease, because a rename or stat often follows.
// The result, unless it is nil, is for NoteVersion or NoteEdit. They
// require the inode's mutex, which excludes this node's other writes of the entry.
func (c *Cache) AskForClosingLease(operation *kv.Operation, n *Inode, record *meta.Inode) *LeasedEntry {
	previous := n.leased.Load()
	isNew := n.hasCreationLock.Load() || (previous != nil && previous.followsClose && previous.Record.Revision == record.Revision && c.incarnation.Now() < previous.expiresAt)
	if record.Writer != 0 || !isNew || record.Name == "" || record.SharedAppend || n.recallCount.Load() > 0 {
		return nil
	}
	leased := &LeasedEntry{View: View{Record: record}, entryLease: entryLease{key: meta.EntryKey(record.Parent, record.Name), expiresAt: c.incarnation.Now()}, followsClose: true}
	operation.AskForLease(leased.key, &leased.ReadLease)
	return leased
}

func (n *Inode) keepClosingLease(leased *LeasedEntry) {
	if leased != nil && leased.Duration > 0 {
		leased.Revision, leased.expiresAt = leased.Record.Revision, leased.expiresAt+leased.Duration
		n.leased.Store(leased)
	}
}

// GetRememberedView returns the state of an inode under a children lock or a read lease, or nil.
func (c *Cache) GetRememberedView(ctx context.Context, n *Inode) *View {
	if v := c.GetCoveredView(ctx, n); v != nil {
		return v
	} else if leased := c.GetLeasedEntry(n); leased != nil {
		return &leased.View
	}
	return nil
}

// GetView is ReadView, without a request to the store if GetRememberedView suffices.
func (c *Cache) GetView(ctx context.Context, n *Inode, firstExtentBlock, endExtentBlock uint64) (*View, error) {
	hasExtentBlocks := func(v *View) bool { return min(endExtentBlock, meta.CountExtentBlocks(v.Record.Size)) <= 1 }
	if v := c.GetRememberedView(ctx, n); v != nil && hasExtentBlocks(v) {
		return v, nil
	}
	// A renewal costs the same read, and also serves the next requests.
	if leased := n.leased.Load(); leased != nil && hasExtentBlocks(&leased.View) && c.IsRenewable(leased) {
		if renewed, err := c.RenewLease(ctx, n, leased); err != nil {
			return nil, err
		} else if renewed != nil {
			return &renewed.View, nil
		}
	}
	return c.table.ReadView(ctx, n, firstExtentBlock, endExtentBlock)
}

// GetLastLease returns the inode's latest read lease, which may have ended, or nil.
func (n *Inode) GetLastLease() *LeasedEntry { return n.leased.Load() }

// GetRequestTime returns the boot time at which the lease was requested.
func (l *LeasedEntry) GetRequestTime() time.Duration { return l.expiresAt - l.Duration }

// GetUnlockedRecord returns the record of GetView, and counts the read towards a lock.
func (c *Cache) GetUnlockedRecord(ctx context.Context, n *Inode) (*meta.Inode, error) {
	v, err := c.GetView(ctx, n, 0, 0)
	if err != nil {
		return nil, err
	}
	if !n.isRemembered(v) {
		c.CountFreshRead(n, v.Record)
	}
	return v.Record, nil
}
