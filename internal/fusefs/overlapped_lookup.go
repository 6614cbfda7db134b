package fusefs

import (
	"context"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/wait"
)

// The broadcast of a rename can overtake the first lookup of a directory. It then finds no dentry, or the kernel applies the reply after the
// move, and the dentry keeps the old name. The rule is that of remote_owner.go: a lookup registers its result, and then checks the name
// again if a broadcast has arrived. A broadcast counts itself, and then waits for the registered lookups.

// lookUpWithCurrentName is lookUpWithCurrentOwner under that rule.
func (o *operations) lookUpWithCurrentName(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	defer pauseProgramLookup(hook.BeforeLookupReply, header)
	for {
		broadcastCount, startTime := o.renameBroadcastCount.Load(), wait.GetMonotonicTime()
		status := o.lookUpWithCurrentOwner(cancel, header, name, out)
		if !status.Ok() || !out.IsDir() || o.renameBroadcastCount.Load() == broadcastCount || !o.server.directories.WasAddedSince(out.NodeId, startTime) {
			return status
		}
		current, err := o.fs.GetNeededAttributes(interruption(cancel), out.Ino, func() bool { return false })
		if err != nil || current.Links == 0 || (current.Parent == o.getInode(header.NodeId) && current.Name == name) {
			return status
		}
		o.server.lookups.noteDirectory(header.Pid, 0)
		o.server.directories.DropLookups(out.NodeId, 1)
		*out = fuse.EntryOut{}
	}
}

// pauseProgramLookup is hook.Pause, except for the node's own lookups.
func pauseProgramLookup(point hook.Name, header *fuse.InHeader) {
	if hook.IsSet(point) && !dcache.IsOwnThread(header.Pid) {
		hook.Pause(point)
	}
}

// waitForFirstLookups returns once the kernel has applied each reply that may give it directory under a name from before the call.
func (s *Server) waitForFirstLookups(ctx context.Context, directory uint64) error {
	s.operations.renameBroadcastCount.Add(1)
	for _, thread := range s.lookups.listThreads(directory) {
		if thread == 0 { // The node cannot inspect this caller.
			continue
		} else if err := s.waitForLookupOfThread(ctx, thread, directory); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) waitForLookupOfThread(ctx context.Context, thread uint32, directory uint64) error {
	var unlocked <-chan struct{}
	for inspect := s.proc.WatchFunction(thread, "fuse_lookup"); slices.Contains(s.lookups.listThreads(directory), thread); {
		nodes := slices.DeleteFunc(append(s.directories.ListAliases(directory), directory), func(node uint64) bool { return !s.directories.HasNode(node) })
		hasInodes := !slices.ContainsFunc(nodes, func(node uint64) bool { return !s.device.InvalidateInode(node) })
		// The thread does not block between the creation of the inode and that of its dentry. Its stack may be unreadable.
		if progress := inspect(); len(nodes) == 0 || progress == kernelcall.Finished || (hasInodes && progress != kernelcall.Runnable) {
			return nil
		} else if hasInodes && unlocked == nil { // /proc does not show where a busy or starved thread is.
			unlocked = s.passParentLocks(nodes)
		}
		select {
		case <-unlocked:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(dcache.PollInterval):
		}
	}
	return nil
}

// passParentLocks closes its result once the kernel has granted the lock of each node's parent, which a lookup holds until it has its dentry.
// The notification takes that lock, and has no effect, because no dentry has the name.
func (s *Server) passParentLocks(nodes []uint64) <-chan struct{} {
	unlocked := make(chan struct{})
	go func() {
		defer close(unlocked)
		for _, node := range nodes {
			s.device.ExpireName(s.directories.GetEntry(node).Parent, "/")
		}
	}()
	return unlocked
}
