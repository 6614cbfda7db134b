package fusefs

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

func (o *operations) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if delay := hook.GetDuration(hook.LookupDelay); delay > 0 {
		time.Sleep(delay)
	}
	startTime, dentry := wait.GetMonotonicTime(), nodeid.Entry{Parent: header.NodeId, Name: name}
	o.dentryRepairs.noteLookup(header.Pid)
	if err := o.retries.WaitForLocks(interruption(cancel), header.Pid); err != nil {
		return toStatus(err)
	} else if o.tryOfferMovedNode(interruption(cancel), header, name, out) {
		return fuse.OK
	} else if isAnswered, err := o.tryLookUpByNumber(interruption(cancel), header, name, out); isAnswered {
		return toStatus(err)
	}
	entry := nodeid.Entry{Parent: o.getInode(header.NodeId), Name: name}
	attributes, err := o.lookUpAfterStalledWrite(interruption(cancel), header.Pid, entry)
	pauseProgramLookup(hook.AfterLookupRead, header)
	o.retries.NoteLookup(header.Pid, vfs.Name(entry), err == nil)
	// The kernel completes a rename without a request if both names lead to one file. The refusal of a directory would detach the mounts below it.
	if err == nil && attributes.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		if err := o.server.callers.checkThread(interruption(cancel), header.Pid); err != nil {
			return toStatus(err)
		}
	}
	if isAnswered, err := o.tryKeepRenamedDentry(interruption(cancel), header.Pid, dentry, startTime, attributes.Inode, out); isAnswered {
		return toStatus(err)
	}
	if err == nil || errors.Is(err, syscall.ENOENT) {
		if err := o.checkLookupBesideMoves(interruption(cancel), header, dentry, &attributes); err != nil {
			return toStatus(err)
		}
	}
	if err == nil && o.isMovedSourceOfRename(interruption(cancel), header.Pid, entry, &attributes) {
		err = syscall.ENOENT
	}
	if errors.Is(err, syscall.ENOENT) || (err == nil && attributes.Mode&syscall.S_IFMT != syscall.S_IFDIR) {
		o.server.directories.NoteNoDirectory(dentry, startTime)
	}
	pending := o.retries.FindRemoval(interruption(cancel), header.Pid, vfs.Name(entry))
	if err == nil && attributes.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		o.dropReplacedACL(interruption(cancel), header, &attributes)
		out.NodeId = o.rememberLookup(interruption(cancel), header, entry, &attributes, pending != nil)
		return o.fillEntry(header, name, attributes, err, out)
	}
	o.rememberLookup(interruption(cancel), header, entry, nil, false)
	if err == nil && pending != nil && o.retries.IsVictim(interruption(cancel), pending, header.Pid, vfs.Name(entry), attributes.Inode) {
		out.NodeId, out.Attr = o.server.directories.AddPrivateNode(attributes.Inode), o.convertAttributes(&attributes)
		pending.PrivateNode.Store(out.NodeId)
		return fuse.OK
	} else if err == nil {
		o.keepRenamedNode(interruption(cancel), header.Pid, dentry, attributes.Inode, startTime)
	}
	status := o.fillEntry(header, name, attributes, err, out)
	if status.Ok() && o.tryRestartLateLookup(interruption(cancel), header, out) {
		return fuse.EINTR
	}
	return status
}

func (o *operations) describeNewInode(header *fuse.InHeader, name string, mode, umask uint32) vfs.NewInode {
	return vfs.NewInode{Parent: o.getInode(header.NodeId), Name: name, Caller: getCaller(header), Mode: mode, Umask: umask}
}

func (o *operations) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	if err := o.checkCreationAfterMove(interruption(cancel), &in.InHeader, name); err != nil {
		return toStatus(err)
	}
	attributes, err := o.fs.Make(interruption(cancel), o.describeNewInode(&in.InHeader, name, syscall.S_IFDIR|in.Mode, in.Umask))
	return o.fillEntry(&in.InHeader, name, attributes, err, out)
}

func (o *operations) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	request := o.describeNewInode(&in.InHeader, name, in.Mode, in.Umask)
	request.Device = in.Rdev
	attributes, err := o.fs.Make(interruption(cancel), request)
	return o.fillEntry(&in.InHeader, name, attributes, err, out)
}

func (o *operations) Symlink(cancel <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	request := o.describeNewInode(header, name, syscall.S_IFLNK|0o777, 0)
	request.Target = target
	attributes, err := o.fs.Make(interruption(cancel), request)
	return o.fillEntry(header, name, attributes, err, out)
}

func (o *operations) Readlink(cancel <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	target, err := o.fs.ReadLink(interruption(cancel), o.getInode(header.NodeId))
	o.fs.NoteRead(o.getInode(header.NodeId), o.accessTimePolicy)
	o.parentLinks.noteLink(interruption(cancel), header.Pid, target)
	return []byte(target), toStatus(err)
}

func (o *operations) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	inode, parent := o.getInode(in.Oldnodeid), o.getInode(in.NodeId)
	c := retry.Change{Header: &in.InHeader, Scope: vfs.Scope{Inode: inode, Target: vfs.Name{Parent: parent, Name: name}}, Directory: parent}
	var attributes vfs.Attributes
	err := o.runChange(cancel, c, func(ctx context.Context, _ *retry.Pending) (err error) {
		if err = o.checkLinkSource(ctx, in.Caller, inode); err != nil {
			return err
		} else if attributes, err = o.fs.Link(ctx, inode, parent, name); err == nil {
			o.server.watchCall(ctx, &in.InHeader, inode)
		}
		return err
	})
	status := o.fillEntry(&in.InHeader, name, attributes, err, out)
	o.failedMoves.noteResult(in.Pid, c.Scope, status)
	return status
}

func (o *operations) Unlink(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	o.noteLockedFiles(header.Pid, nodeid.Entry{Parent: header.NodeId, Name: name})
	return o.removeEntry(cancel, header, name, false)
}

func (o *operations) Rmdir(cancel <-chan struct{}, claim *transport.ReplyClaim, header *fuse.InHeader, name string) fuse.Status {
	finish := o.server.UncacheName(interruption(cancel), header.Pid, header.NodeId, name, 0)
	status := o.removeEntry(cancel, header, name, true)
	if !claim.TryAcquire() {
		status = fuse.EIO // The kernel has kept its dentry.
	}
	finish(status)
	return status
}

func (o *operations) removeEntry(cancel <-chan struct{}, header *fuse.InHeader, name string, isDirectory bool) fuse.Status {
	entry := nodeid.Entry{Parent: o.getInode(header.NodeId), Name: name}
	return toStatus(o.runRemoval(cancel, header, removal{
		source: entry, target: entry, targetNode: header.NodeId, hasVictim: true,
		apply: func(ctx context.Context, scope vfs.Scope, options vfs.RemovalOptions) error {
			return o.fs.RemoveWithOptions(ctx, scope.Target.Parent, name, isDirectory, options)
		},
	}))
}

var renameModes = map[uint32]vfs.RenameMode{
	0: vfs.RenameReplace, unix.RENAME_NOREPLACE: vfs.RenameNoReplace, unix.RENAME_EXCHANGE: vfs.RenameExchange,
}

func (o *operations) Rename(cancel <-chan struct{}, claim *transport.ReplyClaim, in *fuse.InHeader, newParentNode uint64, flags uint32, oldName, newName string) fuse.Status {
	mode, isSupported := renameModes[flags]
	if !isSupported {
		return fuse.EINVAL
	}
	hasRenameLock := in.NodeId != newParentNode
	if hasRenameLock {
		o.renamePause.startRename()
		defer o.renamePause.finishRename()
	}
	from, to := nodeid.Entry{Parent: in.NodeId, Name: oldName}, nodeid.Entry{Parent: newParentNode, Name: newName}
	o.noteLockedFiles(in.Pid, from, to)
	finishSource, finishTarget := o.startLocalRename(interruption(cancel), in.Pid, from), o.startLocalRename(interruption(cancel), in.Pid, to)
	var sourceInode, targetInode uint64
	var movedDirectories []uint64
	source, target := nodeid.Entry{Parent: o.getInode(in.NodeId), Name: oldName}, nodeid.Entry{Parent: o.getInode(newParentNode), Name: newName}
	order := &orderedRename{operations: o, header: in, dentries: []nodeid.Entry{from}, mayBeRetry: o.retries.HasPending(in.Pid)}
	if mode == vfs.RenameExchange {
		order.dentries = append(order.dentries, to)
	}
	hasPrivateVictim := o.retries.HasPrivateVictim(in.Pid)
	err := o.runRemoval(cancel, in, removal{
		source: source, target: target, targetNode: newParentNode, hasVictim: mode == vfs.RenameReplace,
		apply: func(ctx context.Context, scope vfs.Scope, options vfs.RemovalOptions) error {
			options.NoteBindings = func(source, target uint64, directories []uint64) {
				sourceInode, targetInode, movedDirectories = source, target, directories
			}
			options.IsBroadcastExclusive, options.CheckMoves = order.checkExclusion, order.checkMoves
			err := order.commit(ctx, func() error {
				return o.fs.RenameWithOptions(ctx, scope.Source.Parent, oldName, scope.Target.Parent, newName, mode, options)
			})
			if errors.Is(err, syscall.ENOENT) && !order.mayBeRetry && !options.IsDryRun && len(o.listDirectoriesAt(from, to)) > 0 {
				return syscall.ESTALE // See protectRenamedDentries.
			}
			return err
		},
	})
	isCommitted := err == nil
	if isCommitted {
		err = o.waitForOtherKernels(interruption(cancel), in, movedDirectories, hasRenameLock)
	} else {
		err = o.protectRenamedDentries(interruption(cancel), in, err, hasPrivateVictim, from, to)
	}
	if !claim.TryAcquire() {
		err = syscall.EIO // The kernel has kept its dentries.
	}
	if err == nil && o.server.directories.NoteRename(from, to, mode == vfs.RenameExchange) {
		o.server.NoteRename(from, to)
	}
	status := toStatus(err)
	o.failedMoves.noteResult(in.Pid, vfs.Scope{Source: vfs.Name(source), Target: vfs.Name(target)}, status)
	finishSource(status, sourceInode)
	finishTarget(status, targetInode)
	if isCommitted && err != nil && len(movedDirectories) > 0 {
		go o.followFailedRename(movedDirectories)
	}
	return status
}

func (o *operations) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	listing := o.fs.OpenListing(o.getInode(in.NodeId))
	out.Fh = o.listings.add(listing)
	o.server.writeback.noteOpenedDirectory(in.Pid, out.Fh)
	return fuse.OK
}

func (o *operations) ReadDir(cancel <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	defer o.fs.NoteRead(o.getInode(in.NodeId), o.getReadPolicy(in))
	return toStatus(o.listings.get(in.Fh).Read(interruption(cancel), in.Offset, func(entry vfs.DirectoryEntry) bool {
		return out.AddDirEntry(fuse.DirEntry{Name: entry.Name, Ino: entry.Inode, Mode: entry.Type, Off: entry.NextOffset})
	}))
}

func (o *operations) ReleaseDir(in *fuse.ReleaseIn) {
	o.server.writeback.noteReleasedDirectory(in.Fh)
	o.listings.remove(in.Fh).Close()
}
