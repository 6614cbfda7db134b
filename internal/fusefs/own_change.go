package fusefs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Other nodes see a change through this mount at its commit, but the kernel updates its cache only when the
// caller runs after the reply. In between, no other thread may use what the kernel has cached of the old state.
//
// Attributes are withdrawn before the commit. A name cannot be, because that needs the lock which the
// caller holds. But every walk through the name first checks the permissions of its parent, so the
// parent's attributes are withdrawn, and the resulting GETATTR waits at a walkBarrier.

// walkBarrier blocks the path walks through a directory in which thread renames or removes a cached name.
type walkBarrier struct {
	directory uint64
	thread    uint32
	// noteReturn is called once the thread has left its system call.
	noteReturn func()
	removed    chan struct{}
}

type walkBarriers struct {
	// mutex serializes the replacements of active, which every request reads.
	mutex  sync.Mutex
	active atomic.Pointer[[]*walkBarrier]
}

func (w *walkBarriers) list() []*walkBarrier {
	if active := w.active.Load(); active != nil {
		return *active
	}
	return nil
}

func (w *walkBarriers) add(barrier *walkBarrier) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.active.Store(new(append(slices.Clone(w.list()), barrier)))
}

func (w *walkBarriers) remove(barrier *walkBarrier) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.active.Store(new(slices.DeleteFunc(slices.Clone(w.list()), func(other *walkBarrier) bool { return other == barrier })))
	close(barrier.removed)
}

// noteRequest ignores a READ or WRITE, which can belong to an earlier, asynchronous call of its thread.
func (w *walkBarriers) noteRequest(header *fuse.InHeader) {
	for _, barrier := range w.list() {
		if header.Pid == barrier.thread && header.Pid != 0 && header.Opcode != opRead && header.Opcode != opWrite {
			barrier.noteReturn()
		}
	}
}

// waitForRemoval returns once the present barriers of a directory are gone. A later one belongs
// to a change that had not committed when the caller's walk began.
func (w *walkBarriers) waitForRemoval(directory uint64) {
	for _, barrier := range w.list() {
		if barrier.directory == directory {
			<-barrier.removed
		}
	}
}

// uncacheAttributes keeps a directory's attributes out of the kernel's cache until the result is called.
func (s *Server) uncacheAttributes(directory uint64) (finish func()) {
	defer s.invalidateAttributes(directory)
	return s.grants.forbid(entryName{parent: directory})
}

// uncacheName keeps the kernel from using a cached name that thread is about to rename or remove.
// The result must be called with the status of the reply.
func (s *Server) uncacheName(ctx context.Context, thread uint32, parentNode uint64, name string) (finish func(fuse.Status)) {
	entry := entryName{s.directories.getInode(parentNode), name}
	allowName := s.grants.forbid(entry)
	// The kernel updates only the dentry under parentNode, so one under another node id has to expire first.
	if len(s.directories.listAliases(entry.parent)) > 0 {
		s.grants.waitForExpiry(func(g *grant) bool { return g.entry == entry && g.parentNode != parentNode })
	}
	var grants []*grant
	if s.directories.findInode(entryName{parentNode, name}) != 0 {
		grants = s.grants.listGrants(func(g *grant) bool { return g.entry == entry })
	}
	if s.grants.haveExpired(grants) {
		return func(fuse.Status) { allowName() }
	}
	call, isKnown := readSystemCall(ctx, thread)
	inCall, noteReturn := context.WithCancel(context.Background())
	// hasReturned takes up to grantPoll. A thread that computes without a system call counts as not returned.
	hasReturned := func() bool {
		poll, cancel := context.WithTimeout(inCall, grantPoll)
		defer cancel()
		if <-poll.Done(); inCall.Err() != nil || (thread != 0 && unix.Kill(int(thread), 0) == unix.ESRCH) {
			return true
		}
		current, isCurrentKnown := readSystemCall(poll, thread)
		return isKnown && isCurrentKnown && current != call
	}
	barrier := &walkBarrier{entry.parent, thread, noteReturn, make(chan struct{})}
	s.barriers.add(barrier)
	allowAttributes := s.uncacheAttributes(entry.parent)
	return func(status fuse.Status) {
		allowName()
		go func() {
			if status == fuse.EIO { // The change may have committed, but the kernel keeps the name.
				s.grants.waitForExpiry(func(g *grant) bool { return slices.Contains(grants, g) })
			}
			for isCached := status.Ok(); isCached; {
				isCached = !s.grants.haveExpired(grants) && !hasReturned()
			}
			allowAttributes()
			s.barriers.remove(barrier)
		}()
	}
}
