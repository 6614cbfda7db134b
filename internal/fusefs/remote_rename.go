package fusefs

import (
	"context"
	"errors"
	"os"
	"path"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/vfs"
)

// Working directories, watches and mounts belong to a dentry, and no notification moves one. So the rename of a directory returns
// once each other node has moved it with a lookup of its own. That lookup needs the kernel's locks, which a rename on that node can
// hold while it waits for this one. A wait of over retry.StallTimeout therefore continues after the reply, with the caller stopped.

// untracedRenameTimeout ends that deadlock for a caller that cannot be stopped. Its rename has taken effect, and the broadcast continues.
const untracedRenameTimeout = 2 * time.Second

// waitForOtherKernels precedes the successful reply to a RENAME that has moved directories.
func (o *operations) waitForOtherKernels(ctx context.Context, header *fuse.InHeader, directories []uint64) error {
	if len(directories) == 0 {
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
	select {
	case err := <-outcome:
		return err
	case <-time.After(retry.StallTimeout):
	}
	if o.newCallControl(ctx, header).TryReturnAfter(outcome) {
		return nil
	}
	select {
	case err := <-outcome:
		return err
	case <-time.After(untracedRenameTimeout):
		return nil
	}
}

// FollowRename implements subscription.Kernel.
func (s *Server) FollowRename(ctx context.Context, directory uint64) error {
	_, err := s.followRename(ctx, directory)
	return err
}

// followRename reports false if a dentry stays under an old name.
func (s *Server) followRename(ctx context.Context, directory uint64) (isMoved bool, _ error) {
	isMoved = true
	for _, node := range append(s.directories.ListAliases(directory), directory) {
		if !s.directories.HasNode(node) {
			continue
		} else if err := waitForChannel(ctx, s.ready); err != nil {
			return false, err
		}
		result := needsRetry
		for drainTime := time.Duration(0); result == needsRetry; drainTime = min(2*drainTime+dcache.PollInterval, maxDrainTime) {
			if result = s.operations.tryFollowRename(ctx, node, directory, drainTime); ctx.Err() != nil {
				return false, ctx.Err()
			}
		}
		isMoved = isMoved && result == followed
	}
	return isMoved, nil
}

type followResult int

const (
	followed followResult = iota
	// needsRetry means that the kernel has found a lock taken, or that another rename has changed the path.
	needsRetry
	unreachable
)

// findNewPath returns the path from the root to which the dentry of node has to move. It returns "" if that needs no move, or
// if directory is removed or corrupt.
func (o *operations) findNewPath(ctx context.Context, node, directory uint64) (relativePath string, _ vfs.Attributes) {
	attributes, err := o.fs.GetNeededAttributes(ctx, directory, func() bool { return false })
	if err != nil || (!o.hasOldParent(node, &attributes) && !o.hasOldName(node, &attributes)) {
		return "", attributes
	}
	parentPath, err := o.findDirectoryPath(ctx, attributes.Parent)
	if err != nil {
		return "", attributes
	}
	return path.Join(parentPath, attributes.Name), attributes
}

func (o *operations) tryFollowRename(ctx context.Context, node, directory uint64, drainTime time.Duration) followResult {
	s := o.server
	newPath, attributes := o.findNewPath(ctx, node, directory)
	if newPath == "" {
		return followed
	}
	// The clone has none of the mounts that can cover a part of the path.
	root := s.mountPoint
	if clone, err := s.device.OpenMountReference(true); err == nil {
		defer unix.Close(clone)
		root = s.proc.GetDescriptorPath(uint32(os.Getpid()), clone)
	} else if readKernelCopy(root).device != s.device.Number {
		return unreachable
	}
	s.drainCalls(drainTime, s.directories.GetParent(node), attributes.Parent)
	if o.followingRename.Lock(ctx) != nil {
		return needsRetry
	}
	defer o.followingRename.Unlock()
	err := o.vacateName(ctx, root, &attributes)
	if err == nil {
		err = o.lookUpForMove(ctx, &dentryMove{node: node, inode: directory}, path.Join(root, newPath))
	}
	if errors.Is(err, unix.EEXIST) && o.hasOldParent(node, &attributes) {
		err = o.lookUpForMove(ctx, &dentryMove{node: node, inode: directory}, path.Join(root, path.Dir(newPath), getSubstituteName(node)))
	}
	if err == nil {
		return followed
	} else if laterPath, _ := o.findNewPath(ctx, node, directory); isBusyLookup(err) || laterPath != newPath {
		return needsRetry
	}
	return unreachable
}

// isBusyLookup reports whether a lookup has found a kernel lock taken, or the node without a quorum.
func isBusyLookup(err error) bool { return errors.Is(err, unix.ESTALE) || errors.Is(err, unix.EINTR) }

// vacateName moves another directory's dentry away from the name of directory, as after an exchange. The lookup of that name would
// detach the mounts below it. Its own broadcast then replaces the substitute name.
func (o *operations) vacateName(ctx context.Context, root string, directory *vfs.Attributes) error {
	for _, parent := range append(o.server.directories.ListAliases(directory.Parent), directory.Parent) {
		node, inode := o.server.directories.FindNode(nodeid.Entry{Parent: parent, Name: directory.Name})
		if node == 0 || inode == directory.Inode {
			continue
		} else if newPath, _ := o.findNewPath(ctx, node, inode); newPath != "" {
			if err := o.lookUpForMove(ctx, &dentryMove{node: node, inode: inode}, path.Join(root, path.Dir(newPath), getSubstituteName(node))); isBusyLookup(err) {
				return err
			}
		}
	}
	return nil
}
