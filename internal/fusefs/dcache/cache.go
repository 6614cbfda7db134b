// Package dcache controls the kernel's cache of directory names.
//
// A timeout in a reply starts when the thread that sent the request next runs, which the node can neither
// see nor bound for another program's thread. So only the requests of a thread of the node, the walker, get timeouts.
// A stopped node cannot bound the walker's delay either. So attributes get no timeout, and each use of a name needs a GETATTR of its parent.
//
// Lock order: refreshTable.mutex, then the mutexes of nodeid.Directories and the walker. All others are leaves.
package dcache

import (
	"syscall"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// Cache is the node's knowledge of the kernel's cache. It is safe for concurrent use after Attach.
type Cache struct {
	// WalkBarriers delay the GETATTR requests of directories.
	WalkBarriers BarrierSet

	proc        *procinfo.Reader
	device      *transport.Device
	directories *nodeid.Directories
	mountPoint  string
	grants      grantTracker
	refreshes   refreshTable
}

// Attach connects the cache to a mount. mountPoint is absolute and has no symbolic link.
func (c *Cache) Attach(proc *procinfo.Reader, device *transport.Device, directories *nodeid.Directories, mountPoint string) (err error) {
	c.proc, c.device, c.directories, c.mountPoint = proc, device, directories, mountPoint
	c.grants.all, c.refreshes.states = map[*grant]struct{}{}, map[uint64]*refreshState{}
	c.grants.walker, err = newWalker()
	return err
}

// RunWalker serves refreshes until StopWalker. It needs a locked thread, to which isolate must leave a descriptor table
// of its own with the given descriptors.
func (c *Cache) RunWalker(isolate func(kept ...int) error) error {
	err := isolate(c.grants.walker.input)
	if err == nil {
		c.device.IgnoreThread(uint32(syscall.Gettid()))
		c.grants.walker.run()
	}
	return err
}

// IsWalker reports whether thread is the walker.
func (c *Cache) IsWalker(thread uint32) bool { return c.grants.walker.findTarget(thread) != 0 }

// StopWalker makes RunWalker return after the queued walks.
func (c *Cache) StopWalker() { c.grants.walker.close() }

// InvalidateDirectory implements vfs.Kernel.
func (c *Cache) InvalidateDirectory(inode uint64) {
	c.withdrawNames(func(g *grant) bool { return g.inode == inode })
	c.InvalidateAttributes(inode)
}

// InvalidateAttributes implements vfs.Kernel. It drops the cached ACL of a directory under all its node ids.
func (c *Cache) InvalidateAttributes(inode uint64) {
	// The kernel also discards the attributes in replies to requests from before this notification.
	for _, id := range append(c.directories.ListAliases(inode), inode) {
		c.device.InvalidateInode(id)
	}
}

// InvalidateChildren implements vfs.Kernel. GrantTimeout grants nothing under a children lock, so there is nothing to withdraw.
func (*Cache) InvalidateChildren(uint64) {}

// InvalidateChild implements vfs.Kernel, as InvalidateChildren does.
func (*Cache) InvalidateChild(uint64) {}
