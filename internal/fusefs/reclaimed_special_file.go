package fusefs

import (
	"context"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
)

// describeReclaimedFile turns the failure of a GETATTR into a reply from the kernel's own copy, if the inode is a reclaimed
// FIFO, socket, device or symbolic link. The kernel opens those without a request, so no pin keeps them after their unlink.
func (o *operations) describeReclaimedFile(ctx context.Context, header *fuse.InHeader, failure error, out *fuse.AttrOut) error {
	if !errors.Is(failure, unix.ESTALE) || dcache.IsOwnThread(header.Pid) || o.server.directories.HasNode(header.NodeId) {
		return failure
	}
	path, release := o.server.findInodePath(ctx, header.Pid, o.getInode(header.NodeId))
	defer release()
	var a unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &a)
	if err != nil || a.Mode&unix.S_IFMT == unix.S_IFREG || a.Ino != o.getInode(header.NodeId) || unix.Mkdev(a.Dev_major, a.Dev_minor) != o.server.device.Number {
		return failure
	}
	out.Attr = fuse.Attr{
		Ino: a.Ino, Size: a.Size, Mode: uint32(a.Mode), Owner: fuse.Owner{Uid: a.Uid, Gid: a.Gid}, Blksize: a.Blksize,
		Rdev:  uint32(unix.Mkdev(a.Rdev_major, a.Rdev_minor)),
		Atime: uint64(a.Atime.Sec), Atimensec: a.Atime.Nsec, Mtime: uint64(a.Mtime.Sec), Mtimensec: a.Mtime.Nsec, Ctime: uint64(a.Ctime.Sec), Ctimensec: a.Ctime.Nsec,
	}
	return nil
}
