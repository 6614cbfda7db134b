package vfs

import (
	"context"
	"errors"
	"time"
)

const (
	// maxTruncationDelay is how long a release waits for the end of an answered truncation before it probes the writeback.
	maxTruncationDelay   = 100 * time.Millisecond
	blockingPollInterval = 50 * time.Millisecond
	// blockedWritebackTimeout is how long a truncation may block a drop of writable pages. It is below the deadline for a recall.
	blockedWritebackTimeout = 20 * time.Second
)

// StartTruncationRequest must precede each wait of a truncating SETATTR, because the kernel has already suspended writeback.
//
// A drop of pages waits for the reply without a timeout, since it would otherwise discard stores. So it is the request that ends a
// deadlock between them: interrupt must cancel its waits. That call can follow finish.
func (fs *FileSystem) StartTruncationRequest(number uint64, interrupt func()) (finish func()) {
	n, finished := fs.table.acquire(number), make(chan struct{})
	removeRequest := n.addTruncationRequest()
	timer := time.AfterFunc(suspendedWritebackTimeout, func() {
		if fs.waitForBlockedWritebackTimeout(number, finished) {
			interrupt()
		}
	})
	return func() {
		timer.Stop()
		close(finished)
		removeRequest()
		fs.table.release(n)
	}
}

// addTruncationRequest keeps truncationAnswered open until the call of remove. Nested and overlapping requests share that channel.
func (n *inode) addTruncationRequest() (remove func()) {
	k := &n.kernel
	k.truncationRequestMutex.Lock()
	defer k.truncationRequestMutex.Unlock()
	if k.truncationRequestCount++; k.truncationRequestCount == 1 {
		k.truncationAnswered.Store(new(make(chan struct{})))
	}
	return func() {
		k.truncationRequestMutex.Lock()
		defer k.truncationRequestMutex.Unlock()
		if k.truncationRequestCount--; k.truncationRequestCount == 0 {
			close(*k.truncationAnswered.Load())
		}
	}
}

// waitForBlockedWritebackTimeout reports false once finished is closed. It does not count the time without a valid
// lease, or work under the inode's mutex, because those waits do not depend on the drop.
func (fs *FileSystem) waitForBlockedWritebackTimeout(number uint64, finished <-chan struct{}) (isExpired bool) {
	n := fs.table.acquire(number)
	defer fs.table.release(n)
	for blockedTime := time.Duration(0); blockedTime < blockedWritebackTimeout; {
		select {
		case <-finished:
			return false
		case <-time.After(suspendedWritebackTimeout):
		}
		s, blocksDrop := fs.session.Load(), n.getMode() == exclusive && n.hasKernelPages() && n.kernel.truncationWaiterCount.Load() > 0
		if blocksDrop && s.Now() < s.GetValidUntil() && !n.isMutexBusy() {
			blockedTime += suspendedWritebackTimeout
			s.noteProgress(n) // The uncounted time can have used up part of the recall's deadline.
		}
	}
	return true
}

// isMutexBusy reports whether the inode's mutex stays held for blockingPollInterval, as during a publication that waits for the disk,
// space or the store. Its holder never waits for a drop, whose writeback needs the mutex.
func (n *inode) isMutexBusy() bool {
	ctx, cancel := context.WithTimeout(context.Background(), blockingPollInterval)
	defer cancel()
	if n.mutex.Lock(ctx) != nil {
		return true
	}
	n.mutex.Unlock()
	return false
}

// startTruncationWait precedes a wait that needs writeback, or a smaller size in the kernel.
func (n *inode) startTruncationWait() (finish func()) {
	n.kernel.truncationWaiterCount.Add(1)
	return func() { n.kernel.truncationWaiterCount.Add(-1) }
}

// suspendedWritebackTimeout ends a release's wait for a truncation that may be waiting for that release.
const suspendedWritebackTimeout = time.Second

// waitForSuspendedWriteback is Kernel.WaitForWriteback for the pages that a running truncation keeps in the kernel's queue. On
// Linux 6.12 those are already clean, so no invalidation waits for them. One that misses the release fails with errStalePage.
func (s *session) waitForSuspendedWriteback(ctx context.Context, n *inode) error {
	k := &n.kernel
	if answered := k.truncationAnswered.Load(); answered != nil {
		select {
		case <-*answered:
		case <-time.After(suspendedWritebackTimeout):
		}
	}
	if reply := k.lastReply.Load(); reply != nil && reply.kind == truncationReply {
		// After it has resumed writeback, the call can wait for the page of a suspended fill.
		limited, cancel := context.WithTimeout(ctx, maxTruncationDelay)
		defer cancel()
		_ = s.waitForAttributeReply(limited, n, k.subscription.getOpener())
	}
	return s.fs.config.Kernel.WaitForWriteback(ctx, n.number)
}

// maxRefusedProbes is the number of probes that cannot see the kernel's queue, after which the incarnation ends.
const maxRefusedProbes = 30

// maxProbeTimeouts is the number of probes that time out without a truncation, as while fills hold all of the kernel's request slots,
// after which a recall's deadline runs. The last ends after about 90 s, so only a deadlock between two such nodes should reach it.
const maxProbeTimeouts = 6

var errWritebackSuspended = errors.New("the writeback of the dropped pages is suspended")

// dropRetry is the state of a drop of all pages that is repeated because a truncation or the writeback has outlasted its probe.
type dropRetry struct {
	// truncationAnswered belongs to the truncation that overlapped the latest probe, and is nil if none did.
	truncationAnswered *chan struct{}
	// refusedProbeCount counts the probes that have failed at once, and so not because of a truncation.
	refusedProbeCount int
	// timeoutCount counts the probes that have timed out without a truncation.
	timeoutCount int
	// nextProbeAt is 0 unless the latest probe is one of those. The delay doubles, because a probe's threads stay blocked.
	nextProbeAt time.Duration
}

// waitForNextAttempt returns after suspendedWritebackTimeout, or earlier at the reply to the truncation.
func (r *dropRetry) waitForNextAttempt() {
	var answered <-chan struct{}
	if r.truncationAnswered != nil {
		answered = *r.truncationAnswered
	}
	select {
	case <-answered:
	case <-time.After(suspendedWritebackTimeout):
	}
}

// probeSuspendedWriteback waits for the writeback of the invalidated pages, and updates retry. It probes only once during each
// truncation, because a probe's threads stay blocked until that ends.
func (s *session) probeSuspendedWriteback(ctx context.Context, n *inode, pages *kernelPages, retry *dropRetry) (mayHaveLateWriteback bool, _ error) {
	if isTruncationRunning(retry.truncationAnswered) || s.Now() < retry.nextProbeAt {
		return true, nil
	}
	if n.released.Load() != nil && n.kernel.truncationAnswered.Load() != nil {
		if err := s.waitForSuspendedWriteback(ctx, n); err != nil {
			return true, err
		}
	}
	start, previous := s.Now(), n.kernel.truncationAnswered.Load()
	wasRunning := isTruncationRunning(previous)
	isComplete := s.fs.config.Kernel.WaitForSuspendedWriteback(ctx, n.number, pages.ListFilledRegions())
	if retry.truncationAnswered = n.kernel.truncationAnswered.Load(); retry.truncationAnswered == previous && !wasRunning {
		retry.truncationAnswered = nil
	}
	if retry.nextProbeAt = 0; !isComplete && s.Now()-start < suspendedWritebackTimeout {
		retry.refusedProbeCount++
	} else if !isComplete && retry.truncationAnswered == nil {
		retry.timeoutCount++
		retry.nextProbeAt = s.Now() + suspendedWritebackTimeout<<retry.timeoutCount
	}
	return !isComplete, nil
}

func isTruncationRunning(answered *chan struct{}) bool {
	if answered == nil {
		return false
	}
	select {
	case <-*answered:
		return false
	default:
		return true
	}
}
