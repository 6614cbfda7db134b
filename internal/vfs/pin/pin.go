// Package pin keeps an open inode from being reclaimed as an orphan.
//
// That is at first a hold on the read horizon, from a revision at which the inode had a name, so a short open writes nothing
// to the store. A hold delays all frees on the volume, so a pin key replaces it if the file stays open. After a fence there is
// neither until the pin is written again.
//
// File.mutex is never held across a commit. Only the mutexes of the horizon and the committer are taken under it.
package pin

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/wait"
)

// Config is the dependencies of a Keeper.
type Config struct {
	Table        *metacache.Table
	Cache        *metacache.Cache
	Transactions *txn.Manager
	Horizon      *alloc.Horizon
	// Keys runs the pins of PinIfLongOpen.
	Keys *wait.Queue
}

// Keeper has the holds and pins of one incarnation. It is safe for concurrent use.
type Keeper struct {
	incarnation *membership.Incarnation
	config      Config
}

// NewKeeper starts no goroutine.
func NewKeeper(incarnation *membership.Incarnation, config Config) *Keeper {
	return &Keeper{incarnation, config}
}

// File is the protection of one inode.
type File struct {
	inode     *metacache.Inode
	isPinning atomic.Bool

	mutex       sync.Mutex
	handleCount int
	hold        alloc.Hold
	pinRevision txn.Revision
	// deletedRevision is that of the latest pin whose deletion has been requested.
	deletedRevision txn.Revision
	// isLongOpen means that an earlier maintenance pass has seen the handles.
	isLongOpen bool
	// keeper owns hold and pinRevision.
	keeper *Keeper
}

// Initialize precedes all other uses.
func (n *File) Initialize(inode *metacache.Inode) { n.inode = inode }

// OpenNew counts a handle of an inode that is about to be created.
func (k *Keeper) OpenNew(n *File) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.hold = k.config.Horizon.Acquire()
	k.addHandle(n)
}

// TryOpen counts a handle if the inode is protected, or a hold can protect it.
func (k *Keeper) TryOpen(n *File) (isOpened bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.hold == 0 && n.pinRevision.IsZero() {
		if n.hold = n.inode.HoldAsLinked(k.config.Horizon); n.hold == 0 {
			return false
		}
	}
	k.addHandle(n)
	return true
}

// OpenUnprotected counts a handle that must not be used before Pin has succeeded.
func (k *Keeper) OpenUnprotected(n *File) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	k.addHandle(n)
}

func (k *Keeper) addHandle(n *File) {
	if n.handleCount++; n.keeper == nil || n.keeper.incarnation.ID < k.incarnation.ID {
		n.keeper = k // A call that began in a lost incarnation must not take over the hold of the next.
	}
}

// Close ends the protection with the last handle.
func (n *File) Close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.handleCount--
	n.releaseIfClosed()
}

// IsOpen reports whether the inode has a handle.
func (n *File) IsOpen() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.handleCount > 0
}

// Drop forgets the hold and pin of an incarnation that has ended.
func (n *File) Drop() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.hold, n.pinRevision, n.isLongOpen = 0, txn.Revision{}, n.handleCount > 0
}

// releaseIfClosed requires mutex.
func (n *File) releaseIfClosed() {
	if n.handleCount > 0 {
		return
	}
	if n.releaseHold(); !n.pinRevision.IsZero() {
		n.keeper.config.Transactions.DeferDeletion(meta.ClassPin.Key(n.inode.GetNumber(), n.keeper.incarnation.ID), n.pinRevision) // A later open may have pinned it again.
		n.deletedRevision = n.pinRevision
	}
	n.pinRevision, n.isLongOpen = txn.Revision{}, false
}

func (n *File) releaseHold() {
	if n.hold != 0 {
		n.keeper.config.Horizon.Release(n.hold)
		n.hold = 0
	}
}

// PinIfLongOpen runs in each maintenance pass, and pins an inode that the previous one has seen open.
func (k *Keeper) PinIfLongOpen(n *File) {
	n.mutex.Lock()
	needsPin := n.isLongOpen && n.pinRevision.IsZero()
	n.isLongOpen = n.handleCount > 0
	n.mutex.Unlock()
	if needsPin {
		// After a failure, the next pass tries again.
		k.config.Cache.RunInQueue(k.config.Keys, n.inode, &n.isPinning, func() { _ = k.PinIfUnpinned(k.incarnation.Lifetime, n) })
	}
}

// PinIfUnpinned is Pin, unless the inode is closed or has a pin of this incarnation.
func (k *Keeper) PinIfUnpinned(ctx context.Context, n *File) error {
	n.mutex.Lock()
	needsPin := n.handleCount > 0 && (n.keeper != k || n.pinRevision.IsZero())
	if n.mutex.Unlock(); !needsPin {
		return nil
	} else if k.incarnation.Lifetime.Err() != nil {
		return kv.ErrFenced
	}
	return k.Pin(ctx, n)
}

// retainHold returns a copy of the hold of the inode's handles, or 0. The caller must release it.
func (k *Keeper) retainHold(n *File) alloc.Hold {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.hold == 0 || n.keeper != k {
		return 0
	}
	return k.config.Horizon.Retain(n.hold)
}

// Pin writes the inode's pin key, unless its reclamation has begun.
//
// A hold proves that it has not, so the pin that replaces a hold has no condition. It commits even if the
// inode keeps changing or is corrupt, or if its create is still in flight or has failed.
func (k *Keeper) Pin(ctx context.Context, n *File) error {
	for {
		if hold := k.retainHold(n); hold != 0 {
			defer k.config.Horizon.Release(hold)
			return k.commitPin(n, &kv.Operation{})
		}
		v, err := k.config.Table.ReadView(ctx, n.inode, 0, 0)
		if err != nil {
			return err
		}
		var operation kv.Operation
		if v.Record.Links == 0 {
			meta.RequireUnchanged(&operation, v.Record)
		} else {
			// A file that is being written changes often, but it is safe while it is no orphan.
			operation.RequirePresent(meta.ClassInode.Key(n.inode.GetNumber()))
			operation.RequireNoneNewer(kv.Key(meta.ClassOrphan.Key(n.inode.GetNumber())), v.Revision)
		}
		if err := k.commitPin(n, &operation); !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

func (k *Keeper) commitPin(n *File, operation *kv.Operation) error {
	operation.Put(meta.ClassPin.Key(n.inode.GetNumber(), k.incarnation.ID), nil)
	revision, err := k.config.Transactions.Commit(operation)
	if err == nil {
		k.notePin(n, revision)
	}
	return err
}

// notePin ignores a pin that an overlapping call has overwritten and deleted since. A later open must keep its hold.
func (k *Keeper) notePin(n *File, revision txn.Revision) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if k.incarnation.Lifetime.Err() == nil && n.deletedRevision.Precedes(revision) {
		n.releaseHold()
		if n.keeper = k; n.pinRevision.Precedes(revision) {
			n.pinRevision = revision
		}
		n.releaseIfClosed()
	}
}
