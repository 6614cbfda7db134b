package fusefs

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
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
	source, target entryName
	// targetNode is the node id of target's parent.
	targetNode uint64
	// hasVictim is false for a rename that replaces nothing.
	hasVictim bool
	apply     func(context.Context, vfs.Scope, vfs.RemovalOptions) error
}

// victimState is what the retry of a removal needs to choose the node id of a directory.
type victimState struct {
	apply func(context.Context, vfs.Scope, vfs.RemovalOptions) error
	// lastCheck is the dry run at the thread's last lookup of the name, if that found a directory.
	lastCheck atomic.Pointer[dryRun]
}

type dryRun struct {
	scope vfs.Scope
	inode uint64
	err   error
}

func (e entryName) toName() vfs.Name { return vfs.Name{Parent: e.parent, Name: e.name} }

func (o *operations) runRemoval(cancel <-chan struct{}, header *fuse.InHeader, r removal) error {
	thread, lookup := header.Pid, o.server.lookups.take(header.Pid)
	o.server.lookups.hidden.noteLockHolder(r.targetNode)
	c := change{header: header, scope: vfs.Scope{Source: r.source.toName(), Target: r.target.toName()}, directory: r.source.parent}
	if r.hasVictim {
		c.victim = &victimState{apply: r.apply}
	}
	return o.runChange(cancel, c, func(ctx context.Context, retry *pendingRetry) error {
		options := vfs.RemovalOptions{UID: header.Uid, IsPrivileged: func(uid, gid uint32) bool { return overridesStickyBit(header.Caller, uid, gid) }}
		switch {
		case !r.hasVictim || thread == 0:
		case retry == nil:
			if options.Victim, options.RejectsLinkedFile = lookup.inode, true; lookup.entry != r.target || lookup.inode == 0 {
				options.Victim = o.server.directories.findInode(entryName{r.targetNode, r.target.name})
			}
		case retry.victim != nil:
			if check := retry.victim.lastCheck.Load(); check != nil && check.scope == c.scope && check.err != nil {
				// The victim has its usual node id. If it has moved since, the call takes place at the dry run.
				options.Victim = check.inode
				if err := r.apply(ctx, c.scope, options); !errors.Is(err, vfs.ErrRebound) {
					return err
				}
				return check.err
			}
		}
		return r.apply(ctx, c.scope, options)
	})
}

// findRetriedRemoval returns the pending retry if a thread's lookup of entry can be for its victim, or nil.
func (o *operations) findRetriedRemoval(ctx context.Context, thread uint32, entry entryName) *pendingRetry {
	retry := o.pendingRetries.get(thread)
	if retry == nil || retry.victim == nil || retry.scope.Target.Name != entry.name {
		return nil
	} else if scope := retry.scope; entry.toName() == scope.Source && scope.Source != scope.Target {
		return nil
	}
	retry.victim.lastCheck.Store(nil)
	if call, isKnown := procinfo.Host.ReadCall(ctx, thread); !isKnown || !call.IsRemoval() {
		return nil
	}
	return retry
}

// canRemove reports whether the retry would now remove the directory inode at entry. Only then does that get
// a private node id, because the kernel drops its dentry, and getcwd inside it fails until the next lookup.
func (r *pendingRetry) canRemove(ctx context.Context, entry entryName, inode uint64) bool {
	check := &dryRun{scope: r.scope, inode: inode}
	// The retry's path can lead to another parent.
	if check.scope.Target = entry.toName(); r.scope.Source.Parent == r.scope.Target.Parent {
		check.scope.Source.Parent = entry.parent
	}
	check.err = r.victim.apply(ctx, check.scope, vfs.RemovalOptions{IsDryRun: true})
	r.victim.lastCheck.Store(check)
	return check.err == nil
}
