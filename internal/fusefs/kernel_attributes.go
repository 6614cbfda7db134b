package fusefs

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/vfs"
)

// The kernel keeps its own copy of each file's attributes, and no notification sets them. This process
// therefore updates them as any program would: with a stat of a descriptor in /proc.
// journal/kernel-attributes.md has the alternatives.

// kernelCopy is the attributes on which the kernel acts without asking.
type kernelCopy struct {
	device, inode, size uint64
	mode, uid, gid      uint32
}

func (s *Server) describeKernelCopy(file *vfs.Attributes) kernelCopy {
	return kernelCopy{s.device.Number, file.Inode, file.Size, file.Mode, file.UID, file.GID}
}

// getAttributesForSeek answers the GETATTR of a thread's lseek(SEEK_END), and returns only once the
// kernel's size is from after the request.
//
// The kernel seeks to its own size. It ignores this reply if it has applied another since the request,
// although that one may be older. The invalidation makes it ignore all of them instead.
func (o *operations) getAttributesForSeek(ctx context.Context, thread uint32, file *openFile) (vfs.Attributes, error) {
	file.StartInvalidatingCall(thread)
	inode, _ := file.Identify()
	call, isKnown := procinfo.Host.ReadCall(ctx, thread)
	var path string
	if !isKnown || call.Number == unix.SYS_LSEEK {
		file.NoteInodeLockHolder()
		var release func()
		if isKnown {
			path, release = o.server.reopenPath(procinfo.Host.GetDescriptorPath(thread, call.GetDescriptor()), inode)
		}
		if path == "" {
			path, release = o.server.findInodePath(ctx, thread, inode)
		}
		defer release()
	}
	isSeek := path != ""
	if isSeek {
		o.server.device.InvalidateInode(inode)
	}
	attributes, err := o.fs.GetAttributes(ctx, inode)
	if err == nil && (o.fs.NeedsSizeCheck(&attributes) || (isSeek && readKernelCopy(path).size < attributes.Size)) {
		_, err = o.fs.SetKernelSize(ctx, &attributes, isSeek)
	}
	if err == nil && isSeek {
		err = updateKernelCopy(ctx, path, o.server.describeKernelCopy(&attributes))
	}
	return attributes, err
}

// updateKernelCopy returns once the kernel's copy equals expected, or the reply to a later stat of path.
// It repeats the stat if the kernel has ignored the reply, unless it has applied another one meanwhile.
func updateKernelCopy(ctx context.Context, path string, expected kernelCopy) (err error) {
	initial := readKernelCopy(path)
	for current := initial; current == initial && current.inode == expected.inode && current != expected; current = readKernelCopy(path) {
		if expected, err = refreshKernelCopy(ctx, path); err != nil {
			return fmt.Errorf("update the kernel's attributes of inode %d: %w", initial.inode, err)
		}
	}
	return nil
}

// updateKernelAttributes runs before the reply to a thread's GETATTR, which found file.
//
// The kernel checks permissions on its own copy, and ignores the replies that overlap the end of a write.
// A series of writes could thus hide another node's chmod from an open for as long as it lasts. And if a truncation
// starts before the thread has run, its stat can return the size of that copy.
func (o *operations) updateKernelAttributes(ctx context.Context, caller uint32, file *vfs.Attributes, isSizeLimited bool) {
	if file.Mode&unix.S_IFMT != unix.S_IFREG {
		return
	}
	classify := func() vfs.AttributeUse {
		if dcache.IsOwnThread(caller) {
			return vfs.UseInUpdate
		} else if call, isKnown := procinfo.Host.ReadCall(ctx, caller); isSizeLimited || (isKnown && call.WalksPathWithoutTimes()) {
			return vfs.UseWithoutSize
		} else if isKnown && call.IsStat() {
			return vfs.UseInStat
		}
		return vfs.UseUnknown
	}
	o.fs.UpdateKernelCopy(ctx, file, classify, func(writer uint32, needsSize func(uint64) bool) bool {
		// The writer can exit or close its descriptor meanwhile.
		return o.applyAttributes(ctx, writer, file, needsSize) || o.applyAttributes(ctx, 0, file, needsSize)
	})
}

// applyAttributes reports whether the kernel's mode and owner, and its size if needsSize, are those of file, or newer.
func (o *operations) applyAttributes(ctx context.Context, thread uint32, file *vfs.Attributes, needsSize func(uint64) bool) bool {
	path, release := o.server.findInodePath(ctx, thread, file.Inode)
	defer release()
	for expected, err := o.server.describeKernelCopy(file), error(nil); err == nil; expected, err = refreshKernelCopy(ctx, path) {
		current := readKernelCopy(path)
		if expected.size = current.size; current.inode != file.Inode || (current == expected && (!needsSize(0) || o.isRecentSize(ctx, file, current.size, needsSize))) {
			return current.inode == file.Inode
		}
	}
	return false
}

// isRecentSize reports whether size is between that of file and the present one. Otherwise it waits for a running truncation,
// during which the kernel would ignore a refresh. After an error, or unless needsSize, it reports true.
func (o *operations) isRecentSize(ctx context.Context, file *vfs.Attributes, size uint64, needsSize func(uint64) bool) bool {
	if size == file.Size {
		return true
	}
	present, err := o.fs.GetAttributes(ctx, file.Inode)
	return err != nil || (min(file.Size, present.Size) <= size && size <= max(file.Size, present.Size)) ||
		!needsSize(present.Size) || o.waitForStableSize(ctx, 0, file.Inode) != nil
}

func statPath(path string, flags int) (kernelCopy, error) {
	var a unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, flags, unix.STATX_BASIC_STATS, &a)
	return kernelCopy{unix.Mkdev(a.Dev_major, a.Dev_minor), a.Ino, a.Size, uint32(a.Mode), a.Uid, a.Gid}, err
}

// readKernelCopy sends no request. It returns zeros if path is not accessible.
func readKernelCopy(path string) kernelCopy {
	current, _ := statPath(path, unix.AT_STATX_DONT_SYNC)
	return current
}

// ownStat is a running call of runOwnStat.
type ownStat struct {
	path     string
	returned chan struct{}
	// ignoredReply, if set, is the reply, which the kernel must not apply.
	ignoredReply *vfs.Attributes
	// isWritebackProbe means that the GETATTR is the permission check of probeWriteback.
	isWritebackProbe bool
}

// ownStats is keyed by thread.
var ownStats sparse.Map[uint32, *ownStat]

// refreshKernelCopy has the kernel send a GETATTR for path, and returns the reply.
func refreshKernelCopy(ctx context.Context, path string) (kernelCopy, error) {
	return runOwnStat(ctx, path, nil)
}

func runOwnStat(ctx context.Context, path string, ignoredReply *vfs.Attributes) (kernelCopy, error) {
	var reply kernelCopy
	err := runOnPath(ctx, path, func(path string) (err error) {
		thread, stat := uint32(unix.Gettid()), &ownStat{path: path, returned: make(chan struct{}), ignoredReply: ignoredReply}
		defer close(stat.returned)
		ownStats.Set(thread, stat)
		defer ownStats.Remove(thread, stat)
		reply, err = statPath(path, unix.AT_STATX_FORCE_SYNC)
		return err
	})
	if err != nil {
		return kernelCopy{}, err
	}
	return reply, nil
}
