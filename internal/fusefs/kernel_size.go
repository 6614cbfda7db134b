package fusefs

import (
	"context"
	"errors"
	"fmt"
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

// The kernel keeps its own copy of each file's size, and no notification sets it. This process
// therefore updates it as any program would: with a stat, through another process's descriptor in
// /proc. journal/kernel-caches.md has the alternatives.

const (
	sizePollInterval = time.Second
	// maxSizePolls bounds the store reads of one pass. More open files than this are sampled at random.
	maxSizePolls = 64
)

// getAttributesForSeek answers the GETATTR of a thread's lseek(SEEK_END), and returns only once the
// kernel's size is from after the request.
//
// The kernel seeks to its own size. It ignores this reply if it has applied another since the request,
// although that one may be older. The invalidation makes it ignore all of them instead.
func (o *operations) getAttributesForSeek(ctx context.Context, thread uint32, inode uint64) (vfs.Attributes, error) {
	call, isKnown := readSystemCall(ctx, thread)
	path := fmt.Sprintf("/proc/%d/fd/%d", thread, int32(call.arguments[0]))
	if !isKnown || call.number != unix.SYS_LSEEK || readKernelAttributes(path).Ino != inode {
		return o.fs.GetAttributes(ctx, inode)
	}
	o.server.invalidateInode(inode, -1)
	attributes, err := o.fs.GetAttributes(ctx, inode)
	if err != nil {
		return attributes, err
	}
	// Any change of the kernel's size now comes from a later request. The stat is repeated if its reply
	// was ignored too, as after another invalidation.
	for size, initial := attributes.Size, readKernelAttributes(path); size != initial.Size; {
		if current := readKernelAttributes(path); current.Ino != inode || current.Size != initial.Size {
			break
		}
		if size, err = refreshKernelSize(ctx, path); err != nil {
			return attributes, fmt.Errorf("update the kernel's size of inode %d: %w", inode, err)
		}
	}
	return attributes, nil
}

// readKernelAttributes sends no request. It returns zeros if path is not accessible.
func readKernelAttributes(path string) (attributes unix.Statx_t) {
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_SIZE, &attributes)
	return attributes
}

// refreshKernelSize has the kernel send a GETATTR for path, and returns the size in the reply.
//
// A thread that waits for a reply cannot be killed. If it shared the FUSE descriptor, a killed node
// would never close that, and its mount would hang. So the thread gets a descriptor table of its own,
// and ends with its goroutine.
func refreshKernelSize(ctx context.Context, path string) (uint64, error) {
	var attributes unix.Statx_t
	done := make(chan error, 1)
	runOnDisposableThread(func() {
		err := detachDescriptors()
		if err == nil {
			err = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, &attributes)
		}
		done <- err
	})
	select {
	case err := <-done:
		return attributes.Size, err
	case <-ctx.Done():
		return 0, ctx.Err()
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
			raiseKernelSizes(ctx, opener, changed)
		}
	})
}

// raiseKernelSizes refreshes each file of a thread whose kernel size is below sizeByInode.
func raiseKernelSizes(ctx context.Context, thread uint32, sizeByInode map[uint64]uint64) {
	directory := fmt.Sprintf("/proc/%d/fd/", thread)
	entries, _ := os.ReadDir(directory) // The thread may have exited.
	for _, entry := range entries {
		path := directory + entry.Name()
		if attributes := readKernelAttributes(path); attributes.Size < sizeByInode[attributes.Ino] {
			_, _ = refreshKernelSize(ctx, path) // The descriptor may have been closed.
		}
	}
}

// list returns the open handles in random order.
func (t *handleTable[Open]) list() []*Open {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.open))
}
