package subscription

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
	"github.com/leasefs/leasefs/internal/wait"
)

// A kernel uses its own copy of an inode's owner and ACLs, and of a directory's path, without a request. Nor does it report which
// inodes are in use: an O_PATH descriptor, a working directory, a watch and a mount need no OPEN. So each change of these is
// broadcast, and its call returns once every member has updated its kernel or has lost its lease.
//
// The change's commit has a key that lasts until then, which the coordinator adopts if the sender fails. A node that has lost its
// lease updates all inodes that may be in use when it has joined again.

// Kernel serves broadcasts.
type Kernel interface {
	// MayHaveOldOwner follows a change of an inode's owner or ACLs. It reports false if the kernel lacks the inode, and can no
	// longer get it with the old ones.
	MayHaveOldOwner(ctx context.Context, inode uint64) (bool, error)
	// FollowRename returns nil once the kernel has the directory under its present name, or has no path to it.
	FollowRename(ctx context.Context, directory uint64) error
	// DropACLs makes the kernel ask again for the ACL of every inode other than a directory. It waits for no request.
	DropACLs()
	// ListDirectories returns the directories that the kernel may have, and ListFiles the other inodes, first those that processes
	// are using. The latter resolves paths, so it must follow the FollowRename of all directories.
	ListDirectories() []uint64
	ListFiles(ctx context.Context) []uint64
}

// dueBroadcasts has this incarnation's broadcasts until their last acknowledgement. Its mutex is a leaf.
type dueBroadcasts struct {
	mutex  sync.Mutex
	states map[meta.Broadcast]*broadcastState
}

type broadcastState struct {
	// changedRevision is that of the last change. A round is due until rounds has reached it.
	changedRevision atomic.Int64
	rounds          wait.SharedTask
}

func (d *dueBroadcasts) add(broadcast meta.Broadcast, revision int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.states == nil {
		d.states = map[meta.Broadcast]*broadcastState{}
	}
	if d.states[broadcast] == nil {
		d.states[broadcast] = new(broadcastState)
	}
	monotonic.RaiseTo(&d.states[broadcast].changedRevision, revision)
}

// get returns nil if no round is due.
func (d *dueBroadcasts) get(broadcast meta.Broadcast) *broadcastState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.states[broadcast]
}

func (d *dueBroadcasts) removeIfComplete(broadcast meta.Broadcast) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state := d.states[broadcast]; state != nil && state.rounds.GetVersion() >= state.changedRevision.Load() {
		delete(d.states, broadcast)
	}
}

// selectBroadcast returns the kind that the change from current to next needs, or 0. current may be nil. No commit needs both kinds.
func selectBroadcast(current, next *meta.Inode) meta.BroadcastKind {
	switch {
	case current == nil:
	case !acl.HasSameOwnerAndACLs(current, next):
		return meta.OwnerBroadcast
	case next.IsDirectory() && next.Links > 0 && (next.Parent != current.Parent || next.Name != current.Name):
		return meta.RenameBroadcast
	}
	return 0
}

func (m *Manager) describeOwnBroadcast(inode uint64, kind meta.BroadcastKind) meta.Broadcast {
	return meta.Broadcast{Recipient: m.incarnation.ID, Inode: inode, Sender: m.incarnation.ID, Kind: kind}
}

// IsBroadcastDue reports whether WaitForBroadcast may have to wait.
func (m *Manager) IsBroadcastDue(inode uint64, kind meta.BroadcastKind) bool {
	return m.broadcasts.get(m.describeOwnBroadcast(inode, kind)) != nil
}

// WaitForBroadcast returns once the kernels of all other members have this incarnation's changes of one kind to inode. Concurrent
// callers share a round. After the end of ctx it returns ErrNotificationPending, and leaves the round to ServeBroadcast.
func (m *Manager) WaitForBroadcast(ctx context.Context, inode uint64, kind meta.BroadcastKind) error {
	broadcast := m.describeOwnBroadcast(inode, kind)
	state := m.broadcasts.get(broadcast)
	if state == nil {
		return nil
	}
	defer m.broadcasts.removeIfComplete(broadcast)
	err := state.rounds.RunUntil(ctx, state.changedRevision.Load(), func() (int64, error) {
		for {
			startRevision := m.incarnation.Client.GetRevision()
			if err := m.config.Locks.Broadcast(ctx, inode, kind); !errors.Is(err, kv.ErrStoreFull) {
				return startRevision, err
			} else if err := wait.Sleep(ctx, kv.StoreFullRetryDelay); err != nil {
				return 0, err
			}
		}
	})
	if err != nil && ctx.Err() != nil {
		return ErrNotificationPending
	}
	return err
}

// ServeBroadcast deletes a key once its work is done. After a failure the key is reported again.
func (m *Manager) ServeBroadcast(pair kv.Pair) {
	broadcast, _ := meta.ParseBroadcast(pair.Key)
	var operation kv.Operation
	if broadcast.Sender != m.incarnation.ID {
		if m.updateKernelCopy(broadcast.Inode, broadcast.Kind) == nil {
			lock.PlanAcknowledgement(&operation, pair)
			_, _ = m.config.Transactions.Commit(&operation)
		}
		return
	}
	m.broadcasts.add(broadcast, pair.ModRevision)
	if m.WaitForBroadcast(m.incarnation.Lifetime, broadcast.Inode, broadcast.Kind) == nil {
		operation.RequireRevision(pair.Key, pair.ModRevision)
		operation.Delete(pair.Key)
		_, _ = m.config.Transactions.Commit(&operation)
	}
}

func (m *Manager) updateKernelCopy(inode uint64, kind meta.BroadcastKind) error {
	hook.Pause(hook.BeforeBroadcastUpdate)
	ctx, kernel := m.incarnation.Lifetime, m.files.GetKernel()
	if kind == meta.RenameBroadcast {
		if hook.IsSet(hook.SkipRenameBroadcast) {
			return nil
		}
		return kernel.FollowRename(ctx, inode)
	} else if mayBeOld, err := kernel.MayHaveOldOwner(ctx, inode); !mayBeOld || err != nil {
		return err
	}
	n := m.acquire(inode)
	defer m.config.Table.Release(n.inode)
	return m.files.RefreshKernelCopy(ctx, n.inode)
}

// ApplyMissedBroadcasts follows a rejoin. An error is that of a corrupt inode, or of the incarnation, whose successor starts again.
func (m *Manager) ApplyMissedBroadcasts() {
	ctx, kernel := m.incarnation.Lifetime, m.files.GetKernel()
	update := func(kind meta.BroadcastKind, inodes ...uint64) {
		for index := 0; index < len(inodes) && ctx.Err() == nil; index++ {
			_ = m.updateKernelCopy(inodes[index], kind)
		}
	}
	directories := kernel.ListDirectories()
	update(meta.RenameBroadcast, directories...)
	if !hook.IsSet(hook.SkipOwnerRefresh) {
		var files sync.WaitGroup // Either list can take minutes.
		files.Go(func() { update(meta.OwnerBroadcast, kernel.ListFiles(ctx)...) })
		update(meta.OwnerBroadcast, directories...)
		files.Wait()
	}
}
