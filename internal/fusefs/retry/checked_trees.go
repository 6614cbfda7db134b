package retry

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/vfs"
)

// The retry of a directory's rename uses the scan of its tree that WaitForLocks has made without the kernel's locks. A later call must
// not, because files can have been written since. So the result is dropped at any sign that the retry has ended without its request.

// returnPollInterval is the period of the check for a retry that the kernel has refused without a failed lookup.
const returnPollInterval = 10 * time.Millisecond

// keepCheckedTrees precedes the reply to the request of thread in which trees were checked.
func (t *Table) keepCheckedTrees(ctx context.Context, thread uint32, p *Pending, trees *vfs.CheckedTrees) {
	if trees.IsEmpty() || !p.identity.isKnown || t.readCallIdentity(ctx, thread) != p.identity {
		return
	}
	p.checkedTrees.Store(trees)
	hasReturned := t.Cache.WatchSystemCall(ctx, thread)
	go func() {
		for time.Sleep(returnPollInterval); t.byThread.Get(thread) == p && p.checkedTrees.Load() != nil; time.Sleep(returnPollInterval) {
			if hasReturned() {
				p.checkedTrees.Store(nil)
			}
		}
	}()
}

// NoteLookup follows each lookup of entry by thread. A retry finds every name but its target, and looks its source up once.
func (t *Table) NoteLookup(thread uint32, entry vfs.Name, isFound bool) {
	p := t.byThread.Get(thread)
	if p != nil && ((!isFound && entry != p.scope.Target) || (entry == p.scope.Source && p.hasFoundSource.Swap(true))) {
		p.checkedTrees.Store(nil)
	}
}

// addCheckedTrees returns the context for the repeated request of p.
func (t *Table) addCheckedTrees(ctx context.Context, thread uint32, p *Pending) context.Context {
	if trees := p.checkedTrees.Swap(nil); trees != nil && p.hasFoundSource.Load() && t.readCallIdentity(ctx, thread) == p.identity {
		return vfs.WithCheckedTrees(ctx, trees)
	}
	return ctx
}
