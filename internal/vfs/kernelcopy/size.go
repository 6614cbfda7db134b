package kernelcopy

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel zeroes or discards what its page cache has beyond its own size of a file, and writeback would save those zeros.
// It does so at writeback, and at any time after it has taken a different size from a reply. So:
//
//   - A fill is answered only when the kernel's size agrees with the file's.
//   - The node raises the kernel's size itself, which truncates nothing, before a reply reports it.
//   - The kernel must not apply a program's GETATTR or LOOKUP reply with a smaller size. The node's own stat lowers it.
//   - The size in that stat's reply, or in one to SETATTR or LINK, is a size limit until the kernel has finished applying it.
//     The kernel's size does not rise above a limit. A fill waits only if its pages can be dirtied, and only until the
//     truncation is seen to wait for a page. Its pages then inherit the limit, and keep it until they are dropped. No call that has
//     raised the file's size above a limit returns, and no fsync or close after it, before that limit has ended.
//   - A write whose reply is already on its way can still raise the size. So writeback saves no zeros from beyond that limit.

const (
	noSizeLimit = math.MaxUint64
	// sizeLimitTimeout bounds the wait for a limit in a request that may be what keeps it from ending.
	sizeLimitTimeout = 50 * time.Millisecond
)

// KernelSize is the kernel's copy of one file's size. No method waits for the lock of a page.
type KernelSize interface {
	Read() uint64
	// Raise returns once the size has been at least size. It may raise it again until it calls onEnd.
	Raise(size uint64, onEnd func())
	// TryLower starts a stat, and returns once the size is at most size, or that stat has returned.
	TryLower(ctx context.Context, size uint64)
	// DiscardReplies makes the kernel ignore the attributes for all GETATTR and LOOKUP requests that it has sent.
	DiscardReplies()
	// WatchWrite inspects the write of thread whose reply has been sent.
	WatchWrite(thread uint32) kernelcall.Inspector
	Close()
}

// sizeTracking is what the node knows about the kernel's size of a file.
type sizeTracking struct {
	former formerSizes
	// confirmed is 1 plus the kernel's size, or 0 if that may have changed since it was read.
	confirmed atomic.Uint64
	// foreignRaiseCount counts the calls of NoteForeignRaise, and undoneRaiseCount those that a refresh has followed.
	foreignRaiseCount, undoneRaiseCount atomic.Int64
	// ownStats is replaced under the inode's mutex.
	ownStats atomic.Pointer[[]ownStat]
	// lowering is held during KernelSize.TryLower, without any other mutex.
	lowering wait.Mutex
	// runningWriteEnd is an offset to which a running write will raise the size at least, or 0.
	runningWriteEnd atomic.Uint64
	// hasRequestedFill is set before a fill waits for anything.
	hasRequestedFill atomic.Bool
	// isReported means that a reply has carried the size since the inode entered the table.
	isReported atomic.Bool
	extension  runningExtension
	// extensionReply is replaced under the inode's mutex.
	extensionReply atomic.Pointer[extensionReply]
}

// OwnStat is a running stat by this process.
type OwnStat struct {
	Returned         <-chan struct{}
	IsWaitingForPage func() bool
}

// ownStat changes the kernel's size to size before it returns.
type ownStat struct {
	size uint64
	OwnStat
}

func (z *sizeTracking) isConfirmed(size uint64) bool { return z.confirmed.Load() == size+1 }

// noteReport precedes anything that can set the kernel's size to size.
func (z *sizeTracking) noteReport(size uint64) {
	z.former.add(size)
	if !z.isConfirmed(size) {
		z.confirmed.Store(0)
	}
}

func (z *sizeTracking) listRunningStats() (running []ownStat) {
	if stats := z.ownStats.Load(); stats != nil {
		for _, stat := range *stats {
			select {
			case <-stat.Returned:
			default:
				running = append(running, stat)
			}
		}
	}
	return running
}

// getSizeLimit returns the lowest limit, or noSizeLimit.
func (n *File) getSizeLimit() uint64 {
	limit := n.getReplySizeLimit(n.lastReply.Load())
	for _, stat := range n.size.listRunningStats() {
		limit = min(limit, stat.size)
	}
	if pages := n.pages.Load(); pages != nil {
		limit = min(limit, pages.sizeLimit.Load())
	}
	return limit
}

// getPendingWriteEnd returns the size to which the kernel may yet raise its own for a write, or 0. After another
// node's truncation, that can be beyond the end of the file.
func (n *File) getPendingWriteEnd() uint64 {
	end := n.size.runningWriteEnd.Load()
	if reply := n.lastReply.Load(); reply != nil && reply.kind == writeReply {
		return max(end, reply.size.Load()-1)
	}
	return end
}

// removeSizeLimit ends one of the limits below size. The caller must not hold the inode's mutex.
func (m *Manager) removeSizeLimit(ctx context.Context, n *File, size uint64) error {
	return m.watchSizeLimit(ctx, n, size, func(kernelcall.Progress) error { return nil })
}

// watchSizeLimit is removeSizeLimit, but passes each progress of the limit's call to observe, and returns its first error.
func (m *Manager) watchSizeLimit(ctx context.Context, n *File, size uint64, observe func(kernelcall.Progress) error) error {
	if n.getReplySizeLimit(n.lastReply.Load()) < size {
		return m.watchAttributeReply(ctx, n, n.subscription.GetOpener(), observe)
	}
	stats := n.size.listRunningStats()
	if index := slices.IndexFunc(stats, func(stat ownStat) bool { return stat.size < size }); index >= 0 {
		return stats[index].waitForReturn(ctx, observe)
	}
	if pages := n.pages.Load(); pages != nil && pages.sizeLimit.Load() < size {
		if err := m.lockInodeWithoutPages(ctx, n, pageset.RangeFrom(pages.sizeLimit.Load())); err != nil {
			return err
		}
		n.inode.Mutex.Unlock()
	}
	return nil
}

func (o OwnStat) waitForReturn(ctx context.Context, observe func(kernelcall.Progress) error) (err error) {
	for err == nil {
		select {
		case <-o.Returned:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(callInspectionInterval):
			if o.IsWaitingForPage() {
				err = observe(kernelcall.WaitingForPage)
			}
		}
	}
	return err
}

// NeedsSizeCheck precedes a reply with size. It reports whether a fill may race with the kernel's use of that.
func (n *File) NeedsSizeCheck(size uint64) bool {
	n.size.isReported.Store(true)
	n.size.noteReport(size)
	mayRace := n.size.hasRequestedFill.Load() || n.isRefreshDue() || n.getSizeLimit() < size
	if !mayRace || n.size.isConfirmed(size) {
		return false
	}
	return n.subscription.HasReader()
}

// lockWithLatestSize acquires the inode's mutex, and replaces file if this node has seen another size since.
func (m *Manager) lockWithLatestSize(ctx context.Context, n *File, file *metacache.Attributes) error {
	if err := m.config.Cache.LockInode(ctx, n.inode); err != nil {
		return err
	}
	if latest, size := n.content.GetLatestSize(); latest != nil && size != file.Size {
		*file = metacache.GetAttributesOf(latest)
		file.Size = size
		n.AddWritablePages(file)
	}
	n.size.noteReport(file.Size)
	return nil
}

// lockWithoutSizeLimit is lockWithLatestSize after the end of the limits below that size. With hasTimeout, one can remain.
func (m *Manager) lockWithoutSizeLimit(ctx context.Context, n *File, file *metacache.Attributes, hasTimeout bool) error {
	waitContext := ctx
	if hasTimeout {
		var cancel context.CancelFunc
		waitContext, cancel = context.WithTimeout(ctx, sizeLimitTimeout)
		defer cancel()
	}
	for {
		if err := m.lockWithLatestSize(ctx, n, file); err != nil || n.getSizeLimit() >= file.Size || waitContext.Err() != nil {
			return err
		}
		n.inode.Mutex.Unlock()
		if err := m.removeSizeLimit(waitContext, n, file.Size); err != nil && (ctx.Err() != nil || waitContext.Err() == nil) {
			return err
		}
	}
}

// raiseKernelSize requires the inode's mutex, which orders it with truncations and refreshes. It raises the kernel's size to
// the lower of size and the limit, and returns the result.
func (n *File) raiseKernelSize(kernel KernelSize, size uint64) (kernelSize uint64) {
	if kernel.DiscardReplies(); n.keepsOldKernelSize() {
		return size
	}
	if target := min(size, n.getSizeLimit()); kernel.Read() < target {
		n.size.confirmed.Store(0)
		shrinkCount := n.shrinkCount.Load()
		kernel.Raise(target, func() {
			if n.shrinkCount.Load() != shrinkCount {
				n.size.confirmed.Store(0)
				n.mayBeStale.Store(true)
			}
		})
	}
	isStable, raiseCount := n.getSizeLimit() >= size && n.getPendingWriteEnd() <= size, n.size.foreignRaiseCount.Load()
	if kernelSize = kernel.Read(); kernelSize == size && isStable && n.getPendingWriteEnd() <= size {
		if n.size.confirmed.Store(size + 1); n.size.foreignRaiseCount.Load() != raiseCount {
			n.size.confirmed.Store(0)
		}
	}
	return kernelSize
}

// tryLowerKernelSize makes one attempt at a time, because each caller then has the kernel ignore the pending replies.
// The timeout is for a stat that waits for the page of the next caller.
func (n *File) tryLowerKernelSize(ctx context.Context, kernel KernelSize, size uint64) {
	ctx, cancel := context.WithTimeout(ctx, sizeLimitTimeout)
	defer cancel()
	if z := &n.size; kernel.Read() > size && z.lowering.Lock(ctx) == nil {
		defer z.lowering.Unlock()
		if kernel.Read() > size {
			kernel.TryLower(ctx, size)
		}
	}
}

func (m *Manager) openKernelSize(ctx context.Context, n *File) KernelSize {
	return m.config.Kernel.OpenKernelSize(ctx, n.subscription.GetOpener(), n.inode.GetNumber())
}

// SetKernelSize gives the kernel the size of file, which it may replace with newer attributes, and makes it ignore the
// pending replies. Unless mayWait, which the holder of a kernel lock must not set, a limit can keep the kernel's size lower.
func (m *Manager) SetKernelSize(ctx context.Context, n *File, file *metacache.Attributes, mayWait bool) (isLimited bool, err error) {
	kernel := m.openKernelSize(ctx, n)
	if kernel == nil {
		return false, nil
	}
	defer kernel.Close()
	n.tryLowerKernelSize(ctx, kernel, file.Size)
	if err := m.lockWithoutSizeLimit(ctx, n, file, !mayWait); err != nil {
		return false, err
	}
	defer n.inode.Mutex.Unlock()
	file.IsSizeRaised = n.raiseKernelSize(kernel, file.Size) >= file.Size
	return !file.IsSizeRaised || n.getSizeLimit() < file.Size, nil
}

// prepareAttributeReply returns the attributes for a reply that the kernel applies unconditionally, under its lock of the file.
func (m *Manager) prepareAttributeReply(n *File, reply *attributeReply) (metacache.Attributes, error) {
	if n.lastReply.Store(reply); reply.kind != allocationReply {
		n.size.former.clear()
	}
	file, err := m.files.GetAttributesAfterChange(n.inode)
	if err != nil || file.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return file, err
	}
	n.size.former.add(file.Size)
	// A fill that NeedsSizeCheck misses must see the limit.
	if reply.setSize(file.Size); n.tryKeepLockForZeroing(reply, file.Size) {
		return file, nil
	} else if !n.NeedsSizeCheck(file.Size) && !n.needsRaiseForExtension() && n.getRecordedSize(file.Size) == file.Size {
		return file, nil
	}
	reply.size.Store(0)
	kernel := m.openKernelSize(m.incarnation.Lifetime, n)
	if kernel != nil {
		defer kernel.Close()
	}
	if err := m.lockWithoutSizeLimit(m.incarnation.Lifetime, n, &file, reply.kind == truncationReply); err != nil { // See RemoveSizeLimits.
		return metacache.Attributes{}, err
	}
	defer n.inode.Mutex.Unlock()
	if reply.setSize(file.Size); kernel != nil {
		if kernelSize := n.raiseKernelSize(kernel, file.Size); kernelSize < file.Size {
			// The limit that has stopped the raise can end before the kernel's zeroing.
			n.size.extensionReply.Store(&extensionReply{reply: reply, oldSize: kernelSize})
		}
	}
	return file, nil
}

// getRecordedSize returns the size in the newest record seen, or fallback if that lacks buffered writes or shared appends.
func (n *File) getRecordedSize(fallback uint64) uint64 {
	if record := n.inode.GetRecord(); record != nil && !record.SharedAppend && !n.content.HasUnpublishedWrites() {
		return record.Size
	}
	return fallback
}

// listSavedRanges requires the inode's mutex. It returns the parts of a writeback of data at offset that the kernel cannot have
// zeroed, and that were in the file when they were stored.
func (p *Pages) listSavedRanges(offset uint64, data []byte) (saved []pageset.Range) {
	if tail := p.staleTailOffset; tail%pageset.PageBytes != 0 && offset <= tail && tail-offset < uint64(len(data)) {
		pageEnd := min(tail-tail%pageset.PageBytes+pageset.PageBytes-offset, uint64(len(data)))
		return append(p.listSavedRanges(offset, data[:tail-offset]), p.listSavedRanges(offset+pageEnd, data[pageEnd:])...)
	}
	limit := p.sizeLimit.Load()
	for start, end := 0, int(min(limit-min(limit, offset), uint64(len(data)))); start < len(data); start, end = end+1, end+1 {
		for end < len(data) && data[end] != 0 {
			end++
		}
		if end > start {
			saved = append(saved, pageset.Range{Offset: offset + uint64(start), Length: uint64(end - start)})
		}
	}
	return saved
}

// PrepareRefreshReply precedes the reply with file to this process's own stat. It
// replaces a size above a limit with the kernel's, which readKernelSize returns.
func (m *Manager) PrepareRefreshReply(ctx context.Context, n *File, file *metacache.Attributes, readKernelSize func() (size uint64, isKnown bool), stat OwnStat) error {
	z := &n.size
	if !n.subscription.HasReader() {
		z.noteReport(file.Size)
		return nil
	} else if err := m.lockWithLatestSize(ctx, n, file); err != nil {
		return err
	}
	defer n.inode.Mutex.Unlock()
	switch kernelSize, isKnown := readKernelSize(); {
	case isKnown && kernelSize == file.Size:
	case isKnown && kernelSize < file.Size && n.getSizeLimit() < file.Size:
		file.Size = kernelSize
	default:
		if file.Size < kernelSize {
			n.shrinkCount.Add(1)
		}
		z.confirmed.Store(0)
		z.ownStats.Store(new(append(z.listRunningStats(), ownStat{file.Size, stat})))
	}
	return nil
}
