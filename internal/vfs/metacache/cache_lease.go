package metacache

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
)

// CacheLease may allow the kernel to cache the name and attributes of a locked directory, or only the
// attributes of an inode under a children lock. The zero value allows nothing.
type CacheLease struct {
	cache      *Cache
	inode      *Inode
	generation uint64
	// child is the covered inode, if inode is a children lock.
	child       *Inode
	childRecord *meta.Inode
	// times is set if the kernel may cache the attributes of a directory.
	times *TimeLease
}

// OfferLease returns a lease under the present lock of n.
func (c *Cache) OfferLease(n *Inode) CacheLease {
	return CacheLease{cache: c, inode: n, generation: n.lockGeneration.Load()}
}

// FindLease returns the lease of the lock or children lock that keeps the record of n current, or the zero value.
func (c *Cache) FindLease(ctx context.Context, n *Inode) CacheLease {
	if lease := c.OfferLease(n); n.GetMode() != Unlocked && n.released.Load() == nil && lease.waitUntilValid(ctx) {
		return lease
	} else if v := c.GetCoveredView(ctx, n); v != nil {
		return v.Lease
	}
	return CacheLease{}
}

// waitUntilValid reports whether the lock was held at an instant when the incarnation was valid. A resync can end it during the wait.
func (l CacheLease) waitUntilValid(ctx context.Context) (isHeld bool) {
	return l.cache.incarnation.WaitUntilValid(ctx) == nil && l.inode.GetMode() != Unlocked && l.inode.lockGeneration.Load() == l.generation
}

// GetCoveringDirectory returns the directory whose children lock the lease rests on, or 0.
func (l CacheLease) GetCoveringDirectory() uint64 {
	if l.child == nil {
		return 0
	}
	return l.childRecord.Parent
}

// GetAge returns for how long the lock of an offered lease has been held.
func (l CacheLease) GetAge() time.Duration {
	return l.cache.incarnation.Now() - time.Duration(l.inode.lockedAt.Load())
}

// IsOffered reports whether Confirm can succeed.
func (l CacheLease) IsOffered() bool { return l.inode != nil }

// Confirm returns the boot time until which the kernel may cache attributes, or 0, and when the lock was taken.
// Any release of the lock that it does not see calls Kernel.InvalidateDirectory or
// InvalidateChildren afterwards, any change of a covered inode calls InvalidateChild, and any release of
// a time lease calls InvalidateAttributes.
func (l CacheLease) Confirm() (validUntil, lockedAt time.Duration) {
	l.inode.isKernelCached.Store(true)
	if l.inode.released.Load() != nil || l.inode.lockGeneration.Load() != l.generation || l.cache.incarnation.Lifetime.Err() != nil {
		return 0, 0
	}
	if n := l.child; n != nil && (n.directoryLease.editCount.Load() > 0 || n.record.Load() != l.childRecord || l.cache.table.Find(n.number) != n) {
		return 0, 0
	}
	if validUntil = l.cache.incarnation.GetValidUntil(); l.times != nil {
		l.times.lock.isKernelCached.Store(true)
		validUntil = l.times.getValidUntil(l.cache)
	}
	return validUntil, time.Duration(l.inode.lockedAt.Load())
}

// InvalidateDirectory withdraws from the kernel each confirmed lease that rests on the lock of n.
func (c *Cache) InvalidateDirectory(n *Inode) {
	leasedDirectory, isTimeLease := meta.ParseTimeLease(n.number)
	switch directory, isChildrenLock := meta.ParseChildrenLock(n.number); {
	case !n.isKernelCached.Load():
	case isTimeLease:
		c.config.Kernel.InvalidateAttributes(leasedDirectory)
	case isChildrenLock:
		c.config.Kernel.InvalidateChildren(directory)
	default:
		c.config.Kernel.InvalidateDirectory(n.number)
	}
}

// GetLock returns the inode whose lock the lease rests on, or nil.
func (l CacheLease) GetLock() *Inode { return l.inode }

// IsKernelCached reports whether a lease has been confirmed under a lock of n.
func (n *Inode) IsKernelCached() bool { return n.isKernelCached.Load() }

// IsLastParent reports whether parent is that of the remembered record of a directory, and no directory has moved since that was read.
// isRemembered is false if the record has another parent.
func (t *Table) IsLastParent(ctx context.Context, directory *Inode, parent uint64) (isLast, isRemembered bool, _ error) {
	observedRevision, record := directory.directoryLease.observedRevision.Load(), directory.record.Load()
	if record == nil || record.Parent != parent {
		return false, false, nil
	}
	topology, err := t.client.ReadKey(ctx, meta.ClassTopology.Key())
	return err == nil && topology.ModRevision <= observedRevision, true, err
}
