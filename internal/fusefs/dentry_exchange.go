package fusefs

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/fusefs/childcall"
	"github.com/leasefs/leasefs/internal/fusefs/isolation"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

// A lookup moves one dentry to a free name, but after another node's RENAME_EXCHANGE neither name is free. Only vfs_rename swaps two
// dentries in one step. So a thread of this process repeats the exchange on its own mount. Its lookups confirm the old names, and
// its RENAME succeeds without a commit.
//
// The thread waits for the kernel's locks uninterruptibly, so it can outlast its caller. It is therefore registered until it has
// updated nodeid.Directories, and each directory is in at most one.

// exchangedDentry is one side of a dentryExchange.
type exchangedDentry struct {
	node, inode uint64
	// entry is the present entry of the dentry, and parentNames is the path of its parent.
	entry       nodeid.Entry
	parentNames []string
	// isConfirmed means that a lookup under the rename's locks has found the directory stored under the other side's entry.
	isConfirmed atomic.Bool
}

// dentryExchange is the state of the thread that swaps two dentries.
type dentryExchange struct {
	sides [2]exchangedDentry
	// usesOldNames means that the parents are opened with openByOldNames, because one of them is below a dentry that cannot move yet.
	usesOldNames bool
	startTime    time.Duration
	// renamingThread is 0 until the thread has opened both parents.
	renamingThread atomic.Uint32
	// hasFoundAlias means that the path of a parent leads to another of its node ids.
	hasFoundAlias atomic.Bool
	// finishLogged has the results of moveLog.startMove, once the RENAME has succeeded.
	finishLogged atomic.Pointer[[2]func()]
	// err is set before finished is closed.
	err      error
	finished chan struct{}
}

func (e *dentryExchange) hasDirectory(inode uint64) bool {
	return e.sides[0].inode == inode || e.sides[1].inode == inode
}

// findExchange returns the exchange whose renameat2 is the present call of thread, or nil.
func (o *operations) findExchange(thread uint32) *dentryExchange {
	for _, running := range o.followers.listExchanges() {
		if thread != 0 && running.renamingThread.Load() == thread {
			return running
		}
	}
	return nil
}

// waitForExchange must precede the decision that directory needs no move. A running exchange may have checked its name before a later rename.
func (o *operations) waitForExchange(ctx context.Context, directory uint64) error {
	for _, running := range o.followers.listExchanges() {
		if running.hasDirectory(directory) {
			return waitForChannel(ctx, running.finished)
		}
	}
	return nil
}

// mayBlockExchange reports whether an exchange is stalled, and thread may hold a lock that it needs. After ESTALE the kernel releases
// that lock, and repeats the call once.
func (o *operations) mayBlockExchange(ctx context.Context, thread uint32) bool {
	running := o.followers.listExchanges() // The first is the oldest.
	if len(running) == 0 || wait.GetMonotonicTime()-running[0].startTime < moveLookupTimeout || o.server.retryingThreads.Get(thread) != nil {
		return false
	}
	call, isKnown := o.server.proc.ReadCall(ctx, thread)
	return !isKnown || call.ChangesInode()
}

// exchangeDentries fails with an error for which isBusyLookup is true if a later attempt can succeed.
func (o *operations) exchangeDentries(ctx context.Context, swap *dentryExchange) error {
	swap.startTime, swap.finished = wait.GetMonotonicTime(), make(chan struct{})
	if !o.followers.tryAddExchange(swap) {
		return unix.ESTALE
	}
	go func() {
		defer close(swap.finished)
		defer o.followers.removeExchange(swap)
		eventloop.ReserveProcessors()
		defer eventloop.ReleaseProcessors()
		swap.err = o.runWithUncoveredRoot(func(root string) (err error) {
			if root != o.server.mountPoint { // The private clone of a read-only mount can be writable, unless the superblock is read-only.
				_ = unix.MountSetattr(unix.AT_FDCWD, root, 0, &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY})
			}
			runOnTemporaryThread(func() { err = o.runExchange(swap, root) })
			return err
		})
	}()
	if err := waitForChannel(ctx, swap.finished); err != nil {
		return err
	}
	return swap.err
}

func (o *operations) openExchangedParent(swap *dentryExchange, side *exchangedDentry, root string) (int, error) {
	if swap.usesOldNames {
		return o.openByOldNames(root, side.entry.Parent)
	}
	return mountPath{root, side.parentNames}.openDirectory(func() {})
}

// runExchange needs a thread that exits afterwards, because it can leave the mount namespace.
func (o *operations) runExchange(swap *dentryExchange, root string) error {
	if err := isolation.DetachDescriptors(); err != nil { // See runOnIsolatedThread.
		return err
	}
	thread, move := uint32(unix.Gettid()), new(dentryMove)
	o.dentryMoves.Set(thread, move) // The lookups of the parents then invalidate no moved directory.
	defer o.dentryMoves.Remove(thread, move)
	var parents [2]int
	for index := range parents {
		parent, err := o.openExchangedParent(swap, &swap.sides[index], root)
		if err != nil {
			return err
		}
		defer unix.Close(parent)
		var status unix.Statx_t
		if err := unix.Statx(parent, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
			return err
		} else if unix.Mkdev(status.Dev_major, status.Dev_minor) != o.server.device.Number {
			return errUnreachable // Another file system would apply the rename.
		}
		parents[index] = parent
	}
	swap.renamingThread.Store(thread)
	defer swap.renamingThread.Store(0)
	first, second := &swap.sides[0], &swap.sides[1]
	exchangeNames := func() error { // A repetition after a success has no effect, because tryAnswerExchange fails its lookups.
		return childcall.Renameat2(parents[0], first.entry.Name, parents[1], second.entry.Name, unix.RENAME_EXCHANGE)
	}
	err := exchangeNames()
	if errors.Is(err, unix.EBUSY) && hideMounts(o.server.device.Number) == nil {
		err = exchangeNames()
	}
	if finishes := swap.finishLogged.Load(); finishes != nil { // No error follows the successful reply to the RENAME.
		o.server.directories.NoteMove(first.node, second.entry)
		o.server.directories.NoteMove(second.node, first.entry)
		finishes[0]()
		finishes[1]()
		return nil
	} else if swap.hasFoundAlias.Load() {
		return errUnreachable
	}
	return err
}

// hideMounts gives the calling thread a private mount namespace without the mounts of a device and those below them. vfs_rename
// refuses a directory that is a mount point in its caller's namespace.
func hideMounts(deviceNumber uint64) error {
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (isSkipped, isLast bool) {
		// The parent of the root directory's mount would stay shared, and propagate the unmount.
		return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) != deviceNumber || mount.Mountpoint == "/", false
	})
	if err != nil {
		return err
	} else if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return os.NewSyscallError("unshare", err)
	} else if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return os.NewSyscallError("mount", err)
	}
	for _, mount := range mounts {
		_ = unix.Unmount(mount.Mountpoint, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) // An earlier unmount can have included it.
	}
	return nil
}

// tryAnswerExchange answers the LOOKUP and RENAME requests of runExchange's renameat2, and those of openByOldNames.
func (o *operations) tryAnswerExchange(ctx context.Context, e *exchange) (_ fuse.Status, isAnswered bool) {
	header := e.request.GetHeader()
	swap := o.findExchange(header.Pid)
	switch {
	case header.Opcode == transport.OpLookup && o.oldNameWalks.Get(header.Pid) != nil:
		getArguments[fuse.InHeader](e)
		return o.confirmDentry(ctx, nodeid.Entry{Parent: header.NodeId, Name: e.takeName()}, makeResult[fuse.EntryOut](e)), true
	case swap == nil:
	case header.Opcode == transport.OpLookup:
		getArguments[fuse.InHeader](e)
		if swap.finishLogged.Load() == nil && o.tryConfirmOldName(ctx, swap, nodeid.Entry{Parent: header.NodeId, Name: e.takeName()}, makeResult[fuse.EntryOut](e)) {
			return fuse.OK, true
		}
		return fuse.EINTR, true // Another reply would invalidate the dentry.
	case header.Opcode == transport.OpRename2:
		first, second := &swap.sides[0], &swap.sides[1]
		if !first.isConfirmed.Load() || !second.isConfirmed.Load() {
			return fuse.Status(unix.ESTALE), true // After EINTR or ENOENT, fuse_rename_common invalidates both dentries.
		}
		swap.finishLogged.Store(&[2]func(){o.moveLog.startMove(first.entry.Parent, first.inode), o.moveLog.startMove(second.entry.Parent, second.inode)})
		return fuse.OK, true
	}
	return fuse.OK, false
}

// tryConfirmOldName fills out with the node id that the kernel has under entry, if the exchange would give it its stored name.
func (o *operations) tryConfirmOldName(ctx context.Context, swap *dentryExchange, entry nodeid.Entry, out *fuse.EntryOut) bool {
	side, other := &swap.sides[0], &swap.sides[1]
	if entry != side.entry {
		side, other = other, side
	}
	if entry != side.entry {
		swap.hasFoundAlias.Store(len(o.server.directories.ListAliases(o.getInode(entry.Parent))) > 0)
		return false
	}
	attributes, err := o.fs.GetNeededAttributes(ctx, side.inode, func() bool { return false })
	if node, _ := o.server.directories.FindNode(entry); err != nil || node != side.node ||
		!o.isStoredAt(&attributes, other.entry) || !o.server.directories.TryRepeatLookup(node) {
		return false
	}
	side.isConfirmed.Store(true)
	out.NodeId, out.Attr = side.node, o.describeNode(side.node, &attributes)
	return true
}
