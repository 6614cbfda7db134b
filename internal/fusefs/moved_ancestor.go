package fusefs

import (
	"context"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel refuses a rename without a request if its source or target is an ancestor of the other's dentry. A relative path
// does not pass through those ancestors, so only the permission check of its directory can correct them.

// maxDepthWithoutCallRead is the number of ancestors whose leases take about as long to test as the call takes to read from /proc.
const maxDepthWithoutCallRead = 32

// followAncestors runs before the reply to a GETATTR of a directory. For a call that can be a rename, it moves the dentry of an
// ancestor that another node has moved.
func (o *operations) followAncestors(ctx context.Context, header *fuse.InHeader) error {
	mayBeRename := sync.OnceValue(func() bool {
		call, isKnown := o.server.proc.ReadCall(ctx, header.Pid)
		return !isKnown || call.IsRename()
	})
	if o.server.directories.IsDeeperThan(header.NodeId, maxDepthWithoutCallRead) && !mayBeRename() {
		return ctx.Err()
	}
	for _, ancestor := range o.server.directories.ListAncestors(header.NodeId) {
		if o.fs.FindParentLease(ctx, ancestor.Inode, ancestor.Parent).IsOffered() {
			continue
		} else if !mayBeRename() {
			break
		}
		attributes, err := o.fs.GetNeededAttributes(ctx, ancestor.Inode, func() bool { return false })
		if err == nil && o.hasOldParent(ancestor.Node, &attributes) {
			_, err = o.moveDentry(ctx, header.Pid, ancestor.Node, ancestor.Inode, true)
			return err // The lookups of the move have confirmed the new ancestors.
		}
	}
	return ctx.Err()
}
