package kernelcopy

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/filereader"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// PageUseTime is how long a recall leaves a file's pages in the kernel after the latest fill, so that the threads
	// that waited for them can use them, but for no longer than maxPageHoldTime after the first.
	PageUseTime     = time.Millisecond
	maxPageHoldTime = 50 * time.Millisecond
	// LockUseTime is PageUseTime after the grant or release of an advisory lock. A database accesses its mapped index
	// between those calls, and would otherwise lose the pages several times in each transaction.
	LockUseTime = 5 * time.Millisecond
)

// Pages is what the kernel's page cache has of a file under one lock.
type Pages struct {
	pageset.Set
	firstFillAt      time.Duration
	usedUntil        atomic.Int64
	runningCallCount atomic.Int32
	hasExpiredPages  atomic.Bool
	// invalidationCount rises before an invalidated page leaves the set. The writeback of the first awaitedInvalidationCount has arrived.
	invalidationCount, awaitedInvalidationCount atomic.Int64
	repairState
	// sizeLimit is the offset from which the kernel may zero pages, or noSizeLimit. It is written under the inode's mutex.
	sizeLimit atomic.Uint64
	// staleTailOffset is the size before an extension, until the next fill of its page, and otherwise 0. The inode's mutex guards it.
	staleTailOffset uint64
	// storeTime is the modification time of the stores that the record lacks, or 0.
	storeTime atomic.Int64
}

// HasPages reports whether the kernel may hold pages that were filled under the current lock.
func (n *File) HasPages() bool { return n.pages.Load() != nil }

// NoteExpiredPages records that the kernel has dropped pages that were filled for a splice.
func (n *File) NoteExpiredPages() {
	if pages := n.pages.Load(); pages != nil {
		pages.hasExpiredPages.Store(true)
	}
}

// MayHaveDirtyPages requires mutex. A writable mapping keeps its handle open, and needs one that can also read.
func (n *File) MayHaveDirtyPages() bool {
	return n.inode.GetMode() == metacache.Exclusive && n.HasPages() && n.content.AllowsWritableMapping()
}

// AddPages returns with the inode's mutex held, and with a lock whose release drops the pages of fill.
func (m *Manager) AddPages(ctx context.Context, n *File, fill pageset.Range, isReadahead bool) (*Pages, error) {
	if pages := n.pages.Load(); pages != nil {
		pages.NoteFill(fill)
	}
	n.size.hasRequestedFill.Store(true)
	check := fillSizeCheck{manager: m, file: n, offset: fill.Offset, end: fill.Offset + fill.Length, isReadahead: isReadahead}
	defer check.close()
	for suspension := (*pageset.Suspension)(nil); ; {
		err := m.files.LockForPageFill(ctx, n.inode)
		if err != nil {
			return nil, err
		}
		if !n.HasPages() {
			pages := &Pages{firstFillAt: m.incarnation.Now()}
			pages.sizeLimit.Store(noSizeLimit)
			n.pages.Store(pages)
		}
		switch pages := n.pages.Load(); {
		case n.content.HasPendingAppends(): // A later append sees the pages.
			n.inode.Mutex.Unlock()
		case !check.isSatisfied(pages):
			size, finish := n.content.GetWorkingRecord().Size, m.StartPageUse(pages)
			n.inode.Mutex.Unlock()
			err = check.prepareRetry(ctx, size)
			finish(PageUseTime)
		default:
			if suspension = pages.TryAdd(fill, suspension); suspension == nil {
				return pages, nil
			}
			n.inode.Mutex.Unlock()
			err = suspension.Wait(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
}

// StartPageUse delays the recall of pages, which may be nil, until useTime after the call of finish.
func (m *Manager) StartPageUse(pages *Pages) (finish func(useTime time.Duration)) {
	if pages == nil {
		return func(time.Duration) {}
	}
	pages.runningCallCount.Add(1)
	return func(useTime time.Duration) {
		monotonic.RaiseTo(&pages.usedUntil, int64(m.incarnation.Now()+useTime))
		pages.runningCallCount.Add(-1)
	}
}

// WaitForPageUse delays a recall, so that each node makes progress when several map a file in conflict.
func (m *Manager) WaitForPageUse(n *File) {
	for pages := n.pages.Load(); pages != nil && m.incarnation.Now() < pages.firstFillAt+maxPageHoldTime; {
		delay := PageUseTime
		if pages.runningCallCount.Load() == 0 {
			delay = time.Duration(pages.usedUntil.Load()) - m.incarnation.Now()
		}
		if delay <= 0 || wait.Sleep(m.incarnation.Lifetime, delay) != nil {
			return
		}
	}
}

// NoteRefill requires mutex and a lock. The kernel fills a page only after it has dropped the old one.
func (n *File) NoteRefill(offset uint64, length int) {
	if n.stalePagePasses.Load() == 0 {
		return
	}
	if n.refilledPages == nil {
		n.refilledPages = map[uint64]bool{}
	}
	for position := range uint64(length+pageset.PageBytes-1) / pageset.PageBytes {
		n.refilledPages[offset/pageset.PageBytes+position] = true
	}
}

// mayHaveStalePage requires mutex.
func (n *File) mayHaveStalePage(offset uint64, length int) bool {
	for position := offset; position < offset+uint64(length) && n.stalePagePasses.Load() > 0; position += pageset.PageBytes {
		if !n.refilledPages[position/pageset.PageBytes] {
			return true
		}
	}
	return false
}

// AddWritablePages counts the pages that may be dirty in attributes.Blocks, or archivers would take them for holes.
// It also adds the time of their stores.
func (n *File) AddWritablePages(attributes *metacache.Attributes) {
	if pages := n.pages.Load(); pages != nil && n.inode.GetMode() == metacache.Exclusive {
		advanceToStore(&attributes.ModifyTime, &attributes.ChangeTime, pages.storeTime.Load())
		estimate := min(attributes.Blocks+meta.CountBlocks(int(pages.CountBytes())), meta.CountBlocks(int(attributes.Size)))
		attributes.Blocks = max(attributes.Blocks, estimate)
	}
}

// GetPages returns nil unless HasPages.
func (n *File) GetPages() *Pages { return n.pages.Load() }

// MayHaveStalePages reports whether the kernel may hold pages from a lock that was lost.
func (n *File) MayHaveStalePages() bool { return n.stalePagePasses.Load() > 0 }

// NeedsRelease reports whether the exclusive lock should end because only that proves that no page is dirty. Without a writable handle,
// a truncation by path has left the lock.
func (n *File) NeedsRelease(hasWriter bool) bool {
	pages := n.pages.Load()
	if pages == nil || n.inode.GetMode() != metacache.Exclusive || pages.runningCallCount.Load() > 0 {
		return false
	}
	return pages.hasExpiredPages.Load() || (!hasWriter && n.startedTruncations.Load() == n.finishedTruncations.Load())
}

// NoteUnlock requires the inode's Mutex, and follows the end of its lock.
func (n *File) NoteUnlock() { n.refilledPages = nil }

// Writeback is what the node saves of the pages that the kernel has sent.
type Writeback struct {
	Pages *Pages
	Saved []pageset.Range
}

// AcceptWriteback requires the inode's Mutex. It reports false unless data, which lies at offset, was filled under the present exclusive lock.
func (n *File) AcceptWriteback(offset uint64, data []byte) (_ Writeback, isCurrent bool) {
	pages := n.pages.Load()
	if n.inode.GetMode() != metacache.Exclusive || pages == nil || n.mayHaveStalePage(offset, len(data)) {
		return Writeback{}, false
	}
	pages.NoteWriteback()
	return Writeback{pages, pages.listSavedRanges(offset, filereader.ClampToSize(data, offset, n.content.GetWorkingRecord().Size))}, true
}
