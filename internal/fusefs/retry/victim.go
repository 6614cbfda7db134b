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
	if call, isKnown := t.Proc.ReadCall(ctx, thread); isKnown && call.IsRemoval() {
		return p
	}
	return nil
}

// CanRemove reports whether the retry would now remove the directory inode at entry. Only then does that get
// a private node id, because the kernel drops its dentry, and getcwd inside it fails until the next lookup.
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
