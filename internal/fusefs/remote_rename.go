package fusefs

import (
	"context"
	"errors"
	"os"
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

// Working directories, watches and mounts belong to a dentry, and no notification moves one. So the rename of a directory returns
// once each other node has moved it with a lookup of its own. That lookup needs the kernel's locks, which a rename on that node can
// hold while it waits for this one. A wait of over retry.StallTimeout therefore continues after the reply, with the caller stopped.

// untracedRenameTimeout limits a wait for a caller that cannot be stopped, after which its rename is refused or its lookup is repaired.
const untracedRenameTimeout = 2 * time.Second

// waitForOtherKernels precedes the successful reply to a RENAME, which has moved directories. hasRenameLock means that it has two parents.
func (o *operations) waitForOtherKernels(ctx context.Context, header *fuse.InHeader, directories []uint64, hasRenameLock bool) error {
	if len(directories) == 0 {
		if hasRenameLock {
			o.pauseRenamer(ctx, header)
		}
		return nil
	}
	outcome := make(chan error, 1)
	go func() {
		var err error
		for _, directory := range directories {
			err = errors.Join(err, o.fs.WaitForRenameBroadcast(directory))
		}
		outcome <- err
	}()
	startTime := wait.GetMonotonicTime()
	isStopped, err := o.waitAfterCommit(ctx, nil, header, outcome, func() {
		if hasRenameLock {
			o.waitForStarvedMoves(startTime)
		}
	})
	if err == nil && !isStopped && hasRenameLock {
		o.pauseRenamer(ctx, header)
	}
	return err
}

// followFailedRename moves the dentries of directories, whose rename has taken effect although the kernel has got an error.
func (o *operations) followFailedRename(directories []uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), retry.MaxDelay)
	defer cancel()
	for _, directory := range directories {
		_ = o.server.FollowRename(ctx, directory) // After a timeout, the next lookup or permission check moves it.
	}
}

// maxFailedMoveCount is the number of attempts with unchanged names after which their error is taken as permanent. A single one can be
// that of a directory that was renamed and renamed back.
const maxFailedMoveCount = 8

// FollowRename implements subscription.Kernel.
func (s *Server) FollowRename(ctx context.Context, directory uint64) error {
	if err := waitForChannel(ctx, s.ready); err != nil { // The node is a member before it has a connection.
		return err
	} else if err := s.waitForFirstLookups(ctx, directory); err != nil {
		return err
	}
	for _, node := range append(s.directories.ListAliases(directory), directory) {
		s.operations.unreachableNodes.Remove(node, s.operations.unreachableNodes.Get(node))
	}
	if err := s.operations.moveAllDentries(ctx, directory); err != nil {
		return err
	}
	return s.operations.dentryRepairs.waitForDirectory(ctx, directory)
}

// moveAllDentries gives each dentry of directory its present name, or notes that it is unreachable. It fails only with ctx.
func (o *operations) moveAllDentries(ctx context.Context, directory uint64) error {
	move := pausingMove{pause: &o.renamePause}
	defer move.finish()
	for _, node := range append(o.server.directories.ListAliases(directory), directory) {
		if !o.server.directories.HasNode(node) {
			continue
		} else if err := waitForChannel(ctx, o.server.ready); err != nil {
			return err
		}
		if err := o.repeatMove(ctx, &move, node, directory); err != nil {
			return err
		}
	}
	return nil
}

// repeatMove is moveAllDentries for one node id.
func (o *operations) repeatMove(ctx context.Context, move *pausingMove, node, directory uint64) error {
	var failedPath []nodeid.Entry
	for drainTime, failureCount := time.Duration(0), 0; failureCount < maxFailedMoveCount; {
		move.noteAttempt(drainTime)
		err := o.tryFollowRename(ctx, node, directory, drainTime, failureCount >= maxFailedMoveCount/2)
		if ctx.Err() != nil || err == nil {
			return ctx.Err()
		} else if isBusyLookup(err) {
			drainTime = min(2*drainTime+dcache.PollInterval, maxDrainTime)
			continue
		}
		// An overlapping rename explains any error, and giving up would let a lookup create a second node id.
		if path := o.readStoredPath(ctx, directory); !slices.Equal(path, failedPath) {
			failedPath, failureCount = path, 0
		}
		_ = wait.Sleep(ctx, dcache.PollInterval<<failureCount) // The next attempt reports the end of ctx.
		failureCount++
	}
	o.noteUnreachable(node)
	return nil
}

// readStoredPath returns the entries that lead to directory, or nil after an error.
func (o *operations) readStoredPath(ctx context.Context, directory uint64) (path []nodeid.Entry) {
	components, _, _ := o.readPathComponents(ctx, directory)
	for index := range components {
		path = append(path, nodeid.Entry{Parent: components[index].Parent, Name: components[index].Name})
	}
	return path
}

// runWithUncoveredRoot gives task a path of the root, if possible without the mounts that can cover a part of it.
func (o *operations) runWithUncoveredRoot(task func(root string) error) error {
	if clone, err := o.server.device.OpenMountReference(true); err == nil {
		defer unix.Close(clone)
		return task(o.server.proc.GetDescriptorPath(uint32(os.Getpid()), clone))
	} else if readKernelCopy(o.server.mountPoint).device != o.server.device.Number {
		return errUnreachable
	}
	return task(o.server.mountPoint)
}

// tryFollowRename returns nil if node needs no move any more. It first moves the other dentries that the lookups of the new path would
// invalidate or duplicate, whose own broadcasts can come later.
func (o *operations) tryFollowRename(ctx context.Context, node, directory uint64, drainTime time.Duration, isRepeated bool) error {
	// The kernel applies a rename through this mount only after the reply, before which another node can have undone it.
	if r := o.server.localRenames.Get(o.server.directories.GetEntry(node)); r != nil && waitForChannel(ctx, r.finished) != nil {
		return ctx.Err()
	} else if err := o.waitForExchange(ctx, directory); err != nil {
		return err
	}
	attributes, err := o.fs.GetNeededAttributes(ctx, directory, func() bool { return false })
	if err != nil || !o.needsMove(node, &attributes) {
		return nil //nolint:nilerr // The directory is removed or corrupt, or the next incarnation follows it.
	}
	ancestors, _, err := o.readPathComponents(ctx, attributes.Parent)
	if err != nil {
		return err
	}
	parents := []uint64{o.server.directories.GetParent(node), attributes.Parent}
	for _, ancestor := range ancestors {
		if staleNode := o.findStaleNode(&ancestor); staleNode != 0 {
			parents = append(parents, o.server.directories.GetParent(staleNode), ancestor.Parent)
		}
	}
	o.server.drainCalls(drainTime, parents...)
	return o.followers.runAttempt(ctx, func() error {
		return o.runWithUncoveredRoot(func(root string) error {
			follower := renameFollower{operations: o, root: root, movingNodes: map[uint64]bool{}, isRepeated: isRepeated}
			defer follower.releasePaths()
			return follower.followDirectory(ctx, ancestors, node, &attributes)
		})
	})
}

// moveToName does nothing if node is 0.
func (o *operations) moveToName(ctx context.Context, parentPath mountPath, node uint64, directory *vfs.Attributes) error {
	if !o.needsMove(node, directory) {
		return nil
	}
	err := o.lookUpForMove(ctx, &dentryMove{node: node, inode: directory.Inode}, parentPath, directory.Name)
	if errors.Is(err, unix.EEXIST) && o.hasOldParent(node, directory) && o.server.directories.HasOtherNodeAt(node, directory.Parent, directory.Name) {
		return o.lookUpForMove(ctx, &dentryMove{node: node, inode: directory.Inode}, parentPath, getSubstituteName(node))
	}
	return err
}

// isBusyLookup reports whether a lookup has found a kernel lock taken, another dentry that has to move, or the node without a quorum.
func isBusyLookup(err error) bool { return errors.Is(err, unix.ESTALE) || errors.Is(err, unix.EINTR) }
