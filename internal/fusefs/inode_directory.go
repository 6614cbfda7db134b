package fusefs

import (
	"context"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/meta"
)

// The inode directory replaces file handles for a node without CAP_DAC_READ_SEARCH, as in a container. It is a synthetic
// directory in the root, which only this process can look up, and in which every file has its inode number as a name.
// No program holds its lock.

// inodeDirectoryTimeout ends a deadlock on the root's lock, which a lookup needs only if the kernel lacks the directory's dentry.
const inodeDirectoryTimeout = 5 * time.Second

// inodeDirectoryName is too long to exist.
var inodeDirectoryName = strings.Repeat("i", meta.MaxNameLength+1)

func describeInodeDirectory(header *fuse.InHeader) fuse.Attr {
	return fuse.Attr{Ino: nodeid.InodeDirectory, Mode: unix.S_IFDIR | 0o100, Nlink: 1, Owner: header.Owner}
}

// openInInodeDirectory is findInodePath without a descriptor or a capability.
func (s *Server) openInInodeDirectory(ctx context.Context, inode uint64) (filePath string, release func()) {
	ctx, cancel := context.WithTimeout(ctx, inodeDirectoryTimeout)
	defer cancel()
	return s.openOnIsolatedThread(ctx, inode, func() (int, error) {
		return openBelow(s.getRootPath(), path.Join(inodeDirectoryName, strconv.FormatUint(inode, 10)), unix.O_PATH|unix.O_NOFOLLOW)
	})
}

// tryLookUpByNumber answers the lookups of openInInodeDirectory.
func (o *operations) tryLookUpByNumber(ctx context.Context, header *fuse.InHeader, name string, out *fuse.EntryOut) (isAnswered bool, err error) {
	if name == inodeDirectoryName && dcache.IsOwnThread(header.Pid) {
		out.NodeId, out.Attr = nodeid.InodeDirectory, describeInodeDirectory(header)
		return true, nil
	} else if header.NodeId != nodeid.InodeDirectory {
		return false, nil
	} else if o.tryOfferRemovedVictim(header.Pid, out) {
		return true, nil
	}
	if out.NodeId, err = strconv.ParseUint(name, 10, 64); err != nil || !dcache.IsOwnThread(header.Pid) {
		return true, unix.ENOENT
	}
	attributes, err := o.fs.GetAttributesForRefresh(ctx, out.NodeId)
	if out.Attr = o.convertAttributes(&attributes); out.IsDir() {
		return true, unix.EISDIR // The kernel would move its only dentry here.
	} else if o.fs.GetKernelCopies().NeedsSizeCheck(&attributes) {
		o.server.device.InvalidateInode(out.NodeId)
	}
	return true, err
}
