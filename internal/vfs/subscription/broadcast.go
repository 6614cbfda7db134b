package subscription

import (
	"context"
	"errors"
	"sync"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/internal/wait"
)

// A kernel uses its own copy of an inode's owner and ACLs, and of a directory's path, without a request. Nor does it report which
// inodes are in use: an O_PATH descriptor, a working directory, a watch and a mount need no OPEN. So each change of these is
// broadcast, and its call returns once every member that can have the inode has updated its kernel or has lost its lease.
//
// A kernel gets an inode only through its creation or a name, and a node learns what a name leads to only by reading or writing the entry.
// The store's leader records who has, and reports them to the change's commit; see package readers. Without a report, all members count.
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
	return m.broadcasts.findDue(m.describeOwnBroadcast(inode, kind)) != nil
}

// IsCompleteOwnBroadcast reports whether this incarnation has written the key of broadcast at revision, and has only its deletion left to do.
func (m *Manager) IsCompleteOwnBroadcast(broadcast meta.Broadcast, revision int64) bool {
	return m.broadcasts.isComplete(broadcast, revision)
}

// WaitForBroadcast returns once the kernels of all other members have this incarnation's changes of one kind to inode. Concurrent
// callers share a round. After the end of ctx it returns ErrNotificationPending, and leaves the round to ServeBroadcast.
func (m *Manager) WaitForBroadcast(ctx context.Context, inode uint64, kind meta.BroadcastKind) error {
	state := m.broadcasts.findDue(m.describeOwnBroadcast(inode, kind))
	if state == nil {
		return nil
	}
	err := state.rounds.RunUntil(ctx, m.broadcasts.getLastChange(state).revision, func() (int64, error) {
		for {
			change := m.broadcasts.getLastChange(state)
			if len(change.readers) == 0 { // A round to all members also covers the changes whose commits have not returned yet.
				change.revision = m.incarnation.Client.GetRevision()
			}
			if err := m.config.Locks.Broadcast(ctx, inode, kind, change.readers); !errors.Is(err, kv.ErrStoreFull) {
				return change.revision, err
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

// ServeBroadcast is for Queue.AddInTwoParts, and deletes a key once its work is done. After a failure the key is reported again. The waits
// for the store are in the second part, so that any number of acknowledgements can share a transaction.
func (m *Manager) ServeBroadcast(pair kv.Pair) (complete func()) {
	broadcast, _ := meta.ParseBroadcast(pair.Key)
	if broadcast.Sender == m.incarnation.ID {
		return func() { m.serveOwnBroadcast(broadcast, pair) }
	} else if m.updateKernelCopy(broadcast.Inode, broadcast.Kind) != nil {
		return nil
	}
	return func() {
		var operation kv.Operation
		lock.PlanAcknowledgement(&operation, pair)
		_, _ = m.config.Transactions.Commit(&operation)
	}
}

func (m *Manager) serveOwnBroadcast(broadcast meta.Broadcast, pair kv.Pair) {
	ctx, state := m.incarnation.Lifetime, m.broadcasts.acquire(broadcast)
	release := func(_ int64, err error) {
		if err != nil {
			m.broadcasts.release(state, 0)
		} else {
			m.broadcasts.release(state, pair.ModRevision)
		}
	}
	if err := m.noteOwnKey(ctx, state, pair); err != nil {
		release(0, err)
		return
	} else if err := m.WaitForBroadcast(ctx, broadcast.Inode, broadcast.Kind); err != nil {
		release(0, err)
		return
	}
	var operation kv.Operation
	operation.RequireRevision(pair.Key, pair.ModRevision)
	operation.Delete(pair.Key)
	// Another node's next rename of the directory waits for this deletion, and so does each exclusive one for a key with a value.
	if broadcast.Kind == meta.RenameBroadcast && (len(pair.Value) > 0 || !m.broadcasts.getLastChange(state).hasOnlyReader(broadcast.Sender)) {
		release(m.incarnation.Committer.Commit(&operation))
	} else {
		m.incarnation.Committer.Defer(&operation, release)
	}
}

// noteOwnKey makes a round to all members due if no change of this incarnation has written pair, as after an adoption. It returns
// kv.ErrConflict if that version is already deleted or replaced.
func (m *Manager) noteOwnKey(ctx context.Context, state *broadcastState, pair kv.Pair) error {
	if err := state.commitMutex.Lock(ctx); err != nil {
		return err
	} else if state.commitMutex.Unlock(); m.broadcasts.getLastChange(state).revision >= pair.ModRevision {
		return nil
	}
	if current, err := m.incarnation.Client.ReadKey(ctx, pair.Key); err != nil {
		return err
	} else if current.ModRevision != pair.ModRevision {
		return kv.ErrConflict
	}
	m.broadcasts.noteChange(state, broadcastChange{revision: pair.ModRevision})
	return nil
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
