package kernelcopy

import (
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

const (
	// maxTruncationDelay is how long a release waits for the end of an answered truncation before it probes the writeback.
	maxTruncationDelay   = 100 * time.Millisecond
	blockingPollInterval = 50 * time.Millisecond
	// blockedWritebackTimeout is how long a truncation may block a drop of writable pages. It is below the deadline for a recall.
	blockedWritebackTimeout = 20 * time.Second
)

// AddTruncationRequest keeps truncationAnswered open until the call of remove. Nested and overlapping requests share that channel.
func (n *File) AddTruncationRequest() (remove func()) {
	n.truncationRequestMutex.Lock()
	defer n.truncationRequestMutex.Unlock()
	if n.truncationRequestCount++; n.truncationRequestCount == 1 {
		n.truncationAnswered.Store(new(make(chan struct{})))
	}
	return func() {
		n.truncationRequestMutex.Lock()
		defer n.truncationRequestMutex.Unlock()
		if n.truncationRequestCount--; n.truncationRequestCount == 0 {
			close(*n.truncationAnswered.Load())
		}
	}
}

// waitForBlockedWritebackTimeout reports false once finished is closed. It does not count the time without a valid
// lease, or work under the inode's mutex, because those waits do not depend on the drop.
func (n *File) waitForBlockedWritebackTimeout(getManager func() *Manager, finished <-chan struct{}) (isExpired bool) {
	for blockedTime := time.Duration(0); blockedTime < blockedWritebackTimeout; {
		select {
		case <-finished:
			return false
		case <-time.After(suspendedWritebackTimeout):
		}
		m, blocksDrop := getManager(), n.inode.GetMode() == metacache.Exclusive && n.HasPages() && n.truncationWaiterCount.Load() > 0
		if blocksDrop && m.incarnation.Now() < m.incarnation.GetValidUntil() && !n.isMutexBusy() {
			blockedTime += suspendedWritebackTimeout
			m.config.Cache.NoteProgress(n.inode) // The uncounted time can have used up part of the recall's deadline.
		}
	}
	return true
}

// isMutexBusy reports whether the inode's mutex stays held for blockingPollInterval, as during a publication that waits for the disk,
// space or the store. Its holder never waits for a drop, whose writeback needs the mutex.
func (n *File) isMutexBusy() bool {
	ctx, cancel := context.WithTimeout(context.Background(), blockingPollInterval)
	defer cancel()
	if n.inode.Mutex.Lock(ctx) != nil {
		return true
	}
	n.inode.Mutex.Unlock()
	return false
}

// StartTruncationWait precedes a wait that needs writeback, or a smaller size in the kernel.
func (n *File) StartTruncationWait() (finish func()) {
	n.truncationWaiterCount.Add(1)
	return func() { n.truncationWaiterCount.Add(-1) }
}

// suspendedWritebackTimeout ends a release's wait for a truncation that may be waiting for that release.
const suspendedWritebackTimeout = time.Second

// waitForSuspendedWriteback is Kernel.WaitForWriteback for the pages that a running truncation keeps in the kernel's queue. On
// Linux 6.12 those are already clean, so no invalidation waits for them. One that misses the release fails as stale.
func (m *Manager) waitForSuspendedWriteback(ctx context.Context, n *File) error {
	if answered := n.truncationAnswered.Load(); answered != nil {
		select {
		case <-*answered:
		case <-time.After(suspendedWritebackTimeout):
		}
	}
	if reply := n.lastReply.Load(); reply != nil && reply.kind == truncationReply {
		// After it has resumed writeback, the call can wait for the page of a suspended fill.
		limited, cancel := context.WithTimeout(ctx, maxTruncationDelay)
		defer cancel()
		_ = m.waitForAttributeReply(limited, n, n.subscription.GetOpener())
	}
	return m.config.Kernel.WaitForWriteback(ctx, n.inode.GetNumber())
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
func (m *Manager) probeSuspendedWriteback(ctx context.Context, n *File, pages *Pages, retry *dropRetry) (mayHaveLateWriteback bool, _ error) {
	if isTruncationRunning(retry.truncationAnswered) || m.incarnation.Now() < retry.nextProbeAt {
		return true, nil
	}
	if n.inode.FindRunningRelease() != nil && n.truncationAnswered.Load() != nil {
		if err := m.waitForSuspendedWriteback(ctx, n); err != nil {
			return true, err
		}
	}
	start, previous := m.incarnation.Now(), n.truncationAnswered.Load()
	wasRunning := isTruncationRunning(previous)
	isComplete := m.config.Kernel.WaitForSuspendedWriteback(ctx, n.inode.GetNumber(), pages.ListFilledRegions())
	if retry.truncationAnswered = n.truncationAnswered.Load(); retry.truncationAnswered == previous && !wasRunning {
		retry.truncationAnswered = nil
	}
	if retry.nextProbeAt = 0; !isComplete && m.incarnation.Now()-start < suspendedWritebackTimeout {
		retry.refusedProbeCount++
	} else if !isComplete && retry.truncationAnswered == nil {
		retry.timeoutCount++
		retry.nextProbeAt = m.incarnation.Now() + suspendedWritebackTimeout<<retry.timeoutCount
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

// StartTruncationRequest must precede each wait of a truncating SETATTR, because the kernel has already suspended writeback.
//
// A drop of pages waits for the reply without a timeout, since it would otherwise discard stores. So it is the request that ends a
// deadlock between them: interrupt must cancel its waits. That call can follow finish. getManager returns that of the current incarnation.
func (n *File) StartTruncationRequest(getManager func() *Manager, interrupt func()) (finish func()) {
	finished := make(chan struct{})
	removeRequest := n.AddTruncationRequest()
	timer := time.AfterFunc(suspendedWritebackTimeout, func() {
		if n.waitForBlockedWritebackTimeout(getManager, finished) {
			interrupt()
		}
	})
	return func() {
		timer.Stop()
		close(finished)
		removeRequest()
	}
}
