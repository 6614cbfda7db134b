package vfs

import (
	"context"
)

// FindParentLease returns the lease of a lock that keeps directory in parent at this instant, or the zero value.
func (fs *FileSystem) FindParentLease(ctx context.Context, directory, parent uint64) CacheLease {
	n := fs.table.acquire(directory)
	defer fs.table.release(n)
	if lease := fs.session.Load().metadata.FindLease(ctx, &n.Inode); lease.IsOffered() && n.GetRecord().Parent == parent {
		return lease
	}
	return CacheLease{}
}

// WasRemovedFrom reports whether parent is known to be the last parent of a removed directory.
func (fs *FileSystem) WasRemovedFrom(ctx context.Context, directory, parent uint64) (bool, error) {
	n := fs.table.acquire(directory)
	defer fs.table.release(n)
	if isLast, isRemembered, err := fs.table.IsLastParent(ctx, &n.Inode, parent); isRemembered {
		return isLast, err
	}
	return n.kernel.GetLastParent() == parent, nil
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
