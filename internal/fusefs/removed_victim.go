package fusefs

import (
	"context"
	"errors"
	"path"
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/childcall"
)

// The retry of a removal has a private node id for its victim, so the kernel does not clear the link count of the inode that
// has the directory's inotify watches. It sends IN_DELETE_SELF when it frees a dentry whose inode has no link. So this
// process gives that inode its current link count, and a dentry to free if it has none.

// removedVictim is the reply to one lookup in the inode directory.
type removedVictim struct {
	node       uint64
	attributes fuse.Attr
}

// reportRemovedVictim follows a retry that may have removed the directory inode. It does not wait, because the caller holds kernel locks.
func (o *operations) reportRemovedVictim(inode, privateNode uint64) {
	for _, node := range append(o.server.directories.ListAliases(inode), inode) {
		// The kernel has already evicted an inode without a watch or a reference.
		if node != privateNode && o.server.device.InvalidateInode(node) {
			go o.clearLinkCount(node, inode)
		}
	}
}

// clearLinkCount ignores errors, which only lose the event.
func (o *operations) clearLinkCount(node, inode uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), inodeDirectoryTimeout)
	defer cancel()
	attributes, err := o.fs.GetAttributes(ctx, inode)
	if err != nil || attributes.Links > 0 {
		return
	}
	victim := &removedVictim{node, o.convertAttributes(&attributes)}
	exit, _ := runOnIsolatedThread(ctx, func() error {
		// A handle opens a directory only if it has a dentry, which a lookup would move to the inode directory.
		if descriptor, err := o.server.openByNodeID(0, node); err == nil {
			return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_NLINK, new(unix.Statx_t))
		} else if !errors.Is(err, unix.ESTALE) {
			return err
		}
		root, err := unix.Open(o.server.getRootPath(), unix.O_PATH, 0)
		if err != nil {
			return err
		}
		defer unix.Close(root)
		thread, dentryPath := uint32(unix.Gettid()), path.Join(inodeDirectoryName, "removed-"+strconv.FormatUint(node, 10))
		lookUpDentry := func() error {
			return childcall.Statx(root, dentryPath, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t))
		}
		o.removedVictims.Set(thread, victim)
		err = lookUpDentry()
		o.removedVictims.Remove(thread, victim)
		_ = lookUpDentry() // This lookup fails, which frees the dentry.
		return err
	})
	exit()
}

// tryOfferRemovedVictim answers a LOOKUP in the inode directory if it is the first one of clearLinkCount.
func (o *operations) tryOfferRemovedVictim(thread uint32, out *fuse.EntryOut) bool {
	victim := o.removedVictims.Get(thread)
	if victim == nil || !o.server.directories.TryRepeatLookup(victim.node) {
		return false
	}
	out.NodeId, out.Attr = victim.node, victim.attributes
	return true
}
