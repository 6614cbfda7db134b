package dcache

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/wait"
)

// Other nodes see a change through this mount at its commit, but the kernel updates its cache only when the
// caller runs after the reply. In between, no other thread may use what the kernel has cached of the old state.
//
// A name cannot be withdrawn before the commit, because that needs the lock which the caller holds. But every walk
// through the name first checks the permissions of its parent, and that GETATTR waits at a barrier.

// UncacheAttributes drops a directory's cached ACL, and refuses timeouts for its name until the result is called.
func (c *Cache) UncacheAttributes(directory uint64) (finish func()) {
	defer c.InvalidateAttributes(directory)
	return c.grants.suspendGrants(nodeid.Entry{Parent: directory})
}

func (c *Cache) BlockWalks(directory uint64, thread uint32) *Barrier {
	return c.WalkBarriers.Add(directory, thread, c.UncacheAttributes(directory))
}

// removeAfterReturn removes a barrier once the kernel has updated the name, even if the thread sends no further request.
//
// An expiry of the name proves that for any caller. But it can queue behind a call that holds the directory's lock
// and waits at the barrier, so the thread is watched too.
func (c *Cache) removeAfterReturn(ctx context.Context, barrier *Barrier, parentNode uint64, name string) {
	barrier.RemoveWhen(c.WatchSystemCall(ctx, barrier.thread))
	barrier.RemoveWhen(func() bool {
		c.device.ExpireName(parentNode&^nodeid.MovedBit, name)
		return true
	})
}

// UncacheName keeps the kernel from using a cached name that thread is about to rename or remove, or the
// attributes of its directory. The result must be called with the status of the reply, before that is sent.
// Until the kernel has applied the change, new walks through the directory wait for at least minBarrierTime.
func (c *Cache) UncacheName(ctx context.Context, thread uint32, parentNode uint64, name string, minBarrierTime time.Duration) (finish func(fuse.Status)) {
	entry := nodeid.Entry{Parent: c.directories.GetInode(parentNode), Name: name}
	cleanups := []func(){c.grants.suspendGrants(entry)}
	// The kernel updates only the dentry under parentNode, so one under another node id is withdrawn first.
	if len(c.directories.ListAliases(entry.Parent)) > 0 {
		c.withdrawNames(func(g *grant) bool { return g.entry == entry && g.parentNode != parentNode })
	}
	var grants []*grant
	if directories := c.directories.ListInodes(nodeid.Entry{Parent: parentNode, Name: name}); len(directories) > 0 {
		for _, directory := range directories {
			cleanups = append(cleanups, c.UncacheAttributes(directory))
		}
		grants = c.grants.listGrants(func(g *grant) bool { return g.entry == entry })
	}
	var barrier *Barrier
	if minBarrierTime > 0 || !c.grants.haveExpired(grants) {
		earliestRemoval := wait.GetMonotonicTime() + minBarrierTime
		barrier = c.BlockWalks(entry.Parent, thread)
		barrier.RemoveWhen(func() bool { return wait.GetMonotonicTime() >= earliestRemoval && c.grants.haveExpired(grants) })
	}
	return func(status fuse.Status) {
		for _, cleanup := range cleanups {
			cleanup()
		}
		switch {
		case barrier == nil:
		case status.Ok():
			barrier.HasSucceeded.Store(true)
			c.removeAfterReturn(ctx, barrier, parentNode, name)
		case status == fuse.EIO: // The change may have committed, but the kernel keeps the name.
			barrier.RemoveWhen(func() bool { return c.tryWithdrawNames(grants) })
		default:
			barrier.Remove()
		}
	}
}
