// Package subscription tells the nodes that have a file open of each change to its size or permissions.
//
// The kernel answers copy_file_range, asynchronous reads and page faults at the end of a file from its own size, and checks fchmod
// against its own owner. So a node that has a file open for reading or appending subscribes to it with a key. A call that changes the size or
// permissions notifies each subscriber, and waits until that has updated its kernel or is fenced.
//
// A short open under a read lease or lock writes no key. The store tells each writer which nodes have had a lease on the file since
// their read horizon, and they are notified too. A deferred key holds that horizon back, so it can be late by any time.
//
// A rename, link or fsync recalls any other node that is writing the file. It then notifies the subscribers, unless its own node has done so for that version.
//
// A full etcd refuses the key, but accepts a deletion. So the opener deletes the subscription epoch, a key that each such change
// tests. Writers then notify all members, until every read horizon has passed the start of the next epoch.
//
// After an election the store reports all nodes. The writers of a large cluster then share one notification; see shared_round.go.
//
// A new owner or ACL, and a directory's new name, are broadcast to the members that can have the inode; see broadcast.go.
//
// # Lock order
//
//  1. A round of notifications, which holds no mutex while it waits for other nodes.
//  2. The metacache.Inode.Mutex.
//  3. subscription.mutex.
//  4. subscriptionTimer.mutex, inodeSet.mutex, dueBroadcasts.mutex, sharedRounds.mutex and that of a pin.File, none of which is held with another.
package subscription

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/pin"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/wait"
)

// Files is the layer that keeps the kernel's copy of each inode's attributes.
type Files interface {
	// GetSubscription returns the File of n, or nil if n is nil.
	GetSubscription(n *metacache.Inode) *File
	// RefreshKernelCopy returns once the kernel's size and permissions are from after the start of the call.
	RefreshKernelCopy(ctx context.Context, n *metacache.Inode) error
	// MayBeStale reports whether a change was seen, or MarkStale was called, since the last refresh began.
	MayBeStale(n *metacache.Inode) bool
	MarkStale(n *metacache.Inode)
	GetKernel() Kernel
}

// Config is the dependencies of a Manager.
type Config struct {
	Table        *metacache.Table
	Cache        *metacache.Cache
	Transactions *txn.Manager
	Locks        *lock.Manager
	Pins         *pin.Keeper
	Horizon      *alloc.Horizon
	// Keys runs the subscriptions for which no call waits, and Refreshes the updates of the kernel that follow them.
	Keys, Refreshes *wait.Queue
}

// Manager has the subscriptions of one incarnation, and sends its notifications. It is safe for concurrent use.
type Manager struct {
	incarnation *membership.Incarnation
	files       Files
	config      Config
	// A read lease that was requested before startedAt is recorded for another incarnation.
	startedAt     time.Duration
	leasedReaders subscriptionTimer
	broadcasts    dueBroadcasts
	sharedRounds  sharedRounds
}

// NewManager follows kv.Client.SetMember.
func NewManager(incarnation *membership.Incarnation, files Files, config Config) *Manager {
	return &Manager{incarnation: incarnation, files: files, config: config, startedAt: incarnation.Now()}
}

func (m *Manager) acquire(number uint64) *File {
	return m.files.GetSubscription(m.config.Table.Acquire(number))
}

// File is both ends of the notifications for one inode.
type File struct {
	inode           *metacache.Inode
	pin             *pin.File
	subscription    subscription
	isSubscribing   atomic.Bool
	isRefreshQueued atomic.Bool
	notifier        notifier
	// coveredReaders is used in a children lock. It has the files whose subscriptions are due with the release.
	coveredReaders inodeSet
}

// Initialize precedes all other uses.
func (n *File) Initialize(inode *metacache.Inode, pin *pin.File) { n.inode, n.pin = inode, pin }
