package fusefs

import (
	"context"
	"slices"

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
		for inspect := s.proc.WatchFunction(thread, "fuse_lookup"); thread != 0 && slices.Contains(s.lookups.listThreads(directory), thread); {
			nodes := slices.DeleteFunc(append(s.directories.ListAliases(directory), directory), func(node uint64) bool { return !s.directories.HasNode(node) })
			// The thread does not block between the creation of the inode and that of its dentry. Its stack may be unreadable.
			lacksInode := slices.ContainsFunc(nodes, func(node uint64) bool { return !s.device.InvalidateInode(node) })
			if progress := inspect(); len(nodes) == 0 || progress == kernelcall.Finished || (!lacksInode && progress != kernelcall.Runnable) {
				break
			} else if err := wait.Sleep(ctx, dcache.PollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}
