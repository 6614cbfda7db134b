package fusefs

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// hasSucceeded means that the kernel updates the name before the thread leaves its system call.
	hasSucceeded atomic.Bool
	// remove closes removed. It may be called more than once.
	remove  func()
	removed chan struct{}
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

func (w *walkBarriers) update(edit func([]*walkBarrier) []*walkBarrier) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.active.Store(new(edit(slices.Clone(w.list()))))
}

// noteRequest ignores a READ or WRITE, which can belong to an earlier, asynchronous call of its thread.
func (w *walkBarriers) noteRequest(header *fuse.InHeader) {
	for _, barrier := range w.list() {
		if header.Pid == barrier.thread && header.Pid != 0 && header.Opcode != opRead && header.Opcode != opWrite && barrier.hasSucceeded.Load() {
			barrier.remove()
		}
	}
}

// waitForRemoval returns once the present barriers of a directory are gone. A later one belongs
// to a change that had not committed when the caller's walk began.
// A thread of this process does not wait, because the change may be waiting for it.
func (w *walkBarriers) waitForRemoval(ctx context.Context, thread uint32, directory uint64) error {
	for _, barrier := range w.list() {
		if barrier.directory == directory && !isOwnThread(thread) {
			select {
			case <-barrier.removed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

func isOwnThread(thread uint32) bool { return unix.Tgkill(os.Getpid(), int(thread), 0) == nil }

// uncacheAttributes keeps a directory's attributes out of the kernel's cache until the result is called.
func (s *Server) uncacheAttributes(directory uint64) (finish func()) {
	defer s.invalidateAttributes(directory)
	return s.grants.forbid(entryName{parent: directory})
}

func (w *walkBarriers) add(inode uint64, thread uint32, onRemoval func()) *walkBarrier {
	barrier := &walkBarrier{directory: inode, thread: thread, removed: make(chan struct{})}
	barrier.remove = sync.OnceFunc(func() {
		onRemoval()
		w.update(func(active []*walkBarrier) []*walkBarrier {
			return slices.DeleteFunc(active, func(other *walkBarrier) bool { return other == barrier })
		})
		close(barrier.removed)
	})
	w.update(func(active []*walkBarrier) []*walkBarrier { return append(active, barrier) })
	return barrier
}

func (s *Server) addBarrier(directory uint64, thread uint32) *walkBarrier {
	return s.barriers.add(directory, thread, s.uncacheAttributes(directory))
}

// blockStats delays the replies to a file's GETATTRs until a call that sets its size has returned, because
// meanwhile the kernel replaces their size with its own copy. The result must be called before the call's reply.
func (s *Server) blockStats(ctx context.Context, thread uint32, node uint64) (finish func()) {
	barrier := s.sizeBarriers.add(node, thread, func() {})
	return func() {
		barrier.hasSucceeded.Store(true)
		hasReturned, start := watchSystemCall(ctx, thread), time.Now()
		barrier.removeWhen(func() bool { return thread == 0 || hasReturned() || time.Since(start) > kernelDelay })
	}
}

// removeWhen polls condition in the background until the barrier is removed.
func (b *walkBarrier) removeWhen(condition func() bool) {
	time.AfterFunc(grantPoll, func() {
		select {
		case <-b.removed:
		default:
			if condition() {
				b.remove()
			} else {
				b.removeWhen(condition)
			}
		}
	})
}

// watchSystemCall returns a test of whether a thread, which waits for a reply, has left that call.
// It stays false for a thread that computes without blocking, or that lives on and is hidden from this process.
func watchSystemCall(ctx context.Context, thread uint32) (hasReturned func() bool) {
	call, isKnown := readSystemCall(ctx, thread)
	return func() bool {
		if errors.Is(unix.Kill(int(thread), 0), unix.ESRCH) {
			return true
		}
		poll, cancel := context.WithTimeout(context.Background(), grantPoll)
		defer cancel()
		current, isCurrentKnown := readSystemCall(poll, thread)
		return isKnown && isCurrentKnown && current != call
	}
}

// removeAfterReturn removes a barrier once the kernel has updated the name, even if the thread sends no further request.
//
// An expiry of the name proves that for any caller. But it can queue behind a call that holds the directory's lock
// and waits at the barrier, so the thread is watched too.
func (s *Server) removeAfterReturn(ctx context.Context, barrier *walkBarrier, parentNode uint64, name string) {
	if barrier.thread != 0 {
		barrier.removeWhen(watchSystemCall(ctx, barrier.thread))
	} else { // A caller outside this process's PID namespace cannot be watched, so its next removals are to need no barrier.
		time.AfterFunc(2*maxTimeout, s.grants.forbid(entryName{barrier.directory, everyName}))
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
	var barrier *walkBarrier
	if !s.grants.haveExpired(grants) {
		barrier = s.addBarrier(entry.parent, thread)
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
