package fusefs

import (
	"context"
	"hash/maphash"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
)

// The kernel drops a file's cached ACL at each GETATTR and revalidation, but not if a LOOKUP finds it under a new name.

const (
	aclXattrPrefix = "system.posix_acl_"
	accessACLXattr = aclXattrPrefix + "access"
)

var aclHashSeed = maphash.MakeSeed()

// cachedACLs has an odd hash of the last access ACL that the kernel has read for each inode. Its mutex is a leaf.
type cachedACLs struct {
	mutex   sync.Mutex
	byInode recentMap[uint64, uint64]
}

func hashACL(acl string) uint64 { return maphash.String(aclHashSeed, acl) | 1 }

// noteRead precedes the reply to a GETXATTR of name.
func (c *cachedACLs) noteRead(inode uint64, name string, xattrs []meta.Xattr) {
	if name != accessACLXattr {
		return
	}
	acl, _ := (&meta.Inode{Xattrs: xattrs}).GetXattr(name)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byInode.set(inode, hashACL(acl))
}

func (c *cachedACLs) get(inode uint64) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byInode.get(inode)
}

func (c *cachedACLs) remove(inode, hash uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byInode.get(inode) == hash {
		c.byInode.remove(inode)
	}
}

// dropReplacedACL precedes the reply to a LOOKUP that has found file.
func (o *operations) dropReplacedACL(ctx context.Context, header *fuse.InHeader, file *vfs.Attributes) {
	hash := o.cachedACLs.get(file.Inode)
	if hash == 0 || hash == hashACL(file.ACL) || dcache.IsOwnThread(header.Pid) {
		return
	}
	path, release := o.server.findInodePath(ctx, 0, file.Inode)
	defer release()
	if path != "" {
		// The kernel drops the ACL before it sends the request, whose reply may wait for a lock that the caller holds.
		attempt, cancel := context.WithTimeout(ctx, openerTimeout)
		defer cancel()
		_, _ = refreshKernelCopy(attempt, path)
	}
	if ctx.Err() == nil {
		o.cachedACLs.remove(file.Inode, hash)
	}
}
