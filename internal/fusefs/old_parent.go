package fusefs

import (
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// If a directory's dentry cannot follow its move, the permission check fails for the calls that may go on to resolve "..".

func hasParentComponent(path string) bool { return slices.Contains(strings.Split(path, "/"), "..") }

// parentLinks has the last call of each thread that has read a symbolic link with "..". Its mutex is a leaf.
type parentLinks struct {
	proc     *procinfo.Reader
	mutex    sync.Mutex
	byThread recentMap[uint32, procinfo.Call]
}

func (p *parentLinks) noteLink(ctx context.Context, thread uint32, target string) {
	if !hasParentComponent(target) {
		return
	}
	call, _ := p.proc.ReadCall(ctx, thread)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.byThread.set(thread, call)
}

func (p *parentLinks) hasCall(call procinfo.Call) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.byThread.get(call.Thread) == call
}

// mayResolveParent reports false only if the call of thread is known to have no ".." in a path, or in a symbolic link that it has followed.
func (o *operations) mayResolveParent(ctx context.Context, thread uint32) bool {
	call, isKnown := o.server.proc.ReadCall(ctx, thread)
	for index := 0; isKnown && call.HasKnownPaths(); index++ {
		argument, exists := call.GetPath(index)
		if !exists || argument.Address == 0 {
			return o.parentLinks.hasCall(call)
		}
		path, isPathKnown := o.server.proc.ReadPath(thread, argument.Address, make([]byte, unix.PathMax))
		isKnown = isPathKnown && !hasParentComponent(string(path))
	}
	return true
}
