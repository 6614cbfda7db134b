package dcache

import (
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/vfs"
)

// Under a children lock the kernel gets a short timeout for a directory's attributes, which saves the permission
// check of each path walk through it, but none for its name. Unlike a name, attributes can be withdrawn.

// AccessACLXattr is the extended attribute with the access ACL.
const AccessACLXattr = "system.posix_acl_access"

// servedACLs is a set, with false positives, of the inodes whose access ACL the kernel may have cached.
// It keeps that ACL if a LOOKUP finds the inode under a new name, until the attributes expire.
type servedACLs [1 << 12]atomic.Bool

func (s *servedACLs) getSlot(inode uint64) *atomic.Bool { return &s[inode%uint64(len(s)-1)] }

// NoteServedXattr precedes a reply with the value of an extended attribute.
func (c *Cache) NoteServedXattr(inode uint64, name string) {
	if name == AccessACLXattr {
		c.grants.servedACLs.getSlot(inode).Store(true)
	}
}

// mayCacheCovered reports whether the kernel may cache attributes under a children lock.
func (t *grantTracker) mayCacheCovered(attributes *vfs.Attributes) bool {
	return !attributes.HasACL && !t.servedACLs.getSlot(attributes.Inode).Load()
}

// InvalidateChildren implements vfs.Kernel.
func (c *Cache) InvalidateChildren(directory uint64) {
	c.withdrawGrants(func(g *grant) bool { return g.coveringDirectory == directory || g.isBelow(directory) })
}

// InvalidateChild implements vfs.Kernel. The kernel discards the attributes in replies to earlier requests, provided
// that it has the inode, which the call that changes it usually ensures.
func (c *Cache) InvalidateChild(inode uint64) {
	if !c.device.InvalidateInode(inode) || len(c.directories.ListAliases(inode)) > 0 {
		c.withdrawGrants(func(g *grant) bool { return g.coveringDirectory != 0 && g.inode == inode })
	}
}

// withdrawGrants returns once the kernel has dropped the attributes of every matching grant so far.
func (c *Cache) withdrawGrants(matches func(*grant) bool) {
	hasStarted := func(g *grant) bool {
		c.grants.mutex.Lock()
		defer c.grants.mutex.Unlock()
		return c.grants.hasStarted(g)
	}
	for _, g := range c.grants.listGrants(matches) {
		for !hasStarted(g) {
			time.Sleep(PollInterval)
		}
		c.device.InvalidateInode(g.node)
	}
}
