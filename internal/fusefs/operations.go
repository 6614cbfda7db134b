package fusefs

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/atime"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs"
)

const preferredIOBytes = 128 << 10

// operations translates FUSE requests to vfs calls.
type operations struct {
	accessTimePolicy atime.Policy

	fs       *vfs.FileSystem
	server   *Server
	files    handleTable[openFile]
	listings handleTable[vfs.Listing]
	retries  retry.Table
	// dentryMoves, oldNameWalks and removedVictims are keyed by thread.
	oldNameWalks     sparse.Map[uint32, *uint64]
	dentryMoves      sparse.Map[uint32, *dentryMove]
	removedVictims   sparse.Map[uint32, *removedVictim]
	runningChanges   runningChanges
	parentLinks      parentLinks
	cachedACLs       cachedACLs
	failedMoves      failedMoves
	reportedSizes    reportedSizes
	descriptorProbes descriptorProbes
	// ownerBroadcastCount counts the calls of MayHaveOldOwner, and renameBroadcastCount those of FollowRename.
	ownerBroadcastCount, renameBroadcastCount atomic.Uint64
	followers                                 runningFollowers
	renamePause                               renamePause
	moveLog                                   moveLog
	dentryRepairs                             dentryRepairs
	// unreachableNodes has the node ids of the directories whose dentries have recently failed to move.
	unreachableNodes sparse.Map[uint64, *uint64]
	// isDeniedHandles means that this process may not open a file handle.
	isDeniedHandles atomic.Bool
}

// interruption is the context of a request: it ends when the server forwards an interrupt.
type interruption <-chan struct{}

func (i interruption) Deadline() (time.Time, bool) { return time.Time{}, false }
func (i interruption) Done() <-chan struct{}       { return i }
func (i interruption) Value(any) any               { return nil }

func (i interruption) Err() error {
	select {
	case <-i:
		return errInterrupted
	default:
		return nil
	}
}

// errInterrupted tells an interrupt apart from the end of an incarnation, which also cancels.
var errInterrupted = errors.Join(context.Canceled, errors.New("interrupted by a signal"))

func toStatus(err error) fuse.Status {
	switch {
	case err == nil:
		return fuse.OK
	case errors.Is(err, vfs.ErrSuspended):
		return deferredStatus
	case errors.Is(err, errInterrupted):
		return fuse.EINTR
	}
	errno := vfs.GetErrno(err)
	if errno == syscall.EIO && err != error(errno) && !errors.Is(err, kv.ErrFenced) { //nolint:errorlint // A plain EIO has no cause to log.
		slog.Warn("a call failed with EIO", "error", err)
	}
	return fuse.Status(errno)
}

func (o *operations) getInode(nodeID uint64) uint64 { return o.server.directories.GetInode(nodeID) }

func getCaller(header *fuse.InHeader) vfs.Caller {
	return vfs.Caller{UID: header.Uid, GID: header.Gid, PID: header.Pid}
}

func splitTime(nanoseconds int64) (uint64, uint32) {
	t := time.Unix(0, nanoseconds)
	return uint64(t.Unix()), uint32(t.Nanosecond())
}

func (o *operations) convertAttributes(a *vfs.Attributes) fuse.Attr {
	out := fuse.Attr{
		Ino: a.Inode, Size: a.Size, Blocks: a.Blocks * (disk.BlockSize / 512), Mode: a.Mode, Nlink: a.Links,
		Owner: fuse.Owner{Uid: a.UID, Gid: a.GID}, Rdev: a.Device, Blksize: preferredIOBytes,
	}
	out.Atime, out.Atimensec = splitTime(o.fs.GetAccessTime(a))
	out.Mtime, out.Mtimensec = splitTime(a.ModifyTime)
	out.Ctime, out.Ctimensec = splitTime(a.ChangeTime)
	return out
}

// fillEntry completes the reply to a request that returns a name's inode. A file gets the node id
// that is already in out, or else its inode number.
func (o *operations) fillEntry(header *fuse.InHeader, name string, attributes vfs.Attributes, err error, out *fuse.EntryOut) fuse.Status {
	// The kernel holds a directory's lock. A second node id has no pages, and vfs prepares the reply to a LINK.
	if err == nil && out.NodeId&nodeid.MovedBit == 0 && header.Opcode != transport.OpLink && o.fs.GetKernelCopies().NeedsSizeCheck(&attributes) {
		o.setSizeUnderDirectoryLock(&attributes)
	}
	if err != nil {
		return toStatus(err)
	}
	out.NodeId, out.Attr = cmp.Or(out.NodeId, attributes.Inode), o.convertAttributes(&attributes)
	if out.IsDir() {
		out.NodeId = o.server.directories.AddLookup(nodeid.Entry{Parent: header.NodeId, Name: name}, attributes.Inode)
		o.server.directories.NotePermissions(out.NodeId, getPermissions(&attributes))
	}
	out.SetEntryTimeout(o.server.GrantTimeout(header, &attributes, out.NodeId, nodeid.Entry{Parent: o.getInode(header.NodeId), Name: name}))
	return fuse.OK
}
