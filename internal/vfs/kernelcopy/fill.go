package kernelcopy

import (
	"cmp"
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/internal/wait"
)

// pendingWriteTimeout is how long a fill waits for an unanswered write that will raise the kernel's size beyond the file's. The fill
// is then answered under a size limit, and the write drops its pages before the reply.
const pendingWriteTimeout = 500 * time.Millisecond

// ErrRefusedSplice fails the fill of a splice that would return zeros after the end of the file. The call can be repeated.
const ErrRefusedSplice = syscall.EINTR

var errWaitingForPage = errors.New("the call that changes the kernel's size waits for a page")

// fillSizeCheck makes the kernel's size agree with the file's for one fill; see size.go.
type fillSizeCheck struct {
	manager *Manager
	file    *File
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
	// isAwaitingLimit and isAwaitingReply tell prepareRetry which call keeps the two sizes apart.
	isAwaitingLimit, isAwaitingReply bool
	// blocksCall means that the latest wait has seen that call wait for a page, which can be that of the fill.
	blocksCall bool
}

func (c *fillSizeCheck) close() {
	if c.kernel != nil {
		c.kernel.Close()
	}
}

// measureWait starts the wait with its first call.
func (c *fillSizeCheck) measureWait() time.Duration {
	now := c.manager.incarnation.Now()
	c.waitStart = cmp.Or(c.waitStart, now)
	return now - c.waitStart
}

// tryAllowPadding reports whether the fill may be answered under too large a size. mayBlockCall means that it must not wait any longer.
func (c *fillSizeCheck) tryAllowPadding(mayBlockCall bool) bool {
	c.needsPadding = mayBlockCall && !c.allowsPadding
	return mayBlockCall && c.allowsPadding
}

// mayBlockWrite reports whether a pending write will drop the fill's pages before it raises the kernel's size, and may be waiting
// for them. After its reply, the kernel invalidates its range.
func (c *fillSizeCheck) mayBlockWrite() bool {
	if reply := c.file.lastReply.Load(); reply != nil && reply.kind == writeReply {
		return c.blocksCall
	}
	return c.measureWait() >= pendingWriteTimeout
}

// isSatisfied requires the inode's mutex and a lock. It reports whether the fill can be answered.
func (c *fillSizeCheck) isSatisfied(pages *Pages) bool {
	n := c.file
	pages.noteTailFill(c.offset, c.end)
	c.isAwaitingLimit, c.isAwaitingReply = false, false
	if c.isAwaitingZeroing = n.mayZeroNewerData(c.offset, c.end); c.isAwaitingZeroing {
		return false
	}
	size, limit := n.content.GetWorkingRecord().Size, n.getSizeLimit()
	// A write waits for the node's running stats, which may be waiting for this page. It then drops the pages beyond their limit.
	mayOutgrowPage := c.end > size && n.getPendingWriteEnd() > size
	if c.isAwaitingWrite = mayOutgrowPage && len(n.size.listRunningStats()) == 0 && !c.tryAllowPadding(c.mayBlockWrite()); c.isAwaitingWrite {
		return false
	} else if !mayOutgrowPage && n.size.isConfirmed(size) && limit >= size && c.end < size+pageset.PageBytes {
		return true
	} else if !c.isOpened {
		return false
	}
	// A file that the node cannot reach has no descriptors. A refresh still raises its size, and a short fill lowers it.
	if reply := n.lastReply.Load(); c.kernel != nil {
		// The kernel is about to take the size of reply. It ignores a stat until a truncation or fallocate has dropped its pages.
		if kernelSize, expected := n.raiseKernelSize(c.kernel, size), min(size, n.getReplySizeLimit(reply)); kernelSize > expected && c.end > expected {
			if c.isAwaitingReply = reply.mayBeDroppingPages(kernelSize); !c.isAwaitingReply || !c.tryAllowPadding(c.blocksCall) {
				return false
			}
		}
	}
	// Beyond a limit, the kernel would zero a store or omit it from writeback.
	isLimited := limit < min(size, c.end)
	if c.isAwaitingLimit = isLimited && n.content.AllowsWritableMapping() && !c.blocksCall; c.isAwaitingLimit {
		return false
	} else if mayOutgrowPage || isLimited {
		pages.lowerSizeLimit(min(limit, size))
		n.mayBeStale.Store(true)
		c.manager.config.Subscriptions.SubscribeInBackground(n.subscription) // The refresh drops the pages.
	}
	return true
}

// prepareRetry follows a failure of isSatisfied for a file of size bytes. The caller must not hold the inode's mutex.
func (c *fillSizeCheck) prepareRetry(ctx context.Context, size uint64) error {
	m, n := c.manager, c.file
	switch {
	case c.isAwaitingZeroing:
		return c.waitForZeroing(ctx)
	case c.needsPadding && c.isReadahead:
		return ErrRefusedReadahead
	case c.needsPadding && IsSpliceFill(ctx):
		return ErrRefusedSplice
	case c.needsPadding && c.offset >= size:
		return syscall.ENXIO // The fault is beyond the end of the file, and gets SIGBUS.
	case c.needsPadding:
		c.needsPadding, c.allowsPadding = false, true
		return ctx.Err()
	case !c.isOpened:
		c.kernel, c.isOpened = m.openKernelSize(ctx, n), true
		return ctx.Err()
	case c.isReadahead && c.measureWait() > sizeLimitTimeout:
		return ErrRefusedReadahead
	case c.isAwaitingWrite && n.size.runningWriteEnd.Load() > size:
		return wait.Sleep(ctx, InodeLockPollInterval)
	}
	defer n.StartTruncationWait()()
	waitForReply := func(ctx context.Context, observe func(kernelcall.Progress) error) error {
		return m.watchAttributeReply(ctx, n, n.subscription.GetOpener(), observe)
	}
	switch {
	case c.isAwaitingWrite:
		if reply := n.lastReply.Load(); c.kernel != nil && reply != nil && reply.kind == writeReply {
			reply.inspector.CompareAndSwap(nil, new(c.kernel.WatchWrite(reply.thread)))
		}
		return c.waitUnlessBlocking(ctx, waitForReply)
	case c.isAwaitingLimit || n.getReplySizeLimit(n.lastReply.Load()) < size:
		return c.waitUnlessBlocking(ctx, func(ctx context.Context, observe func(kernelcall.Progress) error) error {
			return m.watchSizeLimit(ctx, n, size, observe)
		})
	case c.isAwaitingReply && c.attemptCount > 0:
		c.attemptCount = 0
		return c.waitUnlessBlocking(ctx, waitForReply)
	default:
		if c.attemptCount++; wait.Backoff(ctx, c.attemptCount-1) == nil {
			n.tryLowerKernelSize(ctx, c.kernel, size)
		}
	}
	return ctx.Err()
}

// waitUnlessBlocking runs waitForCall until that call is seen to wait for a page, and sets blocksCall. Only readahead has a timeout.
func (c *fillSizeCheck) waitUnlessBlocking(ctx context.Context, waitForCall func(context.Context, func(kernelcall.Progress) error) error) error {
	waitContext := ctx
	if c.isReadahead {
		var cancel context.CancelFunc
		waitContext, cancel = context.WithTimeout(ctx, sizeLimitTimeout)
		defer cancel()
	}
	err := waitForCall(waitContext, func(progress kernelcall.Progress) error {
		if progress == kernelcall.WaitingForPage {
			return errWaitingForPage
		}
		return nil
	})
	if c.blocksCall = errors.Is(err, errWaitingForPage); c.blocksCall || waitContext.Err() != nil {
		return ctx.Err()
	}
	return err
}

// waitForZeroing returns once the kernel has applied the reply to a fallocate.
func (c *fillSizeCheck) waitForZeroing(ctx context.Context) error {
	if c.isReadahead {
		return ErrRefusedReadahead
	}
	limited, cancel := context.WithTimeout(ctx, zeroedFillTimeout)
	defer cancel()
	if c.manager.waitForAttributeReply(limited, c.file, c.file.subscription.GetOpener()) != nil {
		return cmp.Or(ctx.Err(), errUnappliedZeroing)
	}
	return nil
}

type spliceCheckKey struct{}

// WithSpliceCheck returns a context for ReadPages, under which no limit refuses a fill if isSplice reports true.
func WithSpliceCheck(ctx context.Context, isSplice func() bool) context.Context {
	return context.WithValue(ctx, spliceCheckKey{}, isSplice)
}

// IsSpliceFill calls the function of WithSpliceCheck, if any.
func IsSpliceFill(ctx context.Context) bool {
	isSplice, isSet := ctx.Value(spliceCheckKey{}).(func() bool)
	return isSet && isSplice()
}

// ErrRefusedReadahead fails a fill that no program waits for. The kernel ignores it, and reads such a page again when a program needs it.
const ErrRefusedReadahead = syscall.EAGAIN

// StartFill reports whether fill is readahead. One that a program waits for has one page, or repeats a part of a refused one.
func (n *File) StartFill(fill pageset.Range) (isReadahead bool) {
	isReadahead = fill.Length > uint64(os.Getpagesize()) && !n.refusedPages.Overlaps(pageset.Range{Offset: fill.Offset, Length: 1})
	n.refusedPages.NoteFill(fill)
	return isReadahead
}

// NoteRefusedFill precedes a reply with ErrRefusedReadahead.
func (n *File) NoteRefusedFill(fill pageset.Range) { n.refusedPages.TryAdd(fill, nil) }

// HasRequestedFill reports whether a fill has begun since the inode entered the table.
func (n *File) HasRequestedFill() bool { return n.size.hasRequestedFill.Load() }
