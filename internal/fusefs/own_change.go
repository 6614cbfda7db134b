package fusefs

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// Other nodes see a change through this mount at its commit, but the kernel updates its cache only when the
// caller runs after the reply. In between, no other thread may use what the kernel has cached of the old state.
//
// Attributes are withdrawn before the commit. A name cannot be, because that needs the lock which the
// caller holds. But every walk through the name first checks the permissions of its parent, so the
// parent's attributes are withdrawn, and the resulting GETATTR waits at a barrier.

// uncacheAttributes keeps a directory's attributes out of the kernel's cache until the result is called.
func (s *Server) uncacheAttributes(directory uint64) (finish func()) {
	defer s.invalidateAttributes(directory)
	return s.grants.forbid(entryName{parent: directory})
}

func (s *Server) blockWalks(directory uint64, thread uint32) *requestBarrier {
	return s.walkBarriers.add(directory, thread, s.uncacheAttributes(directory))
}

// removeAfterReturn removes a barrier once the kernel has updated the name, even if the thread sends no further request.
//
// An expiry of the name proves that for any caller. But it can queue behind a call that holds the directory's lock
// and waits at the barrier, so the thread is watched too.
func (s *Server) removeAfterReturn(ctx context.Context, barrier *requestBarrier, parentNode uint64, name string) {
	if barrier.thread != 0 {
		barrier.removeWhen(watchSystemCall(ctx, barrier.thread))
	} else { // A caller outside this process's PID namespace cannot be watched, so its next removals are to need no barrier.
		time.AfterFunc(2*maxTimeout, s.grants.forbid(entryName{barrier.inode, everyName}))
	}
	barrier.removeWhen(func() bool {
		s.expireName(parentNode, name)
		return true
	})
}

// uncacheName keeps the kernel from using a cached name that thread is about to rename or remove, or the
// attributes of its directory. The result must be called with the status of the reply, before that is sent.
func (s *Server) uncacheName(ctx context.Context, thread uint32, parentNode uint64, name string) (finish func(fuse.Status)) {
	entry := entryName{s.directories.getInode(parentNode), name}
	cleanups := []func(){s.grants.forbid(entry)}
	// The kernel updates only the dentry under parentNode, so one under another node id has to expire first.
	if len(s.directories.listAliases(entry.parent)) > 0 {
		s.grants.waitForExpiry(func(g *grant) bool { return g.entry == entry && g.parentNode != parentNode })
	}
	var grants []*grant
	if directories := s.directories.listInodes(entryName{parentNode, name}); len(directories) > 0 {
		for _, directory := range directories {
			cleanups = append(cleanups, s.uncacheAttributes(directory))
		}
		grants = s.grants.listGrants(func(g *grant) bool { return g.entry == entry })
	}
	var barrier *requestBarrier
	if !s.grants.haveExpired(grants) {
		barrier = s.blockWalks(entry.parent, thread)
		barrier.removeWhen(func() bool { return s.grants.haveExpired(grants) })
	}
	return func(status fuse.Status) {
		for _, cleanup := range cleanups {
			cleanup()
		}
		switch {
		case barrier == nil:
		case status.Ok():
			barrier.hasSucceeded.Store(true)
			s.removeAfterReturn(ctx, barrier, parentNode, name)
		case status != fuse.EIO: // After EIO the change may have committed, but the kernel keeps the name.
			barrier.remove()
		}
	}
}
