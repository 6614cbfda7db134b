package splitwrite

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// releaseTimeout is how long a release waits for the end of a call. It is below the deadline for a recall, and
	// outlasts a page fault of the caller that waits for the fence of a dead node.
	releaseTimeout = 20 * time.Second
	// fillStallTimeout is how long a page fill waits for its lock before overwrites stop keeping theirs.
	fillStallTimeout = 250 * time.Millisecond
	// pieceDelay is how long a release waits for a call before it also probes the kernel's lock.
	pieceDelay = 50 * time.Millisecond
)

// Fills counts a node's stalled page fills.
type Fills struct{ stalledCount atomic.Int32 }

// StartWait counts a page fill as stalled from fillStallTimeout after the call until finish.
func (f *Fills) StartWait() (finish func()) {
	timer := time.AfterFunc(fillStallTimeout, func() { f.stalledCount.Add(1) })
	return func() {
		if !timer.Stop() {
			f.stalledCount.Add(-1)
		}
	}
}

// LockInodeForRelease is LockInodeWithoutAnyPages at an instant between two write calls. It does not wait for an overwrite that
// makes no progress beside a stalled fill, which can be that of its buffer and wait for the recalling node's own split write, or
// during a wait for subscribers.
func (m *Manager) LockInodeForRelease(n *File) error {
	var previous *Write
	var progressTime time.Duration
	now := m.incarnation.Now
	for start, isProbing := now(), false; ; {
		if err := m.config.Kernel.LockInodeWithoutAnyPages(n.parts.Kernel); err != nil {
			return err
		}
		pending := n.FindAwaited()
		if pending == nil {
			return nil
		} else if pending != previous {
			previous, progressTime = pending, now()
		}
		mayBeDeadlocked := !pending.isAppend && (m.config.Fills.stalledCount.Load() > 0 || pending.sizeWait.isBlockingRelease()) && now() >= progressTime+fillStallTimeout
		if mayBeDeadlocked || now() >= start+releaseTimeout {
			released := *pending
			released.modifyTimeAtRelease = n.parts.Data.GetWorkingRecord().ModifyTime
			n.pending.CompareAndSwap(pending, &released)
			return nil
		}
		if n.parts.Inode.Mutex.Unlock(); !isProbing && now() >= start+pieceDelay {
			isProbing = true
			m.config.Kernel.StartInodeLockProbe(m.incarnation.Lifetime, n.parts.Kernel, pending.getOpener())
		}
		if err := wait.Sleep(m.incarnation.Lifetime, kernelcopy.InodeLockPollInterval); err != nil {
			return err
		}
	}
}

// SyncBetweenCalls publishes the buffer at an instant when no write call is incomplete. The buffer can also hold
// earlier calls, so it is published regardless after releaseTimeout. A call can end without a request, which a probe shows.
func (m *Manager) SyncBetweenCalls(n *File, opener uint32) error {
	lifetime, now, data, mutex := m.incarnation.Lifetime, m.incarnation.Now, n.parts.Data, &n.parts.Inode.Mutex
	ctx, cancel := context.WithCancel(lifetime)
	defer cancel()
	bufferedSince, deadline := data.GetBufferedSince(), now()+releaseTimeout
	var probeDone <-chan struct{}
	for probeTime := now() + pieceDelay; bufferedSince != 0; {
		if err := m.config.Cache.LockInode(lifetime, n.parts.Inode); err != nil {
			return err
		} else if data.GetBufferedSince() != bufferedSince {
			mutex.Unlock()
			break
		} else if !n.IsPieceDue() || now() >= deadline {
			err = m.config.Data.PublishBuffer(data, filedata.KeepLock)
			mutex.Unlock()
			return err
		}
		mutex.Unlock()
		if now() >= probeTime && (probeDone == nil || wait.IsClosed(probeDone)) {
			probeDone, probeTime = m.config.Kernel.StartInodeLockProbe(ctx, n.parts.Kernel, opener), now()+pieceDelay
		}
		if err := wait.Sleep(lifetime, kernelcopy.InodeLockPollInterval); err != nil {
			return err
		}
	}
	return nil
}
