package subscription

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// ownerTracking keeps the kernel's owner and ACLs current for the descriptors without a subscription: write-only ones, and
// those of directories. The kernel checks fchmod and answers fgetxattr from that copy.
//
// An open inode holds the read horizon until it has a pin key. So a change of its owner or ACLs notifies the nodes with a pin,
// the holders of unreleased read leases, and its creator while that may have such a hold. An open makes sure that it is among those.
type ownerTracking struct {
	// change is a record with a new owner or ACL that the kernel may lack.
	change atomic.Pointer[meta.Inode]
	// leaseRevision is that of the last read with a recorded lease. A lease from before notifiedRevision has missed a change.
	leaseRevision, notifiedRevision atomic.Int64
	// pinsWith is the lock with whose release the pin of a directory is due. A lock has those directories in unpinned.
	pinsWith     atomic.Pointer[File]
	unpinned     inodeSet
	isRefreshing atomic.Bool
}

// opensWithoutRequest reports whether record is a FIFO or device, which any node may therefore have open.
func opensWithoutRequest(record *meta.Inode) bool {
	return slices.Contains([]uint32{syscall.S_IFIFO, syscall.S_IFCHR, syscall.S_IFBLK}, record.GetType())
}

// TrackOwner follows the open of a handle that is no reader. It returns once the kernel has the current owner and ACLs, and will get every later change.
func (m *Manager) TrackOwner(ctx context.Context, n *File) error {
	if leased := n.inode.GetLastLease(); leased != nil && leased.IsRecorded {
		monotonic.RaiseTo(&n.owner.leaseRevision, leased.Revision)
	}
	if !m.isNotifiable(n) && !m.deferPin(ctx, n) {
		err := m.becomeNotifiable(ctx, n)
		if errors.Is(err, kv.ErrStoreFull) {
			err = m.endSubscriptionEpoch(ctx, n)
		}
		if err != nil && !metacache.IsGone(err) {
			return err
		}
	}
	return m.applyOwnerChange(ctx, n)
}

// isNotifiable reports whether n has a pin, or a recorded lease that its hold keeps unreleased.
func (m *Manager) isNotifiable(n *File) bool {
	leaseRevision := n.owner.leaseRevision.Load()
	isPinned, hold := n.pin.GetProtection()
	return isPinned || (hold != 0 && leaseRevision >= max(int64(hold), n.owner.notifiedRevision.Load()))
}

// becomeNotifiable observes the current record of n. It prefers a lease, which needs no commit, to a pin.
func (m *Manager) becomeNotifiable(ctx context.Context, n *File) error {
	if revision, err := m.config.Cache.ReadUnderRecordedLease(ctx, n.inode); err != nil {
		return err
	} else if monotonic.RaiseTo(&n.owner.leaseRevision, revision); revision != 0 && m.isNotifiable(n) {
		return nil
	}
	err := m.config.Pins.Pin(ctx, n.pin)
	if err == nil {
		err = m.files.ReadRecord(ctx, n.inode)
	}
	return err
}

// deferPin reports whether a lock keeps the directory n from changing, and if so leaves the pin to its release.
func (m *Manager) deferPin(ctx context.Context, n *File) bool {
	record, t := n.inode.GetRecord(), &n.owner
	if record == nil || !record.IsDirectory() {
		return false
	}
	l := m.files.GetSubscription(m.config.Cache.FindLease(ctx, n.inode).GetLock())
	if l == nil || (!t.pinsWith.CompareAndSwap(nil, l) && t.pinsWith.Load() != l) {
		return false
	}
	l.owner.unpinned.add(n)
	return m.files.GetSubscription(m.config.Cache.FindLease(ctx, n.inode).GetLock()) == l // A release that began before the addition may have missed it.
}

// pinIfDeferred precedes the release of the lock of deferPin, and this node's move of n, which a children lock may no longer cover.
func (m *Manager) pinIfDeferred(n *File) {
	if n.owner.pinsWith.Load() != nil && !m.isNotifiable(n) && errors.Is(m.config.Pins.Pin(m.incarnation.Lifetime, n.pin), kv.ErrStoreFull) {
		_ = m.endSubscriptionEpoch(m.incarnation.Lifetime, n) // Like the pin, it otherwise fails only if n cannot change, or with the session.
	}
}

func (m *Manager) applyOwnerChange(ctx context.Context, n *File) (err error) {
	if change := n.owner.change.Load(); change != nil {
		if err = m.files.RefreshKernelCopy(ctx, n.inode); err == nil {
			n.owner.change.CompareAndSwap(change, nil)
		}
	}
	return err
}

// applyOwnerChangeInBackground covers the changes that were made while this node was fenced.
func (m *Manager) applyOwnerChangeInBackground(n *File) {
	if t := &n.owner; t.change.Load() != nil && n.pin.IsOpen() {
		m.config.Cache.RunInBackground(n.inode, &t.isRefreshing, func() { _ = m.applyOwnerChange(m.incarnation.Lifetime, n) })
	}
}

// serveOwnerNotification is for an inode without a reader, whose kernel needs no new size.
func (m *Manager) serveOwnerNotification(n *File) error {
	if known := n.inode.GetRecord(); known != nil && !opensWithoutRequest(known) && !n.pin.IsOpen() {
		return nil
	} else if err := m.files.ReadRecordWithoutAppends(m.incarnation.Lifetime, n.inode); err != nil && !metacache.IsGone(err) { // Appends can need the sender's lock.
		return err
	} else if err == nil && opensWithoutRequest(n.inode.GetRecord()) {
		return m.files.RefreshKernelCopy(m.incarnation.Lifetime, n.inode)
	}
	return m.applyOwnerChange(m.incarnation.Lifetime, n)
}

// getCreator returns the incarnation that has created n.
func (n *File) getCreator() uint64 { return n.inode.GetNumber() >> meta.InodeSequenceBits }

// mayHaveUnpinnedOpener reports whether findOpeners can return a node without a pin.
func (m *Manager) mayHaveUnpinnedOpener(n *File) bool {
	return m.config.Transactions.IsOtherMember(n.getCreator()) || opensWithoutRequest(n.inode.GetRecord())
}

// findOpeners returns the other nodes that may have n open without a subscription or a lease, if they did so before revision.
func (m *Manager) findOpeners(ctx context.Context, n *File, revision txn.Revision) (openers readlease.Groups, _ error) {
	if opensWithoutRequest(n.inode.GetRecord()) {
		return readlease.AllGroups, nil
	}
	creator := n.getCreator()
	snapshot, err := m.incarnation.Client.Read(ctx, kv.List(meta.ClassPin.Key(n.inode.GetNumber())), kv.Get(meta.ClassHorizon.Key(creator)))
	if err != nil {
		return 0, err
	}
	for _, pin := range snapshot.Results[0].Pairs {
		if id := meta.GetKeyNumber(pin.Key, 1); id != m.incarnation.ID {
			openers = openers.AddMember(id)
		}
	}
	horizon, _ := meta.DecodeNumber(snapshot.Results[1].GetFirst().Value) // It is 0 if the creator is no member.
	if creator != m.incarnation.ID && horizon != 0 && revision.IsBeyondHorizon(horizon) {
		openers = openers.AddMember(creator)
	}
	return openers, nil
}

// CancelDeferredPin follows the close of the last handle, and must not overlap the open of another.
func (n *File) CancelDeferredPin() {
	if l := n.owner.pinsWith.Load(); l != nil {
		l.owner.unpinned.remove(n)
		n.owner.pinsWith.Store(nil)
	}
}

// NoteOwnerChange takes a record with a new owner or ACL, which the kernel may lack.
func (n *File) NoteOwnerChange(record *meta.Inode) { n.owner.change.Store(record) }
