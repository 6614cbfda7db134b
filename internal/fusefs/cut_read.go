package fusefs

import (
	"context"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel cuts an asynchronous read after the whole number of MiB that covers its own size of the file.
// If another node has extended the file, the caller would take that short count for the end.

const (
	// submitTimeout is the assumed limit from the kernel's check of the size to the start of the request.
	submitTimeout = 500 * time.Millisecond
	// staleSizeLifetime outlasts a slow read.
	staleSizeLifetime = 30 * time.Second
)

// staleSize is a size that the kernel had at seenAt, when the file was already longer.
type staleSize struct {
	inode, size uint64
	seenAt      time.Duration
}

// staleSizes lets a request see the size at its submission, although another request has raised it since.
type staleSizes struct {
	mutex  sync.Mutex
	recent []staleSize
}

func (s *staleSizes) add(entry staleSize) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.recent) > 0 && s.recent[0].seenAt < entry.seenAt-staleSizeLifetime {
		s.recent = s.recent[1:]
	}
	s.recent = append(s.recent, entry)
}

// isCoveredBy reports whether in is the last full request up to a size that was stale after since. Less than
// a page can follow it, if the buffer is not aligned.
func (s *staleSizes) isCoveredBy(in *fuse.ReadIn, since time.Duration) bool {
	if int(in.Size) < fullRequestBytes {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.recent, func(e staleSize) bool {
		return e.inode == in.NodeId && e.seenAt > since && in.Offset < e.size && e.size < in.Offset+uint64(in.Size)+uint64(os.Getpagesize())
	})
}

// getEarliestSubmission returns a time before the submission of a read that starts now. The repetition of a
// refused read is later than that refusal.
func (f *openFile) getEarliestSubmission() time.Duration {
	return max(wait.GetBootTime()-submitTimeout, time.Duration(f.cutReadRefusedAt.Load()))
}

// checkCutRead fails a READ that did not reach the end of the file, if its call may have been cut. The kernel's
// size must have been raised. io_uring repeats the call by itself, except with IOSQE_ASYNC. io_submit reports the error.
func (o *operations) checkCutRead(ctx context.Context, file *openFile, in *fuse.ReadIn, earliestSubmission time.Duration) error {
	if !o.staleSizes.isCoveredBy(in, earliestSubmission) || !hasAsynchronousContext(in.Pid) ||
		o.server.classifyTransfer(ctx, &in.InHeader, in.Size) != otherTransfer {
		return nil
	}
	file.cutReadRefusedAt.Store(int64(wait.GetBootTime()))
	return syscall.EAGAIN
}
