package fusefs

import (
	"context"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/vfs"
)

// After an unlink, an rmdir or a rename over a name, the kernel updates the victim: the inode that it has
// looked up under that name. It lowers a file's link count, and link(2) fails on a count of 0. It marks a
// directory as removed, and refuses new entries in it.
//
// So the first request fails with ESTALE if another node has rebound the name, or if the file has another
// name: the kernel's count may lack that link, or a concurrent reply may lower it first. The retry needs no
// further ESTALE, however often the name is rebound, because its victim gets a node id that nobody else uses.

// removal is an unlink or rmdir of target, or a rename of source to it.
type removal struct {
	source, target nodeid.Entry
	// targetNode is the node id of target's parent.
	targetNode uint64
	// hasVictim is false for a rename that replaces nothing.
	hasVictim bool
	apply     func(context.Context, vfs.Scope, vfs.RemovalOptions) error
}

func (o *operations) runRemoval(cancel <-chan struct{}, header *fuse.InHeader, r removal) error {
	lookup := o.server.lookups.take(header.Pid)
	scope := vfs.Scope{Source: vfs.Name(r.source), Target: vfs.Name(r.target), KeepsTarget: !r.hasVictim}
	c := retry.Change{Header: header, Scope: scope, Directory: r.source.Parent}
	if r.hasVictim {
		c.Remove = r.apply
	}
	return o.runChange(cancel, c, func(ctx context.Context, pending *retry.Pending) error {
		options := vfs.RemovalOptions{UID: header.Uid, IsPrivileged: func(uid, gid uint32) bool { return o.server.overridesStickyBit(header.Caller, uid, gid) }}
		switch {
		case !r.hasVictim:
		case pending == nil:
			if options.Victim, options.RejectsLinkedFile = lookup.inode, true; lookup.entry != r.target || lookup.inode == 0 {
				options.Victim = o.server.directories.FindInode(nodeid.Entry{Parent: r.targetNode, Name: r.target.Name})
			}
		default:
			if node := pending.PrivateNode.Load(); node != 0 {
				defer o.reportRemovedVictim(o.getInode(node), node)
			}
			if victim, refusal := pending.GetRefusal(c); refusal != nil {
				// The victim has its usual node id. If it has moved since, the call takes place at the dry run.
				options.Victim = victim
				if err := r.apply(ctx, c.Scope, options); !errors.Is(err, vfs.ErrRebound) {
					return err
				}
				return refusal
			}
		}
		return r.apply(ctx, c.Scope, options)
	})
}
