package fusefs

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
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
	file.GetKernelCopy().StartInvalidatingCall(thread)
	inode, _ := file.Identify()
	call, isKnown := o.server.proc.ReadCall(ctx, thread)
	var path string
	if !isKnown || call.Number == unix.SYS_LSEEK {
		file.GetKernelCopy().NoteInodeLockHolder()
		var release func()
		if isKnown {
			path, release = o.server.reopenPath(o.server.proc.GetDescriptorPath(thread, call.GetDescriptor()), inode)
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
	if err == nil && (o.fs.GetKernelCopies().NeedsSizeCheck(&attributes) || (isSeek && readKernelCopy(path).size < attributes.Size)) {
		_, err = o.fs.GetKernelCopies().SetKernelSize(ctx, &attributes, isSeek)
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
func (o *operations) updateKernelAttributes(ctx context.Context, caller uint32, file *vfs.Attributes, isSizeLimited bool) error {
	return o.updateKernelCopyForUse(ctx, caller, file, func() kernelcopy.AttributeUse {
		if dcache.IsOwnThread(caller) {
			return kernelcopy.UseInUpdate
		} else if call, isKnown := o.server.proc.ReadCall(ctx, caller); isSizeLimited || (isKnown && call.WalksPathWithoutTimes()) {
			return kernelcopy.UseWithoutSize
		} else if isKnown && call.IsStat() {
			return kernelcopy.UseInStat
		}
		return kernelcopy.UseUnknown
	})
}

func (o *operations) updateKernelCopyForUse(ctx context.Context, caller uint32, file *vfs.Attributes, classify func() kernelcopy.AttributeUse) error {
	if file.Mode&unix.S_IFMT != unix.S_IFREG {
		return nil
	}
	return o.fs.GetKernelCopies().UpdateKernelCopy(ctx, file, classify, func(update kernelcopy.KernelUpdate) (bool, error) {
		isCurrent, writerErr := o.applyAttributes(ctx, cmp.Or(update.Invalidator, caller), file, update)
		if isCurrent {
			return true, nil
		}
		// The writer can exit or close its descriptor meanwhile.
		isCurrent, err := o.applyAttributes(ctx, caller, file, update)
		if isCurrent {
			return true, nil
		}
		return false, cmp.Or(ctx.Err(), err, writerErr)
	})
}

// applyAttributes reports whether the kernel's mode and owner, and its size if update needs it, are those of file, or newer.
// It reports false without an error if it finds no path to the file.
func (o *operations) applyAttributes(ctx context.Context, thread uint32, file *vfs.Attributes, update kernelcopy.KernelUpdate) (bool, error) {
	needsSize := update.NeedsSize
	path, release := o.server.findInodePath(ctx, thread, file.Inode)
	defer release()
	// oldSize is the kernel's size after the first invalidation. Any other size comes from a later reply.
	var oldSize *uint64
	for expected := o.server.describeKernelCopy(file); ; {
		current := readKernelCopy(path)
		if expected.size = current.size; current.inode != file.Inode || (current == expected && !needsSize(0)) {
			return current.inode == file.Inode, nil
		} else if current == expected {
			if isRecent, err := o.isRecentSize(ctx, file, current.size, oldSize, needsSize); isRecent || err != nil {
				return err == nil, err
			} else if oldSize != nil {
				update.DelayInvalidatingCalls()
			} else {
				o.server.device.InvalidateInode(file.Inode)
				oldSize = new(readKernelCopy(path).size)
			}
		} else {
			update.DelayInvalidatingCalls()
		}
		var err error
		if expected, err = refreshKernelCopy(ctx, path); err != nil {
			return false, fmt.Errorf("update the kernel's attributes of inode %d: %w", file.Inode, err)
		}
	}
}

// isRecentSize reports whether size is that of file, the present one, or one that the kernel has set since oldSize, which may be nil.
// Otherwise it waits for a running truncation, during which the kernel would ignore a refresh. Unless needsSize, it reports true.
func (o *operations) isRecentSize(ctx context.Context, file *vfs.Attributes, size uint64, oldSize *uint64, needsSize func(uint64) bool) (bool, error) {
	if size == file.Size {
		return true, nil
	}
	present, err := o.fs.GetAttributes(ctx, file.Inode)
	if err != nil {
		return false, err
	} else if isSizeFromInterval(size, file.Size, present.Size, oldSize != nil && size != *oldSize) || !needsSize(present.Size) {
		return true, nil
	}
	return false, o.waitForStableSize(ctx, 0, file.Inode, &present)
}

// isSizeFromInterval reports whether the kernel's size dates from the time between the reads of firstSize and lastSize. A value
// between those needs hasChanged, which means that the kernel has set it since firstSize was read: the file can have shrunk and grown.
func isSizeFromInterval(size, firstSize, lastSize uint64, hasChanged bool) bool {
	return size == firstSize || size == lastSize || (hasChanged && min(firstSize, lastSize) < size && size < max(firstSize, lastSize))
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
	// isWritebackProbe means that the GETATTR is the permission check of runOnProbeDescriptor.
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
