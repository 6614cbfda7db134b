package fusefs

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/vfs"
)

func (o *operations) runChange(cancel <-chan struct{}, c retry.Change, apply func(context.Context, *retry.Pending) error) error {
	defer o.runningChanges.remove(o.runningChanges.add())
	if c.Scope.Target.Name == "" {
		return o.retries.RunChange(interruption(cancel), c, apply)
	}
	return o.retries.RunChange(interruption(cancel), c, func(ctx context.Context, pending *retry.Pending) error {
		return o.restartIfStalled(ctx, c.Header, pending != nil, func(ctx context.Context) error { return apply(ctx, pending) })
	})
}

// changeInode is runChange for the attributes of the request's inode.
func (o *operations) changeInode(cancel <-chan struct{}, header *fuse.InHeader, hasRetry func(procinfo.Call) bool, apply func(ctx context.Context, inode uint64) error) fuse.Status {
	inode := o.getInode(header.NodeId)
	if inode == header.NodeId { // A second node id has a lock of its own.
		o.fs.GetKernelCopies().NoteInodeLockHolder(inode)
	}
	if o.server.directories.HasNode(header.NodeId) {
		// The kernel would cache an ACL that it reads between the withdrawal and the commit.
		defer o.server.xattrBarriers.Add(inode, 0, func() {}).Remove()
		defer o.server.UncacheAttributes(inode)()
	}
	c := retry.Change{Header: header, Scope: vfs.Scope{Inode: inode}, Directory: inode, HasRetry: hasRetry}
	return toStatus(o.runChange(cancel, c, func(ctx context.Context, _ *retry.Pending) error {
		return apply(vfs.WithNotificationWaiter(ctx, func(outcome <-chan error) error {
			_, err := o.waitAfterCommit(ctx, cancel, header, outcome, func() {})
			return err
		}), inode)
	}))
}
