package fusefs

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/vfs"
)

// The kernel checks a path walk against its own copy of a directory's mode and owner. It ignores the reply to that
// GETATTR if it has applied another since the request, although that one may be older.

// pathRefreshTimeout ends a deadlock of a node without CAP_DAC_READ_SEARCH.
// It opens the directory by path, for which it can need a lock of the caller.
const pathRefreshTimeout = 5 * time.Second

func getPermissions(directory *vfs.Attributes) nodeid.Permissions {
	return nodeid.Permissions{Mode: directory.Mode, UID: directory.UID, GID: directory.GID}
}

// describeNode returns the attributes of node for a reply that the kernel can apply. The history of a directory must have each such
// reply, or it misses a later change back to the permissions that it has last seen.
func (o *operations) describeNode(node uint64, attributes *vfs.Attributes) fuse.Attr {
	if attributes.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		o.server.directories.NotePermissions(node, getPermissions(attributes))
	}
	return o.convertAttributes(attributes)
}

// applyDirectoryPermissions precedes the reply to a GETATTR of a directory. After a change of its permissions, it returns
// only once the kernel has those of attributes, or newer ones.
func (o *operations) applyDirectoryPermissions(ctx context.Context, header *fuse.InHeader, attributes *vfs.Attributes) error {
	if attributes.Links == 0 {
		return nil
	}
	changeCount := o.server.directories.NotePermissions(header.NodeId, getPermissions(attributes))
	if changeCount == 0 || dcache.IsOwnThread(header.Pid) {
		return nil
	}
	defer o.server.device.SuspendMemoryLimit()()
	for {
		attempt, cancel := context.WithTimeout(ctx, pathRefreshTimeout)
		isApplied := o.server.refreshDirectoryNode(attempt, header.NodeId, attributes.Inode)
		hasTimedOut := attempt.Err() != nil
		if cancel(); isApplied {
			o.server.directories.NoteAppliedPermissions(header.NodeId, changeCount)
			return nil
		}
		current, err := o.fs.GetAttributes(ctx, attributes.Inode)
		switch {
		case err != nil || current.Links == 0:
			return err
		case ctx.Err() != nil:
			return ctx.Err()
		case hasTimedOut && o.isDeniedHandles.Load():
			return syscall.ESTALE
		}
	}
}
