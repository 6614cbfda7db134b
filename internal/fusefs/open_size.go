package fusefs

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
)

const sizePollInterval = 100 * time.Microsecond

// openSize implements kernelcopy.KernelSize with an O_PATH descriptor, which no program can close.
type openSize struct {
	server  *Server
	inode   uint64
	release func()
	path    string
	// stats keeps path valid.
	stats sync.WaitGroup
}

// OpenKernelSize implements vfs.Kernel.
func (s *Server) OpenKernelSize(ctx context.Context, opener uint32, inode uint64) kernelcopy.KernelSize {
	attempt, cancel := context.WithTimeout(ctx, openerTimeout)
	defer cancel()
	results := make(chan *openSize)
	go func() {
		size := s.openSizeThroughThread(attempt, opener, inode)
		select {
		case results <- size:
		case <-attempt.Done():
			if size != nil {
				size.Close()
			}
		}
	}()
	var size *openSize
	select {
	case size = <-results:
	case <-attempt.Done():
	}
	if size == nil {
		size = s.openSizeThroughThread(ctx, 0, inode)
	}
	if size == nil {
		slog.Debug("cannot read the kernel's size", "inode", inode)
		return nil
	}
	return size
}

func (s *Server) openSizeThroughThread(ctx context.Context, thread uint32, inode uint64) *openSize {
	defer s.device.SuspendMemoryLimit()()
	path, release := s.findInodePath(ctx, thread, inode)
	defer release()
	size := &openSize{server: s, inode: inode}
	if size.path, size.release = s.reopenPath(path, inode); size.path == "" { // path can occupy an isolated thread.
		return nil
	}
	return size
}

func (o *openSize) Read() uint64 { return readKernelCopy(o.path).size }

func (o *openSize) DiscardReplies() { o.server.device.InvalidateInode(o.inode) }

func (o *openSize) WatchWrite(thread uint32) kernelcall.Inspector {
	return o.server.proc.WatchFunction(thread, "fuse_direct_io")
}

func (o *openSize) Close() {
	go func() {
		o.stats.Wait()
		o.release()
	}()
}

func (o *openSize) Raise(size uint64, onEnd func()) {
	returned := make(chan struct{})
	go func() {
		o.server.raiseKernelSize(o.inode, size)
		onEnd()
		close(returned)
	}()
	pollUntil(returned, func() bool { return o.Read() >= size })
}

func (o *openSize) TryLower(ctx context.Context, size uint64) {
	defer o.server.device.SuspendMemoryLimit()()
	initial, returned := o.Read(), make(chan struct{})
	o.stats.Go(func() {
		defer close(returned)
		_, _ = refreshKernelCopy(context.Background(), o.path) // The caller reads the size again.
	})
	// The stat can apply a size that is out of date by now, and then wait for the caller's page.
	pollUntil(returned, func() bool {
		current := o.Read()
		return current <= size || current != initial || ctx.Err() != nil
	})
}

// pollUntil returns once condition holds or done is closed.
func pollUntil(done <-chan struct{}, condition func() bool) {
	for !condition() {
		select {
		case <-done:
			return
		case <-time.After(sizePollInterval):
		}
	}
}

// prepareSizeReply precedes a program's GETATTR or LOOKUP reply with file. It reports whether the kernel must keep a lower size.
func (o *operations) prepareSizeReply(ctx context.Context, header *fuse.InHeader, file *vfs.Attributes) (isLimited bool, err error) {
	if !o.fs.GetKernelCopies().NeedsSizeCheck(file) {
		return false, nil
	}
	if isLimited, err = o.fs.GetKernelCopies().SetKernelSize(ctx, file, false); !isLimited {
		return false, err
	} else if call, isKnown := o.server.proc.ReadCall(ctx, header.Pid); !isKnown || !call.IsStat() {
		return true, nil
	}
	return o.fs.GetKernelCopies().SetKernelSize(ctx, file, true)
}

// setSizeUnderDirectoryLock is prepareSizeReply for an entry, with a bounded wait. A GETATTR precedes any use of the size.
func (o *operations) setSizeUnderDirectoryLock(file *vfs.Attributes) {
	ctx, cancel := context.WithTimeout(context.Background(), retry.StallTimeout)
	defer cancel()
	if _, err := o.fs.GetKernelCopies().SetKernelSize(ctx, file, false); err != nil || ctx.Err() != nil {
		o.server.device.InvalidateInode(file.Inode)
	}
}
