package fusefs

import (
	"context"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/permission"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
)

// inodeCapacity is what statfs reports for inodes, which take no space on the disk.
const inodeCapacity = 1 << 40

// minLatencyForStackRead is about twice the time that reading a kernel stack takes.
const minLatencyForStackRead = 200 * time.Microsecond

func (o *operations) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if err := o.retries.WaitForLocks(interruption(cancel), in.Pid); err != nil {
		return toStatus(err)
	}
	if in.NodeId == nodeid.InodeDirectory {
		out.Attr = describeInodeDirectory(&in.InHeader)
		return fuse.OK
	}
	if in.Flags()&fuse.FUSE_GETATTR_FH != 0 { // A stat has no handle, even through a descriptor.
		file := o.files.get(in.Fh())
		attributes, err := o.getAttributesForSeek(interruption(cancel), in.Pid, file)
		if err == nil {
			err = file.CheckSeekToEnd(interruption(cancel))
		}
		out.Attr = o.convertAttributes(&attributes)
		return toStatus(err)
	}
	inode := o.getInode(in.NodeId)
	if stat := ownStats.Get(in.Pid); stat != nil && stat.ignoredReply != nil {
		if stat.ignoredReply.Inode != inode { // The type of another file would make the kernel's inode unusable.
			return fuse.EINTR
		}
		o.server.device.InvalidateInode(in.NodeId)
		out.Attr = o.convertAttributes(stat.ignoredReply)
		return fuse.OK
	} else if stat != nil { // It must need no kernel lock, as followMove would.
		attributes, err := o.fs.GetAttributesForRefresh(interruption(cancel), inode)
		if thread := in.Pid; err == nil && inode == in.NodeId {
			err = o.fs.GetKernelCopies().PrepareRefreshReply(interruption(cancel), &attributes, func() (uint64, bool) {
				current := readKernelCopy(stat.path)
				return current.size, current.device == o.server.device.Number && current.inode == inode
			}, kernelcopy.OwnStat{Returned: stat.returned, IsWaitingForPage: func() bool { return o.server.proc.IsWaitingForPage(thread) }})
		}
		out.Attr = o.describeNode(in.NodeId, &attributes)
		return toStatus(err)
	}
	if err := o.server.WalkBarriers.WaitForRemoval(interruption(cancel), in.Pid, inode); err != nil {
		return toStatus(err)
	}
	// The kernel sends the same request for a stat and for the permission check of a path walk.
	hasWaited, mayBeRename := false, true
	attributes, err := o.fs.GetNeededAttributes(interruption(cancel), inode, func() bool {
		call, isKnown := o.server.proc.ReadCall(interruption(cancel), in.Pid)
		mayBeRename = !isKnown || call.IsRename()
		hasWaited = isKnown && o.prefetchNames(interruption(cancel), call, inode)
		return !isKnown || !call.WalksPath() || (call.IsStat() && !o.isPermissionCheck(in.Pid))
	})
	if hasWaited && attributes.MayHaveOldTimes {
		// This reply can make the kernel ignore a concurrent one, so its mode and owner must not be a round trip old.
		attributes, err = o.fs.GetNeededAttributes(interruption(cancel), inode, func() bool { return false })
	}
	if err == nil && attributes.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		if err = o.applyDirectoryPermissions(interruption(cancel), &in.InHeader, &attributes); err == nil {
			err = o.fs.ConfirmCachedNames(interruption(cancel))
		}
	}
	isSizeLimited, hasUnreadableByte := false, false
	if err == nil {
		hasUnreadableByte, err = o.needsUnreadableByte(interruption(cancel), &in.InHeader, &attributes)
	}
	if err == nil && inode == in.NodeId {
		isSizeLimited, err = o.prepareSizeReply(interruption(cancel), &in.InHeader, &attributes)
	}
	if err != nil {
		return toStatus(o.describeReclaimedFile(interruption(cancel), &in.InHeader, err, out))
	}
	if err := o.updateKernelAttributes(interruption(cancel), in.Pid, &attributes, isSizeLimited || inode != in.NodeId); err != nil {
		return toStatus(err)
	}
	if err := o.waitForStableSize(interruption(cancel), in.Pid, in.NodeId, &attributes); err != nil {
		return toStatus(err)
	}
	out.Attr = o.convertAttributes(&attributes)
	isCurrent, err := o.followMove(interruption(cancel), &in.InHeader, &attributes)
	if isCurrent && out.IsDir() && mayBeRename {
		err = o.followAncestors(interruption(cancel), &in.InHeader)
	} else if hasUnreadableByte && err == nil {
		err = o.addUnreadableByte(interruption(cancel), &in.InHeader, &attributes, out)
	}
	return toStatus(err)
}

// isPermissionCheck reports whether the GETATTR of a stat by thread is known to be for an ancestor. The call has the same arguments at each
// component, but not the same kernel stack. It reports false while the store answers faster than /proc.
func (o *operations) isPermissionCheck(thread uint32) bool {
	return (o.fs.GetReadLatency() > minLatencyForStackRead || hook.IsSet(hook.AlwaysReadStatStack)) && o.server.proc.IsCheckingPermission(thread)
}

func (o *operations) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	hasDroppedSetgid, err := o.server.hasDroppedSetgid(interruption(cancel), in)
	if err != nil {
		return toStatus(err)
	}
	change := vfs.AttributeChange{
		Caller:           getCaller(&in.InHeader),
		OwnerCheck:       o.server.selectAttributeOwnerCheck(in, hasDroppedSetgid),
		Mode:             selectIf(in.Valid&fuse.FATTR_MODE, in.Mode),
		UID:              selectIf(in.Valid&fuse.FATTR_UID, in.Uid),
		GID:              selectIf(in.Valid&fuse.FATTR_GID, in.Gid),
		Size:             selectIf(in.Valid&fuse.FATTR_SIZE, in.Size),
		AccessTime:       selectIf(in.Valid&fuse.FATTR_ATIME, joinTime(in.Atime, in.Atimensec, in.Valid&fuse.FATTR_ATIME_NOW != 0)),
		ModifyTime:       selectIf(in.Valid&fuse.FATTR_MTIME, joinTime(in.Mtime, in.Mtimensec, in.Valid&fuse.FATTR_MTIME_NOW != 0)),
		ClearsPrivileges: in.Valid&fuse.FATTR_KILL_SUIDGID != 0,
	}
	if change.Size != nil && in.Valid&fuse.FATTR_FH == 0 {
		if err := o.fs.CheckNotExecuting(interruption(cancel), o.getInode(in.NodeId)); err != nil {
			return toStatus(err)
		} else if *change.Size == 0 {
			call, isKnown := o.server.proc.ReadCall(interruption(cancel), in.Pid)
			change.IsByPath = isKnown && call.SetsAttributesByPath()
		}
	}
	if change.Size != nil {
		defer o.server.blockStats(interruption(cancel), &in.InHeader, in.NodeId)()
		control := o.newCallControl(interruption(cancel), &in.InHeader)
		change.Control, change.IsRestarted = control, control.takeRestart(interruption(cancel))
	}
	if in.Valid&fuse.FATTR_FH != 0 {
		file := o.files.get(in.Fh)
		if change.Handle = file.Handle; change.Size != nil {
			if err := o.checkTruncation(interruption(cancel), in.Pid); err != nil {
				return toStatus(err)
			}
		}
	}
	admission, err := o.admitChange(interruption(cancel), &in.InHeader)
	defer admission.End()
	if err != nil {
		return toStatus(err)
	}
	return o.changeInode(cancel, &in.InHeader, procinfo.Call.SetsAttributesByPath, func(ctx context.Context, inode uint64) error {
		attributes, err := o.fs.SetAttributes(ctx, inode, change)
		if err == nil && attributes.Mode&syscall.S_IFMT == syscall.S_IFREG {
			o.server.watchCall(ctx, &in.InHeader, inode)
		}
		out.Attr = o.describeNode(in.NodeId, &attributes)
		return err
	})
}

func selectIf[Value uint32 | uint64 | int64](flag uint32, value Value) *Value {
	if flag == 0 {
		return nil
	}
	return &value
}

// joinTime clamps to the years 1678 to 2262, as local file systems clamp to their own range.
func joinTime(seconds uint64, nanoseconds uint32, isNow bool) int64 {
	if isNow {
		return vfs.TimeNow
	}
	const limit = math.MaxInt64/int64(time.Second) - 1
	return min(max(int64(seconds), -limit), limit)*int64(time.Second) + int64(nanoseconds)
}

func (o *operations) StatFs(cancel <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	usage, err := o.fs.GetUsage(interruption(cancel))
	if err != nil {
		return toStatus(err)
	}
	counters, err := o.fs.ReadCounters(interruption(cancel))
	freeBlocks := usage.TotalBlocks - min(usage.UsedBlocks+uint64(max(counters.UnwrittenBlocks, 0)), usage.TotalBlocks)
	*out = fuse.StatfsOut{
		Blocks: usage.TotalBlocks, Bfree: freeBlocks, Bavail: freeBlocks - min(freeBlocks, quota.GetReservedBlocks(usage.TotalBlocks)),
		Files: inodeCapacity, Ffree: inodeCapacity - uint64(max(counters.Inodes, 0)),
		Bsize: disk.BlockSize, Frsize: disk.BlockSize, NameLen: meta.MaxNameLength,
	}
	return toStatus(err)
}

func (o *operations) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	if strings.HasPrefix(name, aclXattrPrefix) {
		o.server.state.NoteACLRead()
	}
	if err := o.server.xattrBarriers.WaitForRemoval(interruption(cancel), header.Pid, o.getInode(header.NodeId)); err != nil {
		return 0, toStatus(err)
	}
	xattrs, err := o.fs.ListXattrs(interruption(cancel), o.getInode(header.NodeId))
	if err != nil {
		return 0, toStatus(err)
	}
	o.cachedACLs.noteRead(o.getInode(header.NodeId), name, xattrs)
	index := slices.IndexFunc(xattrs, func(xattr meta.Xattr) bool { return xattr.Name == name })
	if index < 0 {
		return 0, fuse.ENODATA
	}
	return copyXattrReply(destination, xattrs[index].Value)
}

func (o *operations) ListXAttr(cancel <-chan struct{}, header *fuse.InHeader, destination []byte) (uint32, fuse.Status) {
	xattrs, err := o.fs.ListXattrs(interruption(cancel), o.getInode(header.NodeId))
	if err != nil {
		return 0, toStatus(err)
	}
	var names strings.Builder
	caller := permission.NewCaller(o.server.proc, header.Caller)
	for _, xattr := range xattrs {
		if caller.MayListXattr(xattr.Name) || (header.Uid == 0 && o.isKernelsOwnListing(interruption(cancel), header.Pid)) {
			names.WriteString(xattr.Name + "\x00")
		}
	}
	return copyXattrReply(destination, names.String())
}

// isKernelsOwnListing reports whether the kernel lists attributes within another call of thread. A copy-up of overlayfs does that with the
// credentials of its mounter.
func (o *operations) isKernelsOwnListing(ctx context.Context, thread uint32) bool {
	call, isKnown := o.server.proc.ReadCall(ctx, thread)
	return isKnown && !call.Is32Bit && !slices.Contains([]uint64{unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR, unix.SYS_FLISTXATTR, unix.SYS_LISTXATTRAT}, call.Number)
}

func copyXattrReply(destination []byte, value string) (uint32, fuse.Status) {
	if copy(destination, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), fuse.OK
}

func (o *operations) SetXAttr(cancel <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	effect := keepsSetgid
	if in.SetXAttrFlags&fuse.SETXATTR_ACL_KILL_SGID != 0 {
		effect = dropsSetgid
	}
	return o.changeInode(cancel, &in.InHeader, procinfo.Call.ChangesXattrByPath, func(ctx context.Context, inode uint64) error {
		return o.fs.SetXattr(ctx, inode, vfs.XattrChange{
			Xattr: meta.Xattr{Name: name, Value: string(value)}, Flags: in.Flags,
			ClearsSetgid: effect == dropsSetgid, OwnerCheck: o.server.selectXattrOwnerCheck(&in.InHeader, name, effect),
		})
	})
}

func (o *operations) RemoveXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return o.changeInode(cancel, header, procinfo.Call.ChangesXattrByPath, func(ctx context.Context, inode uint64) error {
		return o.fs.RemoveXattr(ctx, inode, name, o.server.selectXattrOwnerCheck(header, name, ignoresSetgid))
	})
}
