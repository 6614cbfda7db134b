package vfs

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/wait"
)

// The revocation of a lock with meta.Inode.WriterHasPages marks the file. Only the RELEASE shows that no mapping is left, and no
// close waits for that. So the last close of the last O_RDWR handle drops the pages and releases the lock before it returns, and
// until the RELEASE no fill sets the flag again. Each guess here only causes a drop or a wait, and so cannot prevent a mark.

const (
	// pageDropTimeout and releaseTimeout limit the time for which a handle counts as closed, from the start and the end of its
	// EndWritablePages. After that, it probably has a mapping.
	pageDropTimeout = time.Second
	releaseTimeout  = 100 * time.Millisecond
)

func (h *Handle) expectRelease(timeout time.Duration) {
	h.releaseExpectedUntil.Store(int64(wait.GetMonotonicTime() + timeout))
}

func (h *Handle) isReleaseExpected() bool {
	deadline := h.releaseExpectedUntil.Load()
	return deadline != 0 && int64(wait.GetMonotonicTime()) < deadline
}

// isAwaitingRelease reports whether only handles whose last descriptor has just been closed make needsWriterHasPages true.
func (n *inode) isAwaitingRelease() bool {
	return n.needsWriterHasPages() && !n.open.hasHandle(func(h *Handle) bool { return h.needsWriterHasPages() && !h.isReleaseExpected() })
}

// EndWritablePages follows a successful Flush, and fails only with ctx. isMapped, which may block, reports whether a mapping
// of the file is probably left. It keeps the pages, because a drop loses the data of a direct read into them.
func (h *Handle) EndWritablePages(ctx context.Context, isMapped func() bool) error {
	if !h.allowsWritableMapping() {
		return nil
	}
	n, s := h.inode, h.fs.session.Load()
	if h.expectRelease(releaseTimeout); !n.kernel.HasRequestedFill() {
		return nil
	}
	h.expectRelease(pageDropTimeout)
	// A fill that has not seen releaseExpectedUntil holds the mutex until it has committed WriterHasPages.
	if !n.isAwaitingRelease() || !n.hasCommittedPages(ctx, s) {
		h.expectRelease(releaseTimeout)
		return ctx.Err()
	} else if isMapped() {
		h.releaseExpectedUntil.Store(0)
		return nil
	}
	defer h.expectRelease(releaseTimeout)
	if s.runDetached(ctx, n, func() error { return s.inodeLocks.Release(&n.lock) }) != nil {
		return ctx.Err() // Close repeats the release.
	}
	return nil
}

// hasCommittedPages reports whether s has the exclusive lock with WriterHasPages. It reports false once ctx has ended.
func (n *inode) hasCommittedPages(ctx context.Context, s *session) bool {
	if s.metadata.LockInode(ctx, &n.Inode) != nil {
		return false
	}
	defer n.Mutex.Unlock()
	record := n.GetRecord()
	return n.GetMode() == metacache.Exclusive && record != nil && record.GetMappedWriter() == s.ID
}

// ListOtherOpeners returns the threads that have opened the other handles of the file with the access mode of h, unless those are released.
func (h *Handle) ListOtherOpeners() (threads []uint32) {
	o := &h.inode.open
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, other := range o.handles {
		if other != h && other.options.IsWritable && other.options.IsWriteOnly == h.options.IsWriteOnly && !other.isReleased.Load() {
			threads = append(threads, other.options.PID)
		}
	}
	return threads
}
