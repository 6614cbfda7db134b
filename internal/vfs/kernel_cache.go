package vfs

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
)

// CacheLease may allow the kernel to cache the name and attributes of a locked directory, or only the
// attributes of an inode under a children lock. The zero value allows nothing.
type CacheLease struct {
	session    *session
	inode      *inode
	generation uint64
	// child is the covered inode, if inode is a children lock.
	child       *inode
	childRecord *meta.Inode
	// times is set if the kernel may cache the attributes of a directory.
	times *timeLease
}

func (s *session) offerLease(n *inode) CacheLease {
	return CacheLease{session: s, inode: n, generation: n.lockGeneration.Load()}
}

// FindParentLease returns the lease of a lock that keeps directory in parent at this instant, or the zero value.
func (fs *FileSystem) FindParentLease(ctx context.Context, directory, parent uint64) CacheLease {
	n := fs.table.acquire(directory)
	defer fs.table.release(n)
	if lease := fs.session.Load().findLease(ctx, n); lease.IsOffered() && n.record.Load().Parent == parent {
		return lease
	}
	return CacheLease{}
}

// findLease returns the lease of the lock or children lock that keeps the record of n current, or the zero value.
func (s *session) findLease(ctx context.Context, n *inode) CacheLease {
	if lease := s.offerLease(n); n.getMode() != unlocked && n.released.Load() == nil && s.WaitUntilValid(ctx) == nil {
		return lease
	} else if v := s.getCoveredView(ctx, n); v != nil {
		return v.lease
	}
	return CacheLease{}
}

// WasRemovedFrom reports whether parent is known to be the last parent of a removed directory.
func (fs *FileSystem) WasRemovedFrom(ctx context.Context, directory, parent uint64) (bool, error) {
	n := fs.table.acquire(directory)
	defer fs.table.release(n)
	observedRevision, record := n.directoryLease.observedRevision.Load(), n.record.Load()
	if record == nil || record.Parent != parent {
		return n.kernel.lastParent.Load() == parent, nil
	}
	topology, err := fs.client.ReadKey(ctx, meta.ClassTopology.Key())
	return err == nil && topology.ModRevision <= observedRevision, err
}

// GetCoveringDirectory returns the directory whose children lock the lease rests on, or 0.
func (l CacheLease) GetCoveringDirectory() uint64 {
	if l.child == nil {
		return 0
	}
	return l.childRecord.Parent
}

// ConfirmCachedNames precedes each permission check that lets the kernel use cached names. It returns at an instant when
// this node holds the lock of every name that Kernel.InvalidateDirectory has not withdrawn.
func (fs *FileSystem) ConfirmCachedNames(ctx context.Context) error {
	s, err := fs.getSession(ctx)
	if err != nil {
		return err
	}
	return s.WaitUntilValid(ctx)
}

// GetAge returns for how long the lock of an offered lease has been held.
func (l CacheLease) GetAge() time.Duration {
	return l.session.Now() - time.Duration(l.inode.lockedAt.Load())
}

// IsOffered reports whether Confirm can succeed.
func (l CacheLease) IsOffered() bool { return l.inode != nil }

// Confirm returns the boot time until which the kernel may cache attributes, or 0, and when the lock was taken.
// Any release of the lock that it does not see calls Kernel.InvalidateDirectory or
// InvalidateChildren afterwards, any change of a covered inode calls InvalidateChild, and any release of
// a time lease calls InvalidateAttributes.
func (l CacheLease) Confirm() (validUntil, lockedAt time.Duration) {
	l.inode.isKernelCached.Store(true)
	if l.inode.released.Load() != nil || l.inode.lockGeneration.Load() != l.generation || l.session.Lifetime.Err() != nil {
		return 0, 0
	}
	if n := l.child; n != nil && (n.directoryLease.editCount.Load() > 0 || n.record.Load() != l.childRecord || l.session.fs.table.find(n.number) != n) {
		return 0, 0
	}
	if validUntil = l.session.GetValidUntil(); l.times != nil {
		l.times.lock.isKernelCached.Store(true)
		validUntil = l.times.getValidUntil(l.session)
	}
	return validUntil, time.Duration(l.inode.lockedAt.Load())
}

func (s *session) invalidateDirectory(n *inode) {
	leasedDirectory, isTimeLease := meta.ParseTimeLease(n.number)
	switch directory, isChildrenLock := meta.ParseChildrenLock(n.number); {
	case !n.isKernelCached.Load():
	case isTimeLease:
		s.fs.config.Kernel.InvalidateAttributes(leasedDirectory)
	case isChildrenLock:
		s.fs.config.Kernel.InvalidateChildren(directory)
	default:
		s.fs.config.Kernel.InvalidateDirectory(n.number)
	}
}
