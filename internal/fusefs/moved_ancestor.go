package fusefs

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel refuses a rename without a request if its source or target is an ancestor of the other's dentry. A relative path
// does not pass through those ancestors, so only the permission check of its directory can correct them.

// followAncestors runs before the reply to a GETATTR of a directory. For a call that can be a rename, it moves the dentry of an
// ancestor that another node has moved.
func (o *operations) followAncestors(ctx context.Context, header *fuse.InHeader) error {
	for _, ancestor := range o.server.directories.ListAncestors(header.NodeId) {
		if o.fs.FindParentLease(ctx, ancestor.Inode, ancestor.Parent).IsOffered() {
			continue
		} else if call, isKnown := o.server.proc.ReadCall(ctx, header.Pid); isKnown && !call.IsRename() {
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
