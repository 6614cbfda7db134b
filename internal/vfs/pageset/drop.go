package pageset

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// maxInvalidations run at once, because each writes back one dirty page at a time.
	maxInvalidations = 8

	// Readahead and writeback share a limited number of requests in the kernel. If suspended fills hold all of
	// them, an invalidation waits for a request that cannot be sent. So one fill is answered after each stall:
	// of minStallTimeout, doubling, once minSaturatingFills are suspended, and otherwise of maxStallTimeout.
	minSaturatingFills = 256
	minStallTimeout    = time.Millisecond
	maxStallTimeout    = time.Second
)

// pages is a subset of one group.
type pages struct{ group, mask uint64 }

// invalidation has the pages that are gone when it returns.
type invalidation struct {
	pages
	// isAbandoned means that it may be blocked until ResumeFills, so its pages were queued again.
	isAbandoned bool
}

// drop is guarded by Set.mutex.
type drop struct {
	// pageCount is the number of the set's pages in dropped.
	dropped   Range
	pageCount int
	queue     []pages
	running   []*invalidation
	// activeCount is the number of running invalidations that are not abandoned.
	activeCount  int
	suspensions  []*Suspension
	stallTimeout time.Duration
	changed      chan struct{}
}

// Drop suspends the fills of dropped until ResumeFills, and returns once the set has no page of it. invalidate writes back and
// drops a range, and can still be running after ResumeFills. Calls of Drop and ResumeFills must not overlap, and dropped
// must stay the same until ResumeFills.
func (s *Set) Drop(ctx context.Context, dropped Range, invalidate func(Range)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drop == nil {
		s.drop = &drop{dropped: dropped, queue: s.listPages(dropped), stallTimeout: minStallTimeout, changed: make(chan struct{}, 1)}
		slices.SortFunc(s.drop.queue, func(x, y pages) int { return cmp.Compare(x.group, y.group) })
		for _, queued := range s.drop.queue {
			s.drop.pageCount += bits.OnesCount64(queued.mask)
		}
	}
	for d := s.drop; d.pageCount > 0 && ctx.Err() == nil; {
		s.startInvalidations(d, invalidate)
		timeout := maxStallTimeout
		if len(d.suspensions) >= minSaturatingFills {
			timeout = d.stallTimeout
		}
		s.mutex.Unlock()
		isStalled := false
		select {
		case <-d.changed:
		case <-ctx.Done():
		case <-time.After(timeout):
			isStalled = true
		}
		if s.mutex.Lock(); isStalled {
			d.resumeFills(min(len(d.suspensions), 1))
			d.stallTimeout = min(2*d.stallTimeout, maxStallTimeout)
		}
	}
	return ctx.Err()
}

// ResumeFills ends the suspension that Drop began, if any.
func (s *Set) ResumeFills() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drop != nil {
		s.drop.resumeFills(len(s.drop.suspensions))
		s.drop = nil
	}
}

// NoteWriteback tells a drop that it is not stalled.
func (s *Set) NoteWriteback() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drop != nil {
		s.drop.stallTimeout = minStallTimeout
		wait.Signal(s.drop.changed)
	}
}

// startInvalidations requires mutex. Each invalidation covers one run of consecutive pages.
func (s *Set) startInvalidations(d *drop, invalidate func(Range)) {
	for d.activeCount < maxInvalidations && len(d.queue) > 0 {
		next := &d.queue[0]
		mask := next.mask & s.groups[next.group]
		if mask == 0 {
			d.queue = d.queue[1:]
			continue
		}
		first := bits.TrailingZeros64(mask)
		count := bits.TrailingZeros64(^(mask >> first))
		started := &invalidation{pages: pages{next.group, (1<<count - 1) << first}}
		r := Range{(next.group*pagesPerGroup + uint64(first)) * PageBytes, uint64(count) * PageBytes}
		next.mask = mask &^ started.mask
		d.running, d.activeCount = append(d.running, started), d.activeCount+1
		go func() {
			invalidate(r)
			s.finishInvalidation(d, started)
		}()
	}
}

func (s *Set) finishInvalidation(d *drop, finished *invalidation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drop != d {
		return // Its pages may have been filled again.
	}
	s.setGroup(finished.group, s.groups[finished.group]&^finished.mask)
	d.running = slices.DeleteFunc(d.running, func(other *invalidation) bool { return other == finished })
	if !finished.isAbandoned {
		d.activeCount--
	}
	wait.Signal(d.changed)
}

// abandonInvalidations replaces those that overlap the locked pages of a fill.
func (d *drop) abandonInvalidations(group, mask uint64) {
	for _, running := range d.running {
		if running.group != group || running.mask&mask == 0 {
			continue
		}
		if running.mask &^= mask; !running.isAbandoned {
			running.isAbandoned, d.activeCount = true, d.activeCount-1
			d.queuePages(running.pages)
		}
	}
	wait.Signal(d.changed)
}

func (d *drop) overlaps(r Range) bool {
	first, end := r.getPageBounds()
	droppedFirst, droppedEnd := d.dropped.getPageBounds()
	return first < droppedEnd && droppedFirst < end
}

func (d *drop) queuePages(p pages) {
	d.queue = append(d.queue, p)
	wait.Signal(d.changed)
}

func (d *drop) suspendFill() *Suspension {
	suspension := &Suspension{d, make(chan struct{})}
	d.suspensions = append(d.suspensions, suspension)
	wait.Signal(d.changed)
	return suspension
}

func (d *drop) resumeFills(count int) {
	for _, suspension := range d.suspensions[:count] {
		close(suspension.resumed)
	}
	d.suspensions = d.suspensions[count:]
}
