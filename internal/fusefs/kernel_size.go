package fusefs

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

// copy_file_range, asynchronous reads and a splice from the page cache return 0 at the kernel's own
// size of a file, without a request. The functions here raise that size when other nodes extend the file.

const (
	sizePollInterval = time.Second
	// maxSizePolls bounds the store reads of one pass. More open files than this are sampled at random.
	maxSizePolls = 64
	// maxSizeRefreshes bounds the retries while the kernel ignores replies, as it does beside local writes.
	maxSizeRefreshes = 8
)

// readKernelSize returns the kernel's size of the open file of a request, if findInodePath finds that.
func (s *Server) readKernelSize(ctx context.Context, header *fuse.InHeader) (size uint64, isKnown bool) {
	path, release := s.findInodePath(ctx, header.Pid, header.NodeId)
	defer release()
	current := readKernelCopy(path)
	return current.size, current.inode == header.NodeId
}

// raiseKernelSizeForReader precedes the reply to a READ, so that the caller's next call does not end
// before a size that this one has seen.
func (o *operations) raiseKernelSizeForReader(ctx context.Context, thread uint32, handle *openFile) {
	call, isKnown := procinfo.Host.ReadCall(ctx, thread)
	if !isKnown || slices.Contains([]uint64{unix.SYS_COPY_FILE_RANGE, unix.SYS_IO_SUBMIT, unix.SYS_IO_URING_ENTER}, call.Number) {
		defer o.server.memory.suspendLimit()()
		o.raiseKernelSize(ctx, thread, handle)
	}
}

// raiseKernelSize looks for the file among the descriptors of thread first.
func (o *operations) raiseKernelSize(ctx context.Context, thread uint32, handle *openFile) {
	inode, _ := handle.Identify()
	handle.UpdateKernelSize(ctx, func(size uint64) bool {
		path, release := o.server.findInodePath(ctx, thread, inode)
		defer release()
		for range maxSizeRefreshes {
			if current := readKernelCopy(path); current.inode != inode || current.size >= size {
				return current.inode == inode
			}
			reply, err := refreshKernelCopy(ctx, path)
			if err != nil {
				break
			}
			size = min(size, reply.size)
		}
		return false
	})
}

// followOpenFiles raises the kernel's size of files that stay open, until ctx ends. A caller that has
// reached that size sends no more requests.
func (o *operations) followOpenFiles(ctx context.Context) {
	// Only the handles of the previous pass are polled, so a short open costs nothing.
	var previous map[*openFile]bool
	wait.Repeat(ctx, sizePollInterval, func() {
		current, pollCount := map[*openFile]bool{}, 0
		for _, handle := range o.files.list() {
			if current[handle] = true; previous[handle] && pollCount < maxSizePolls {
				pollCount++
				_, opener := handle.Identify()
				o.raiseKernelSize(ctx, opener, handle)
			}
		}
		previous = current
	})
}

// list returns the open handles in random order.
func (t *handleTable[Open]) list() []*Open {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.open))
}
