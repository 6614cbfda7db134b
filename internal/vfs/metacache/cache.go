package metacache

import (
	"context"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
	"github.com/leasefs/leasefs/internal/wait"
)

// Kernel drops what the kernel caches under a CacheLease.
type Kernel interface {
	// InvalidateDirectory returns once the kernel caches neither the attributes nor the name of a
	// directory under any CacheLease.
	InvalidateDirectory(inode uint64)
	// InvalidateAttributes returns once the kernel caches no attributes that GetAttributes has returned for a
	// directory. It waits neither for a request nor for a timeout.
	InvalidateAttributes(directory uint64)
	// InvalidateChildren returns once the kernel caches no attributes under a CacheLease of the children
	// lock of a directory, and InvalidateChild once it caches none of one inode. Neither waits for a request.
	InvalidateChildren(directory uint64)
	InvalidateChild(inode uint64)
}

// Config is the dependencies and limits of a Cache.
type Config struct {
	Locks       *lock.Manager
	Tasks       *wait.Pool
	Kernel      Kernel
	MemoryLimit int64
	// OnModeChange runs under the inode's Mutex at the end of each SetMode.
	OnModeChange func(n *Inode, previous, mode LockMode)
}

// Cache has the locks and leases of one incarnation. The locks in the Table belong to the current one. A goroutine of an earlier
// one may still be running, so the state under a lock is used only after LockInode has succeeded.
type Cache struct {
	incarnation *membership.Incarnation
	table       *Table
	config      Config

	// hasReleaseProgress is set by NoteProgress, and cleared by TakeProgress.
	hasReleaseProgress atomic.Bool
	lockCount          atomic.Int64
	avoidsLocks        atomic.Bool
	timeLeases         timeLeaseRenewal
	prefetchRefusals   [kv.LeaseAlways + 1]refusalCounter
	largeListings      largeListings
}

// New returns a Cache without locks. The caller runs RenewTimeLeases with each heartbeat.
func New(incarnation *membership.Incarnation, table *Table, config Config) *Cache {
	return &Cache{incarnation: incarnation, table: table, config: config}
}

// SetCaching selects whether the node takes locks that only serve as caches.
func (c *Cache) SetCaching(isCaching bool) { c.avoidsLocks.Store(!isCaching) }

// CountLocks returns the number of inodes whose mode is not Unlocked.
func (c *Cache) CountLocks() int64 { return c.lockCount.Load() }

// LockInode acquires the inode's mutex at an instant when the incarnation's locks are valid. It waits for that without the mutex,
// which a resync needs first.
func (c *Cache) LockInode(ctx context.Context, n *Inode) error {
	for {
		if err := n.Mutex.Lock(ctx); err != nil {
			return err
		} else if c.incarnation.IsValid() {
			return nil
		}
		n.Mutex.Unlock()
		if err := c.incarnation.WaitUntilValid(ctx); err != nil {
			return err
		}
	}
}

// RunInBackground runs task on a referenced inode, unless isRunning shows that one already runs.
func (c *Cache) RunInBackground(n *Inode, isRunning *atomic.Bool, task func()) {
	c.startOnce(c.config.Tasks.Go, n, isRunning, task)
}

// RunInQueue is RunInBackground for a task that all open files can need at once. isRunning is also set while task waits in queue.
func (c *Cache) RunInQueue(queue *wait.Queue, n *Inode, isRunning *atomic.Bool, task func()) {
	c.startOnce(queue.Go, n, isRunning, task)
}

func (c *Cache) startOnce(start func(func()), n *Inode, isRunning *atomic.Bool, task func()) {
	if isRunning.CompareAndSwap(false, true) {
		c.table.Retain(n)
		start(func() {
			defer c.table.Release(n)
			defer isRunning.Store(false)
			task()
		})
	}
}

// LockIfCached reports whether the inode is under a valid lock, and if so returns with its Mutex held.
func (c *Cache) LockIfCached(ctx context.Context, n *Inode) (bool, error) {
	if n.GetMode() == Unlocked {
		return false, nil
	}
	revision := c.incarnation.Client.GetRevision()
	if err := c.LockInode(ctx, n); err != nil {
		return false, err
	}
	if n.GetMode() == Unlocked {
		n.Mutex.Unlock()
		return false, nil
	}
	if n.record.Load().Links > 0 {
		monotonic.RaiseTo(&n.linkedRevision, revision)
	}
	return true, nil
}
