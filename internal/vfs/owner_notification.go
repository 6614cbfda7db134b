package vfs

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/meta"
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
	pinsWith     atomic.Pointer[inode]
	unpinned     inodeSet
	isRefreshing atomic.Bool
}

func hasSameOwnerAndACLs(x, y *meta.Inode) bool {
	return x.UID == y.UID && x.GID == y.GID && hasSameXattr(x, y, accessACLXattr) && hasSameXattr(x, y, defaultACLXattr)
}

func hasSameXattr(x, y *meta.Inode, name string) bool {
	xValue, _ := x.GetXattr(name)
	yValue, _ := y.GetXattr(name)
	return xValue == yValue
}

// opensWithoutRequest reports whether record is a FIFO or device, which any node may therefore have open.
func opensWithoutRequest(record *meta.Inode) bool {
	return slices.Contains([]uint32{syscall.S_IFIFO, syscall.S_IFCHR, syscall.S_IFBLK}, record.GetType())
}

// trackOwner follows addHandle. It returns once the kernel has the current owner and ACLs, and will get every later change.
func (s *session) trackOwner(ctx context.Context, n *inode) error {
	if leased := n.leased.Load(); leased != nil && leased.IsRecorded {
		raiseTo(&n.kernel.owner.leaseRevision, leased.revision)
	}
	if !s.isNotifiable(n) && !s.deferPin(ctx, n) {
		err := s.becomeNotifiable(ctx, n)
		if errors.Is(err, kv.ErrStoreFull) {
			err = s.endSubscriptionEpoch(ctx, n)
		}
		if err != nil && !isGone(err) {
			return err
		}
	}
	return s.applyOwnerChange(ctx, n)
}

// isNotifiable reports whether n has a pin, or a recorded lease that its hold keeps unreleased.
func (s *session) isNotifiable(n *inode) bool {
	o, leaseRevision := &n.open, n.kernel.owner.leaseRevision.Load()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.pinRevision != 0 || (o.hold != 0 && leaseRevision >= max(int64(o.hold), n.kernel.owner.notifiedRevision.Load()))
}

// becomeNotifiable observes the current record of n. It prefers a lease, which needs no commit, to a pin.
func (s *session) becomeNotifiable(ctx context.Context, n *inode) error {
	if record := n.record.Load(); record != nil && record.Name != "" {
		read, err := s.readEntry(ctx, meta.EntryKey(record.Parent, record.Name))
		if err != nil {
			return err
		}
		if entry, err := meta.DecodeEntry(read.pair); err == nil && read.IsRecorded && entry.Number == n.number && entry.Inode != nil {
			s.fs.observe(n, entry.Inode, read.revision)
			if raiseTo(&n.kernel.owner.leaseRevision, read.revision); s.isNotifiable(n) {
				return nil
			}
		}
	}
	err := s.pin(ctx, n)
	if err == nil {
		_, err = s.getRecord(ctx, n)
	}
	return err
}

// deferPin reports whether a lock keeps the directory n from changing, and if so leaves the pin to its release.
func (s *session) deferPin(ctx context.Context, n *inode) bool {
	record, t := n.record.Load(), &n.kernel.owner
	if record == nil || !record.IsDirectory() {
		return false
	}
	l := s.findLease(ctx, n).inode
	if l == nil || (!t.pinsWith.CompareAndSwap(nil, l) && t.pinsWith.Load() != l) {
		return false
	}
	l.kernel.owner.unpinned.add(n)
	return s.findLease(ctx, n).inode == l // A release that began before the addition may have missed it.
}

// pinIfDeferred precedes the release of the lock of deferPin, and this node's move of n, which a children lock may no longer cover.
func (s *session) pinIfDeferred(n *inode) {
	if n.kernel.owner.pinsWith.Load() != nil && !s.isNotifiable(n) && errors.Is(s.pin(s.Lifetime, n), kv.ErrStoreFull) {
		_ = s.endSubscriptionEpoch(s.Lifetime, n) // Like the pin, it otherwise fails only if n cannot change, or with the session.
	}
}

// cancelPinIfClosed follows removeHandle.
func (n *inode) cancelPinIfClosed() {
	n.open.mutex.Lock()
	defer n.open.mutex.Unlock()
	if l := n.kernel.owner.pinsWith.Load(); l != nil && len(n.open.handles) == 0 {
		l.kernel.owner.unpinned.remove(n)
		n.kernel.owner.pinsWith.Store(nil)
	}
}

func (s *session) applyOwnerChange(ctx context.Context, n *inode) (err error) {
	if change := n.kernel.owner.change.Load(); change != nil {
		if err = s.refreshKernelCopy(ctx, n); err == nil {
			n.kernel.owner.change.CompareAndSwap(change, nil)
		}
	}
	return err
}

// applyOwnerChangeInBackground covers the changes that were made while this node was fenced.
func (s *session) applyOwnerChangeInBackground(n *inode) {
	if t := &n.kernel.owner; t.change.Load() != nil && n.open.countHandles() > 0 {
		s.runInBackground(n, &t.isRefreshing, func() { _ = s.applyOwnerChange(s.Lifetime, n) })
	}
}

// serveOwnerNotification is for an inode without a reader, whose kernel needs no new size.
func (s *session) serveOwnerNotification(n *inode) error {
	if known := n.record.Load(); known != nil && !opensWithoutRequest(known) && n.open.countHandles() == 0 {
		return nil
	} else if _, err := s.getAttributesWithoutAppends(s.Lifetime, n); err != nil && !isGone(err) { // Appends can need the sender's lock.
		return err
	} else if err == nil && opensWithoutRequest(n.record.Load()) {
		return s.refreshKernelCopy(s.Lifetime, n)
	}
	return s.applyOwnerChange(s.Lifetime, n)
}

// getCreator returns the incarnation that has created n.
func (n *inode) getCreator() uint64 { return n.number >> meta.InodeSequenceBits }

// mayHaveUnpinnedOpener reports whether findOpeners can return a node without a pin.
func (s *session) mayHaveUnpinnedOpener(n *inode) bool {
	return s.isOtherMember(n.getCreator()) || opensWithoutRequest(n.record.Load())
}

// findOpeners returns the other nodes that may have n open without a subscription or a lease, if they did so before revision.
func (s *session) findOpeners(ctx context.Context, n *inode, revision int64) (openers readlease.Groups, _ error) {
	if opensWithoutRequest(n.record.Load()) {
		return readlease.AllGroups, nil
	}
	creator := n.getCreator()
	snapshot, err := s.Client.Read(ctx, kv.List(meta.ClassPin.Key(n.number)), kv.Get(meta.ClassHorizon.Key(creator)))
	if err != nil {
		return 0, err
	}
	for _, pin := range snapshot.Results[0].Pairs {
		if id := meta.GetKeyNumber(pin.Key, 1); id != s.ID {
			openers = openers.AddMember(id)
		}
	}
	horizon, _ := meta.DecodeNumber(snapshot.Results[1].GetFirst().Value) // It is 0 if the creator is no member.
	if creator != s.ID && horizon != 0 && int64(horizon) < revision {
		openers = openers.AddMember(creator)
	}
	return openers, nil
}
