package retry

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/vfs"
)

// The victim of a removal is the inode that the kernel has looked up under the removed name.

type dryRun struct {
	scope vfs.Scope
	inode uint64
	err   error
}

// FindRemoval returns the pending retry if a thread's lookup of entry can be for its victim, or nil. mayBeRemoval
// replaces the call of a thread without an id.
func (t *Table) FindRemoval(ctx context.Context, thread uint32, entry vfs.Name, mayBeRemoval func() bool) *Pending {
	p := t.byCaller.Get(newCallerKey(thread, entry))
	if p == nil || p.remove == nil || p.scope.Target.Name != entry.Name || (entry == p.scope.Source && p.scope.Source != p.scope.Target) {
		return nil
	}
	p.lastDryRun.Store(nil)
	if call, isKnown := procinfo.Host.ReadCall(ctx, thread); (isKnown && call.IsRemoval()) || (thread == 0 && mayBeRemoval()) {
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

// GetRefusal returns the victim and the error of the last CanRemove, if that was for c and reported false. A caller without a
// thread id can find the dry run of an earlier call, whose inode is not in kernelVictims, or that of another kind of removal.
func (p *Pending) GetRefusal(c Change, kernelVictims []uint64) (victim uint64, err error) {
	check := p.lastDryRun.Load()
	switch {
	case check == nil || check.err == nil || check.scope != c.Scope || (c.Header.Pid == 0 && !slices.Contains(kernelVictims, check.inode)):
		return 0, nil
	case p.opcode != c.Header.Opcode:
		return check.inode, vfs.ErrRebound // The call has not used its own retry.
	}
	return check.inode, check.err
}
