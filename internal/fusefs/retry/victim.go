package retry

import (
	"context"

	"github.com/leasefs/leasefs/internal/vfs"
)

// The victim of a removal is the inode that the kernel has looked up under the removed name.

type dryRun struct {
	scope vfs.Scope
	inode uint64
	err   error
}

// FindRemoval returns the pending retry if a thread's lookup of entry can be for its victim, or nil.
func (t *Table) FindRemoval(ctx context.Context, thread uint32, entry vfs.Name) *Pending {
	p := t.byThread.Get(thread)
	if p == nil || p.remove == nil || p.scope.Target.Name != entry.Name || (entry == p.scope.Source && p.scope.Source != p.scope.Target) {
		return nil
	}
	p.lastDryRun.Store(nil)
	identity := t.readCallIdentity(ctx, thread)
	if identity.differsFrom(p.identity) { // The retry has failed without a request, and entry can be the source of this call.
		p.expiry.Stop()
		p.finish()
	} else if identity.call.IsRemoval() && identity.isKnown {
		return p
	}
	return nil
}

// IsVictim reports whether the directory inode, which the thread of p has found at entry, needs a private node id. The kernel then
// drops its dentry with the mounts below it, so it must be the last component of the path, and the retry must be able to remove it.
func (t *Table) IsVictim(ctx context.Context, p *Pending, thread uint32, entry vfs.Name, inode uint64) bool {
	// Any other empty directory on the path is followed by "..", or has replaced the parent since the first attempt.
	return inode != p.scope.Target.Parent && !t.Proc.IsWalkingPath(thread) && p.CanRemove(ctx, entry, inode)
}

// CanRemove reports whether the retry would now remove the directory inode at entry.
func (p *Pending) CanRemove(ctx context.Context, entry vfs.Name, inode uint64) bool {
	check := &dryRun{scope: p.scope, inode: inode}
	// The retry's path can lead to another parent.
	if check.scope.Target = entry; p.scope.Source.Parent == p.scope.Target.Parent {
		check.scope.Source.Parent = entry.Parent
	}
	check.err = p.remove(ctx, check.scope, vfs.RemovalOptions{IsDryRun: true})
	p.lastDryRun.Store(check)
	return check.err == nil
}

// GetRefusal returns the victim and the error of the last CanRemove, if that was for c and reported false. That can be the dry run of another kind of removal.
func (p *Pending) GetRefusal(c Change) (victim uint64, err error) {
	check := p.lastDryRun.Load()
	switch {
	case check == nil || check.err == nil || check.scope != c.Scope:
		return 0, nil
	case p.opcode != c.Header.Opcode:
		return check.inode, vfs.ErrRebound // The call has not used its own retry.
	}
	return check.inode, check.err
}

// HasPrivateVictim reports whether the retry of thread has given a directory a private node id.
func (t *Table) HasPrivateVictim(thread uint32) bool {
	p := t.byThread.Get(thread)
	return p != nil && p.PrivateNode.Load() != 0
}
