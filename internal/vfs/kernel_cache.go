package vfs

import (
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

// GetCoveringDirectory returns the directory whose children lock the lease rests on, or 0.
func (l CacheLease) GetCoveringDirectory() uint64 {
	if l.child == nil {
		return 0
	}
	return l.childRecord.Parent
}

// IsOffered reports whether Confirm can succeed.
func (l CacheLease) IsOffered() bool { return l.inode != nil }

// Confirm returns the boot time until which the kernel may cache, or 0, and when the lock was taken.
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
