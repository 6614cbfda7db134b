// Package snapshotfs serves a snapshot through FUSE. A snapshot never changes, so the kernel caches
// everything, and the server needs no membership and no locks.
package snapshotfs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fusefs/permission"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/snapshot"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	cacheTimeout     = time.Hour
	killPollInterval = 500 * time.Millisecond
)

// volume is what all nodes of a mount share.
type volume struct {
	// lifetime replaces the context of a request, which any signal to the caller cancels.
	lifetime context.Context
	reader   *snapshot.Reader
	device   chunkio.Disk
	// markRequests has the meta.ClassMarkRequest keys by inode. The other completeness.MarkKeyClasses limit no read.
	markRequests map[uint64][]string
}

// node is an immutable inode.
type node struct {
	fs.Inode
	*volume
	// record has the times of a directory's entries and of a file's appends.
	record *meta.Inode
	// appends follow record.Size, up to size.
	appends []extent
	size    uint64
}

// NewServer returns the server for the FUSE connection of descriptor. Requests fail once ctx has ended.
func NewServer(ctx context.Context, reader *snapshot.Reader, device chunkio.Disk, descriptor int) (*fuse.Server, error) {
	v := &volume{lifetime: ctx, reader: reader, device: device, markRequests: map[uint64][]string{}}
	for pair, err := range reader.Scan(ctx, meta.ClassMarkRequest.GetSpan()) {
		if errors.Is(err, meta.ErrCorrupt) { // The intact files of a damaged snapshot must stay readable.
			slog.Warn("cannot read the pending marks of the snapshot", "error", err)
			break
		} else if err != nil {
			return nil, err
		}
		number := meta.GetKeyNumber(pair.Key, 0)
		v.markRequests[number] = append(v.markRequests[number], pair.Key)
	}
	root, err := v.loadNode(ctx, meta.RootInode)
	if err != nil {
		return nil, err
	}
	options := &fs.Options{
		MountOptions: fuse.MountOptions{MaxWrite: transport.MaxTransferBytes, EnableAcl: true, DisableSplice: true},
		EntryTimeout: new(cacheTimeout), AttrTimeout: new(cacheTimeout), NegativeTimeout: new(cacheTimeout),
		NullPermissions: true, RootStableAttr: &fs.StableAttr{Ino: meta.RootInode},
	}
	return fuse.NewServer(fillChecker{fs.NewNodeFS(root, options)}, fmt.Sprint("/dev/fd/", descriptor), &options.MountOptions)
}

// watchCaller returns a context for a request that ends with the mount, or soon after its caller is killed.
func (v *volume) watchCaller(request context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(v.lifetime)
	caller, _ := fuse.FromContext(request)
	thread := caller.Pid
	timer := time.AfterFunc(killPollInterval, func() {
		for ctx.Err() == nil && !procinfo.Host.IsKilled(thread) {
			_ = wait.Sleep(ctx, killPollInterval)
		}
		cancel()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

func (v *volume) loadNode(ctx context.Context, number uint64) (*node, error) {
	pair, err := snapshot.ReadKey(ctx, v.reader, meta.ClassInode.Key(number))
	if err != nil {
		return nil, err
	}
	record, err := meta.DecodeInode(pair)
	if record == nil {
		return nil, errors.Join(fmt.Errorf("the snapshot has no valid record of inode %d", number), err)
	}
	completeness.ApplyStoredMarks(record, &meta.Volume{}, v.markRequests[number], func(id uint64) bool { return !slices.Contains(v.reader.Record.LiveIncarnations, id) })
	n := &node{volume: v, record: record, size: record.Size}
	if record.IsDirectory() {
		// One damaged segment has the times of many directories, whose files may be intact.
		if err = n.loadDirectoryTimes(ctx); errors.Is(err, meta.ErrCorrupt) {
			slog.Warn("a directory of the snapshot has lost its times, and shows older ones", "inode", number, "error", err)
			return n, nil
		}
	} else if record.SharedAppend {
		err = n.loadAppends(ctx)
	}
	return n, err
}

func (n *node) loadDirectoryTimes(ctx context.Context) error {
	pair, err := snapshot.ReadKey(ctx, n.reader, meta.ClassDirectoryTime.Key(n.record.Number))
	if err != nil {
		return err
	}
	lateChange, err := snapshot.ReadKey(ctx, n.reader, meta.ClassLateChange.Key(n.record.Number))
	if err != nil {
		return err
	}
	times, err := meta.DecodeDirectoryTime(pair, lateChange)
	if err == nil {
		n.record.ModifyTime, n.record.ChangeTime = times.ModifyTime, max(n.record.ChangeTime, times.ChangeTime)
	}
	return err
}

func (n *node) reportError(err error) syscall.Errno {
	if errors.Is(err, snapshot.ErrNotFound) {
		return syscall.ESTALE
	} else if errors.Is(err, context.Canceled) && n.lifetime.Err() == nil {
		return syscall.EINTR // The caller was killed.
	}
	slog.Warn("cannot read from the snapshot", "path", "/"+n.Path(nil), "error", err)
	return syscall.EIO
}

func (n *node) getAttributes() fuse.Attr {
	record, blockCount := n.record, n.record.CountChargedBlocks()
	for _, appended := range n.appends {
		blockCount += appended.chunk.CountBlocks()
	}
	attributes := fuse.Attr{
		Ino: record.Number, Size: n.size, Blocks: blockCount * disk.BlockSize / 512, Blksize: meta.ChunkSize,
		Mode: record.Mode, Nlink: record.Links, Owner: fuse.Owner{Uid: record.UID, Gid: record.GID}, Rdev: record.Device,
	}
	if _, isLimited := completeness.GetReadLimit(record, false); isLimited { // A reader that stops at the size must reach an unreadable byte.
		attributes.Size, attributes.Blocks = n.size+1, max(attributes.Blocks, 1)
	}
	attributes.SetTimes(new(time.Unix(0, record.AccessTime)), new(time.Unix(0, record.ModifyTime)), new(time.Unix(0, record.ChangeTime)))
	return attributes
}

func (n *node) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Attr = n.getAttributes()
	return 0
}

func (n *node) Lookup(request context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	ctx, cancel := n.watchCaller(request)
	defer cancel()
	pair, err := snapshot.ReadKey(ctx, n.reader, meta.EntryKey(n.record.Number, name))
	if err != nil {
		return nil, n.reportError(err)
	} else if !pair.Exists() {
		return nil, syscall.ENOENT
	}
	entry, err := meta.DecodeEntry(pair)
	if err != nil {
		return nil, n.reportError(err)
	}
	child, err := n.loadNode(ctx, entry.Number)
	if err != nil {
		return nil, n.reportError(err)
	}
	out.Attr = child.getAttributes()
	return n.NewInode(ctx, child, fs.StableAttr{Mode: entry.Type, Ino: entry.Number}), 0
}

func (n *node) Readlink(context.Context) ([]byte, syscall.Errno) { return []byte(n.record.Target), 0 }

func (n *node) Getxattr(_ context.Context, name string, destination []byte) (uint32, syscall.Errno) {
	value, exists := n.record.GetXattr(name)
	if !exists {
		return 0, syscall.ENODATA
	}
	return copyXattr(destination, value)
}

func (n *node) Listxattr(ctx context.Context, destination []byte) (uint32, syscall.Errno) {
	request, _ := fuse.FromContext(ctx)
	caller := permission.NewCaller(procinfo.Host, *request)
	var names strings.Builder
	for _, xattr := range n.record.Xattrs {
		if caller.MayListXattr(xattr.Name) {
			names.WriteString(xattr.Name + "\x00")
		}
	}
	return copyXattr(destination, names.String())
}

func copyXattr(destination []byte, value string) (uint32, syscall.Errno) {
	if copy(destination, value) < len(value) {
		return uint32(len(value)), syscall.ERANGE
	}
	return uint32(len(value)), 0
}

func (n *node) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	record := n.reader.Record
	*out = fuse.StatfsOut{
		Blocks: record.ReferencedBytes / disk.BlockSize, Files: record.InodeCount,
		Bsize: disk.BlockSize, Frsize: disk.BlockSize, NameLen: meta.MaxNameLength,
	}
	return 0
}
