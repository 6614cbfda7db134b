package vfs

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/subscription"
	"github.com/leasefs/leasefs/internal/wait"
)

// WaitForRenameBroadcast follows a rename of directory, and returns once the kernels of all other members have its new path. Those
// can need the locks of a rename that waits for this node, so the caller must not keep the kernel's locks without a limit.
func (fs *FileSystem) WaitForRenameBroadcast(directory uint64) error {
	if s := fs.session.Load(); s.subscriptions.WaitForBroadcast(s.Lifetime, directory, meta.RenameBroadcast) != nil {
		return kv.ErrFenced
	}
	return nil
}

// HasPendingRenameBroadcast reports whether the kernel of some member may lack a committed rename of one of directories, or with
// includesExclusive, one with the value meta.ExclusiveBroadcast.
func (fs *FileSystem) HasPendingRenameBroadcast(ctx context.Context, directories []uint64, includesExclusive bool) (bool, error) {
	s := fs.session.Load()
	for pair, err := range s.Client.Scan(ctx, meta.ClassRecall.GetSpan()) {
		if err != nil {
			return false, err
		} else if broadcast, isBroadcast := meta.ParseBroadcast(pair.Key); isBroadcast && broadcast.Kind == meta.RenameBroadcast &&
			broadcast.Recipient == broadcast.Sender && !s.subscriptions.IsCompleteOwnBroadcast(broadcast, pair.ModRevision) &&
			(slices.Contains(directories, broadcast.Inode) || (includesExclusive && string(pair.Value) == meta.ExclusiveBroadcast)) {
			_, err := s.CheckBlockers(ctx, broadcast.Sender) // The key of a silent sender is adopted only after its fence.
			return err == nil, err
		}
	}
	return false, nil
}

// renameReservationTimeout is how long other callers wait for the rename that follows a reservation. It can fail before its commit.
const renameReservationTimeout = 250 * time.Millisecond

// HasRenameReservation reports whether no rename has rewritten the topology key since a ReserveExclusiveRename.
func (fs *FileSystem) HasRenameReservation(ctx context.Context) (bool, error) {
	topology, err := fs.session.Load().Client.ReadKey(ctx, meta.ClassTopology.Key())
	return len(topology.Value) > 0, err
}

// ReserveExclusiveRename waits until HasPendingRenameBroadcast is false for directories and all exclusive broadcasts. It then asks
// other callers to let this one commit first. Only the rate of refused renames depends on that.
func (fs *FileSystem) ReserveExclusiveRename(ctx context.Context, directories []uint64) error {
	key := meta.ClassTopology.Key()
	var seenRevision int64
	var seenAt time.Duration
	for interval := time.Millisecond; ; interval = min(2*interval, renameReservationTimeout/16) {
		s := fs.session.Load()
		topology, err := s.Client.ReadKey(ctx, key)
		if err != nil {
			return err
		} else if topology.ModRevision != seenRevision {
			seenRevision, seenAt = topology.ModRevision, wait.GetMonotonicTime()
		}
		if isPending, err := fs.HasPendingRenameBroadcast(ctx, directories, true); err != nil {
			return err
		} else if !isPending && (len(topology.Value) == 0 || wait.GetMonotonicTime()-seenAt > renameReservationTimeout) {
			var operation kv.Operation
			operation.RequireRevision(key, topology.ModRevision)
			operation.Put(key, []byte(meta.ExclusiveBroadcast))
			if _, err := s.Committer.Commit(&operation); !errors.Is(err, kv.ErrConflict) {
				return err
			}
		}
		if err := wait.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

func (f fileHooks) GetKernel() subscription.Kernel { return f.session.fs.config.Kernel }
