package fusefs

import (
	"context"
	"maps"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/wait"
)

// No request follows the LOOKUP of an open with O_PATH, so the kernel keeps the owner in that reply until a broadcast replaces it. A
// broadcast that overlaps a lookup finds no inode in the kernel yet. So a lookup registers its result, and then reads the owner again if
// a broadcast has arrived. A broadcast counts itself, and then waits for the registered lookups.

// lookUpWithCurrentOwner is Lookup under that rule.
func (o *operations) lookUpWithCurrentOwner(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	broadcastCount := o.ownerBroadcastCount.Load()
	status := o.Lookup(cancel, header, name, out)
	if status.Ok() && out.IsDir() {
		o.server.lookups.noteDirectory(header.Pid, out.Ino)
	}
	if status.Ok() && o.ownerBroadcastCount.Load() != broadcastCount && !dcache.IsOwnThread(header.Pid) {
		if current, err := o.fs.GetAttributesForRefresh(interruption(cancel), out.Ino); err == nil {
			out.Mode, out.Uid, out.Gid = current.Mode, current.UID, current.GID
		}
	}
	return status
}

func (l *lastLookups) noteDirectory(thread uint32, inode uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.find(thread).directory = inode
}

// listThreads returns the threads whose last request was a lookup that found inode.
func (l *lastLookups) listThreads(inode uint64) (threads []uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	visit := func(thread uint32, lookup fileLookup) {
		if lookup.inode == inode || lookup.directory == inode {
			threads = append(threads, thread)
		}
	}
	for _, slot := range &l.recent {
		visit(slot.thread, slot.fileLookup)
	}
	for _, displaced := range []map[uint32]fileLookup{l.byThread.current, l.byThread.older} {
		for thread, lookup := range displaced {
			visit(thread, lookup)
		}
	}
	return threads
}

// MayHaveOldOwner implements subscription.Kernel.
func (s *Server) MayHaveOldOwner(ctx context.Context, inode uint64) (bool, error) {
	if err := waitForChannel(ctx, s.ready); err != nil {
		return false, err
	}
	s.operations.ownerBroadcastCount.Add(1)
	hasInode := func() bool {
		return slices.ContainsFunc(append(s.directories.ListAliases(inode), inode), s.device.InvalidateInode)
	}
	for _, thread := range s.lookups.listThreads(inode) {
		// Thread 0 is a caller that the node cannot see, which gets no file.
		for inspect := s.proc.WatchFunction(thread, "fuse_lookup"); thread != 0 && !hasInode() && inspect() != kernelcall.Finished; {
			if err := wait.Sleep(ctx, dcache.PollInterval); err != nil {
				return false, err
			} else if !slices.Contains(s.lookups.listThreads(inode), thread) {
				break
			}
		}
	}
	return hasInode(), nil
}

// ListDirectories implements subscription.Kernel.
func (s *Server) ListDirectories() []uint64 {
	return append(s.directories.ListAllInodes(), fuse.FUSE_ROOT_ID)
}

// ListFiles implements subscription.Kernel.
func (s *Server) ListFiles(ctx context.Context) (inodes []uint64) {
	if waitForChannel(ctx, s.ready) != nil {
		return nil
	}
	nodes := map[uint64]bool{}
	exit, err := runOnIsolatedThread(ctx, func() error {
		for _, process := range s.proc.ListProcesses() {
			for _, node := range s.proc.ListUsedNodes(process, s.device.Number, true) {
				nodes[node] = true
			}
		}
		return nil
	})
	if exit(); err != nil {
		return nil
	}
	others := slices.DeleteFunc(s.knownFiles.ListNodes(), func(node uint64) bool { return nodes[node] })
	for _, node := range append(slices.Sorted(maps.Keys(nodes)), others...) {
		if !s.directories.HasNode(node) {
			inodes = append(inodes, s.directories.GetInode(node))
		}
	}
	return inodes
}
