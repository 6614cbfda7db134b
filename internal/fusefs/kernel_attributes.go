package fusefs

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel keeps its own copy of each file's attributes, and no notification sets them. This process
// therefore updates them as any program would: with a stat, through another process's descriptor in
// /proc. journal/kernel-attributes.md has the alternatives.

const (
	sizePollInterval = time.Second
	// maxSizePolls bounds the store reads of one pass. More open files than this are sampled at random.
	maxSizePolls = 64
)

// kernelCopy is the attributes on which the kernel acts without asking.
type kernelCopy struct {
	device, inode, size uint64
	mode, uid, gid      uint32
}

func (s *Server) describeKernelCopy(file *vfs.Attributes) kernelCopy {
	return kernelCopy{s.deviceNumber, file.Inode, file.Size, file.Mode, file.UID, file.GID}
}

// getAttributesForSeek answers the GETATTR of a thread's lseek(SEEK_END), and returns only once the
// kernel's size is from after the request.
//
// The kernel seeks to its own size. It ignores this reply if it has applied another since the request,
// although that one may be older. The invalidation makes it ignore all of them instead.
func (o *operations) getAttributesForSeek(ctx context.Context, thread uint32, inode uint64) (vfs.Attributes, error) {
	call, isKnown := readSystemCall(ctx, thread)
	path := call.getDescriptorPath()
	if !isKnown || call.number != unix.SYS_LSEEK || readKernelCopy(path).inode != inode {
		return o.fs.GetAttributes(ctx, inode)
	}
	o.server.invalidateInode(inode, -1)
	attributes, err := o.fs.GetAttributes(ctx, inode)
	if err == nil {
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

// updateKernelPermissions runs before the reply to a thread's GETATTR, which found file.
//
// The kernel checks permissions on its own copy, and ignores the replies that overlap the end of a write.
// A series of writes could thus hide another node's chmod from an open for as long as it lasts.
func (o *operations) updateKernelPermissions(ctx context.Context, caller uint32, file *vfs.Attributes) {
	if file.Mode&unix.S_IFMT != unix.S_IFREG {
		return
	}
	isNested := func() bool { return unix.Tgkill(os.Getpid(), int(caller), 0) == nil }
	o.fs.UpdatePermissions(file.Inode, isNested, func(writer uint32) bool {
		for path, current := range o.server.listDescriptors(writer) {
			for expected, err := o.server.describeKernelCopy(file), error(nil); err == nil && current.inode == file.Inode; current = readKernelCopy(path) {
				if expected.size = current.size; current == expected {
					return true
				}
				expected, err = refreshKernelCopy(ctx, path)
			}
		}
		return false
	})
}

// listDescriptors yields the path and attributes of each file of this mount that a thread has open.
func (s *Server) listDescriptors(thread uint32) iter.Seq2[string, kernelCopy] {
	return func(yield func(string, kernelCopy) bool) {
		directory := fmt.Sprintf("/proc/%d/fd/", thread)
		entries, _ := os.ReadDir(directory) // The thread may have exited.
		for _, entry := range entries {
			path := directory + entry.Name()
			if current := readKernelCopy(path); current.device == s.deviceNumber && !yield(path, current) {
				return
			}
		}
	}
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

// refreshKernelCopy has the kernel send a GETATTR for path, and returns the reply.
//
// A thread that waits for a reply cannot be killed. If it shared the FUSE descriptor, a killed node
// would never close that, and its mount would hang. So the thread gets a descriptor table of its own,
// and ends with its goroutine.
func refreshKernelCopy(ctx context.Context, path string) (kernelCopy, error) {
	var reply kernelCopy
	done := make(chan error, 1)
	runOnDisposableThread(func() {
		err := detachDescriptors()
		if err == nil {
			reply, err = statPath(path, unix.AT_STATX_FORCE_SYNC)
		}
		done <- err
	})
	select {
	case err := <-done:
		return reply, err
	case <-ctx.Done():
		return kernelCopy{}, ctx.Err()
	}
}

// runOnDisposableThread starts task on a thread that ends after it. The main thread cannot end.
func runOnDisposableThread(task func()) {
	started := make(chan struct{})
	go func() {
		if runtime.LockOSThread(); unix.Gettid() == os.Getpid() {
			runOnDisposableThread(task)
			runtime.UnlockOSThread()
			close(started)
			return
		}
		close(started)
		task()
	}()
	<-started
}

// detachDescriptors leaves the calling thread only the standard streams and the runtime's poller.
func detachDescriptors() error {
	if err := unix.Unshare(unix.CLONE_FILES); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	const directory = "/proc/thread-self/fd/"
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		target, linkErr := os.Readlink(directory + entry.Name())
		descriptor, parseErr := strconv.Atoi(entry.Name())
		if errors.Join(linkErr, parseErr) == nil && descriptor > unix.Stderr && !strings.HasPrefix(target, "anon_inode:") {
			_ = unix.Close(descriptor)
		}
	}
	return err
}

// followOpenFiles raises the kernel's size of files that stay open while other nodes extend them,
// until ctx ends. sendfile, splice and copy_file_range stop at that size without a request.
func (o *operations) followOpenFiles(ctx context.Context) {
	// knownSizes has the handles of the previous pass, so a short open costs nothing.
	var knownSizes map[*vfs.Handle]uint64
	wait.Repeat(ctx, sizePollInterval, func() {
		sizes, pollCount := map[*vfs.Handle]uint64{}, 0
		changedByOpener := map[uint32]map[uint64]uint64{}
		for _, handle := range o.files.list() {
			size, isOld := knownSizes[handle]
			if inode, opener := handle.Identify(); isOld && opener != 0 && pollCount < maxSizePolls {
				pollCount++
				if current, err := handle.PollSize(ctx); err == nil && current != size {
					if changedByOpener[opener] == nil {
						changedByOpener[opener] = map[uint64]uint64{}
					}
					size, changedByOpener[opener][inode] = current, current
				}
			}
			sizes[handle] = size
		}
		knownSizes = sizes
		for opener, changed := range changedByOpener {
			for path, current := range o.server.listDescriptors(opener) {
				if current.size < changed[current.inode] {
					_, _ = refreshKernelCopy(ctx, path) // The descriptor may have been closed.
				}
			}
		}
	})
}

// list returns the open handles in random order.
func (t *handleTable[Open]) list() []*Open {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.open))
}
