package vfs

import (
	"cmp"
	"context"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/internal/wait"
)

// pageLockTimeout is how long a fill waits for a call that will change the kernel's size, and that may be waiting for the
// lock of its page. A splice would return the padding of that page, so its fill then fails with EINTR. Any other is
// answered, because the error would be SIGBUS. It also bounds needsLimitWait.
const pageLockTimeout = 500 * time.Millisecond

// fillSizeCheck makes the kernel's size agree with the file's for one fill; see kernel_size.go.
type fillSizeCheck struct {
	session *session
	inode   *inode
	// offset and end are those of the fill.
	offset, end uint64
	isReadahead bool
	// isAwaitingZeroing is the result of mayZeroNewerData.
	isAwaitingZeroing bool
	// needsPadding means that only the refusal of a splice remains to be ruled out, which sets allowsPadding.
	needsPadding, allowsPadding bool
	// kernel is nil until isOpened, and if the file cannot be reached.
	kernel   KernelSize
	isOpened bool
	// waitStart is the time at which the kernel's size was first too large, or about to become so by a write.
	waitStart       time.Duration
	isAwaitingWrite bool
	attemptCount    int
	// awaitedReply has been the last reply since replyWaitStart.
	awaitedReply   *attributeReply
	replyWaitStart time.Duration
	// limitWaitStart is the time of the first call of needsLimitWait.
	limitWaitStart time.Duration
}

func (c *fillSizeCheck) close() {
	if c.kernel != nil {
		c.kernel.Close()
	}
}

// measureWait starts the wait with its first call.
func (c *fillSizeCheck) measureWait() time.Duration {
	now := c.session.Now()
	c.waitStart = cmp.Or(c.waitStart, now)
	return now - c.waitStart
}

func (c *fillSizeCheck) measureReplyWait(reply *attributeReply) time.Duration {
	if c.awaitedReply != reply {
		c.awaitedReply, c.replyWaitStart = reply, c.session.Now()
	}
	return c.session.Now() - c.replyWaitStart
}

// tryAllowPadding reports whether the fill may be answered under too large a size after waitTime.
func (c *fillSizeCheck) tryAllowPadding(waitTime time.Duration) bool {
	isExpired := waitTime >= pageLockTimeout
	c.needsPadding = isExpired && !c.allowsPadding
	return isExpired && c.allowsPadding
}

// needsLimitWait is for a fill with data beyond a size limit, where the kernel would zero a store or omit it from writeback.
// The timeout ends a deadlock with a truncation or write that holds the kernel's lock of the file, and waits for the fill's page.
func (c *fillSizeCheck) needsLimitWait() bool {
	now := c.session.Now()
	c.limitWaitStart = cmp.Or(c.limitWaitStart, now)
	return c.inode.allowsWritableMapping() && now-c.limitWaitStart < pageLockTimeout
}

// isSatisfied requires the inode's mutex and a lock. It reports whether the fill can be answered.
func (c *fillSizeCheck) isSatisfied(pages *kernelPages) bool {
	n := c.inode
	if c.isAwaitingZeroing = n.mayZeroNewerData(c.offset, c.end); c.isAwaitingZeroing {
		return false
	}
	size, limit := n.getWorkingRecord().Size, n.getSizeLimit()
	// A write waits for the node's running stats, which may be waiting for this page. It then drops the pages beyond their limit.
	mayOutgrowPage := c.end > size && n.getPendingWriteEnd() > size
	if c.isAwaitingWrite = mayOutgrowPage && len(n.kernel.size.listRunningStats()) == 0 && !c.tryAllowPadding(c.measureWait()); c.isAwaitingWrite {
		return false
	} else if !mayOutgrowPage && n.kernel.size.isConfirmed(size) && limit >= size && c.end < size+pageset.PageBytes {
		return true
	} else if c.kernel == nil {
		return c.isOpened
	}
	kernelSize, reply := n.raiseKernelSize(c.kernel, size), n.kernel.lastReply.Load()
	// The kernel is about to take the size of reply. It ignores a stat until a truncation or fallocate has dropped its pages.
	if expected := min(size, n.getReplySizeLimit(reply)); kernelSize > expected && c.end > expected {
		if waitTime := c.measureReplyWait(reply); !reply.mayBeDroppingPages(kernelSize) || !c.tryAllowPadding(waitTime) {
			return false
		}
	}
	if isLimited := limit < min(size, c.end); isLimited && c.needsLimitWait() {
		return false
	} else if mayOutgrowPage || isLimited {
		pages.sizeLimit.Store(min(limit, size, pages.sizeLimit.Load()))
		n.kernel.mayBeStale.Store(true)
		c.session.subscribeInBackground(n) // The refresh drops the pages.
	}
	return true
}

// prepareRetry follows a failure of isSatisfied for a file of size bytes. The caller must not hold the inode's mutex.
func (c *fillSizeCheck) prepareRetry(ctx context.Context, size uint64) error {
	s, n := c.session, c.inode
	switch {
	case c.isAwaitingZeroing:
		return c.waitForZeroing(ctx)
	case c.needsPadding && isSpliceFill(ctx):
		return syscall.EINTR
	case c.needsPadding:
		c.needsPadding, c.allowsPadding = false, true
		return ctx.Err()
	case !c.isAwaitingWrite && !c.isOpened:
		c.kernel, c.isOpened = s.openKernelSize(ctx, n), true
		return ctx.Err()
	case c.isReadahead && c.measureWait() > sizeLimitTimeout:
		return errRefusedReadahead
	case c.isAwaitingWrite && n.kernel.size.runningWriteEnd.Load() > size:
		return wait.Sleep(ctx, inodeLockPollInterval)
	}
	defer n.startTruncationWait()()
	if c.isAwaitingWrite || n.getReplySizeLimit(n.kernel.lastReply.Load()) < size {
		limited, cancel := context.WithTimeout(ctx, sizeLimitTimeout)
		defer cancel()
		_ = s.waitForAttributeReply(limited, n, n.kernel.subscription.getOpener()) // The next attempt sees the outcome.
	} else if c.attemptCount++; wait.Backoff(ctx, c.attemptCount-1) == nil {
		n.tryLowerKernelSize(ctx, c.kernel, size)
	}
	return ctx.Err()
}

// waitForZeroing returns once the kernel has applied the reply to a fallocate.
func (c *fillSizeCheck) waitForZeroing(ctx context.Context) error {
	if c.isReadahead {
		return errRefusedReadahead
	}
	limited, cancel := context.WithTimeout(ctx, zeroedFillTimeout)
	defer cancel()
	go c.inode.pollInodeLockCheck(limited) // The check can block during its thread's execve, so the fill does not wait for it.
	if c.session.waitForAttributeReply(limited, c.inode, c.inode.kernel.subscription.getOpener()) != nil {
		return cmp.Or(ctx.Err(), errUnappliedZeroing)
	}
	return nil
}
