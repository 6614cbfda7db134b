package fusefs

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

// The store has only the present name of a directory. A kernel that had missed two of its renames could find three or more names
// rotated, which no sequence of moves and exchanges to those names reproduces. So the rename of a directory commits only after the
// broadcast of its previous one. That broadcast can need this kernel's locks, so a longer wait follows the reply, and the call is restarted.
//
// A traced or io_uring caller cannot be stopped, so it waits for its own broadcast under the kernel's locks. Two such renames on different
// nodes could wait for each other, so each also commits only after the broadcast of the other.

// pendingBroadcastTimeout limits the wait under the kernel's locks. It usually covers the deletion of a completed broadcast's key.
const pendingBroadcastTimeout = 10 * time.Millisecond

var errPendingBroadcast = errors.New("the previous rename of the directory is still being broadcast")

// orderedRename is one RENAME request.
type orderedRename struct {
	*operations
	header *fuse.InHeader
	// dentries are those that the kernel moves.
	dentries []nodeid.Entry
	// mayBeRetry means that the kernel may have used its one retry after ESTALE.
	mayBeRetry bool
	// directories are those of the last call of checkMoves.
	directories []uint64
	// isExclusive is the last result of checkExclusion.
	isExclusive bool
}

// checkExclusion is vfs.RemovalOptions.IsBroadcastExclusive. It reports whether the caller is traced or is io_uring.
func (r *orderedRename) checkExclusion(ctx context.Context) bool {
	call, isKnown := r.server.proc.ReadCall(ctx, r.header.Pid)
	r.isExclusive = !isKnown || !call.IsRename() || r.server.proc.ReadTracerProcess(r.header.Pid) != 0
	return r.isExclusive
}

// checkMoves is vfs.RemovalOptions.CheckMoves.
func (r *orderedRename) checkMoves(ctx context.Context, directories, unmovedDirectories []uint64) error {
	// The kernel moves its own dentries, also if another node has renamed their directories since its lookups.
	r.directories = append(r.listDirectoriesAt(r.dentries...), directories...)
	mayHaveMoved := slices.ContainsFunc(r.directories, func(directory uint64) bool { return !slices.Contains(unmovedDirectories, directory) })
	if len(r.directories) == 0 || (!mayHaveMoved && !r.isExclusive) {
		return nil
	}
	isPending, err := r.fs.HasPendingRenameBroadcast(ctx, r.directories, r.isExclusive)
	if err == nil && !isPending && r.isExclusive && !r.mayBeRetry {
		isPending, err = r.fs.HasRenameReservation(ctx)
	}
	if isPending {
		return errPendingBroadcast
	}
	return err
}

// commit calls rename, which must use checkMoves. It returns EBUSY if the caller is restarted, because the kernel would invalidate
// both dentries after EINTR.
func (r *orderedRename) commit(ctx context.Context, rename func() error) error {
	if err := r.repeatWhilePending(ctx, pendingBroadcastTimeout, rename); !errors.Is(err, errPendingBroadcast) {
		if r.isExclusive && errors.Is(err, vfs.ErrStalled) {
			r.delayRetry() // The stall uses the kernel's only retry, and the lock's holder may be another such rename.
		}
		return err
	}
	outcome, control := make(chan error, 1), r.newCallControl(ctx, r.header)
	control.inode = 0 // No later request may take this restart for its own.
	control.onStop = func() {
		// After a failure, the restarted call waits for the store or comes here again.
		r.waitForPendingBroadcasts(context.Background(), wait.GetMonotonicTime()+retry.MaxDelay)
		outcome <- nil
	}
	if !r.isExclusive && control.TryRestartAfter(outcome) { // A restart would not end an abandoned reservation.
		return unix.EBUSY
	}
	// A traced or io_uring caller keeps the kernel's locks, so only a refusal ends its deadlock with the broadcast.
	if !r.mayBeRetry {
		r.delayRetry()
		return unix.ESTALE
	} else if err := r.repeatWhilePending(ctx, untracedRenameTimeout, rename); !errors.Is(err, errPendingBroadcast) {
		return err
	}
	return unix.EBUSY
}

// delayRetry makes the kernel's retry wait for the broadcasts in its first GETATTR, where it holds no lock. See waitBeforeGetAttributes.
func (r *orderedRename) delayRetry() {
	delay := &dentryRepair{thread: r.header.Pid, noteApplied: func() {}, finished: make(chan struct{})}
	delay.blocksThread.Store(true)
	r.dentryRepairs.update(func(running []*dentryRepair) []*dentryRepair { return append(running, delay) })
	go func() {
		defer close(delay.finished)
		ctx, cancel := context.WithTimeout(context.Background(), retry.MaxDelay)
		defer cancel()
		_ = r.fs.ReserveExclusiveRename(ctx, r.directories) // After a failure, the retry waits for the store or is refused.
		r.dentryRepairs.update(func(running []*dentryRepair) []*dentryRepair {
			return slices.DeleteFunc(running, func(other *dentryRepair) bool { return other == delay })
		})
	}()
}

// repeatWhilePending returns errPendingBroadcast once timeout has passed since rename first returned that.
func (r *orderedRename) repeatWhilePending(ctx context.Context, timeout time.Duration, rename func() error) error {
	err := rename()
	for deadline := wait.GetMonotonicTime() + timeout; errors.Is(err, errPendingBroadcast) && r.waitForPendingBroadcasts(ctx, deadline); {
		err = rename()
	}
	return err
}

// waitForPendingBroadcasts reports whether the broadcasts that checkMoves has found have ended before the monotonic time deadline.
func (r *orderedRename) waitForPendingBroadcasts(ctx context.Context, deadline time.Duration) bool {
	for interval := dcache.PollInterval / 2; wait.GetMonotonicTime() < deadline && wait.Sleep(ctx, interval) == nil; interval = min(2*interval, retry.StallTimeout) {
		if isPending, err := r.fs.HasPendingRenameBroadcast(ctx, r.directories, r.isExclusive); !isPending {
			return err == nil
		}
	}
	return false
}
