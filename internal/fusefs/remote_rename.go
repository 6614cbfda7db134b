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
	for _, node := range append(s.directories.ListAliases(directory), directory) {
		if !s.directories.HasNode(node) {
			continue
		} else if err := waitForChannel(ctx, s.ready); err != nil {
			return err
		}
		for drainTime, isDone := time.Duration(0), false; !isDone; drainTime = min(2*drainTime+dcache.PollInterval, maxDrainTime) {
			if isDone = s.operations.tryFollowRename(ctx, node, directory, drainTime); ctx.Err() != nil {
				return ctx.Err()
			}
		}
	}
	return nil
}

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

// tryFollowRename reports false if the kernel has found a lock taken, or another rename has changed the path.
func (o *operations) tryFollowRename(ctx context.Context, node, directory uint64, drainTime time.Duration) (isDone bool) {
	s := o.server
	newPath, attributes := o.findNewPath(ctx, node, directory)
	if newPath == "" {
		return true
	}
	// The clone has none of the mounts that can cover a part of the path.
	root := s.mountPoint
	if clone, err := s.device.OpenMountReference(true); err == nil {
		defer unix.Close(clone)
		root = s.proc.GetDescriptorPath(uint32(os.Getpid()), clone)
	} else if readKernelCopy(root).device != s.device.Number {
		return true
	}
	s.drainCalls(drainTime, s.directories.GetParent(node), attributes.Parent)
	if o.followingRename.Lock(ctx) != nil {
		return false
	}
	defer o.followingRename.Unlock()
	err := o.vacateName(ctx, root, &attributes)
	if err == nil {
		err = o.lookUpForMove(ctx, &dentryMove{node: node, inode: directory}, path.Join(root, newPath))
	}
	if errors.Is(err, unix.EEXIST) && o.hasOldParent(node, &attributes) {
		err = o.lookUpForMove(ctx, &dentryMove{node: node, inode: directory}, path.Join(root, path.Dir(newPath), getSubstituteName(node)))
	}
	if err == nil || isBusyLookup(err) {
		return err == nil
	}
	laterPath, _ := o.findNewPath(ctx, node, directory)
	return laterPath == "" || laterPath == newPath // Any other error would repeat.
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
