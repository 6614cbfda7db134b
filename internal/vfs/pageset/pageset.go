// Package pageset tracks the pages of one file in the kernel's page cache, and drops them in bounded time.
//
// The kernel locks a page until its fill is answered, and an invalidation waits for each locked page in its range.
// So fills that are answered during an invalidation add pages without end, and fills that are not answered block it.
// Drop answers none, and does not wait for an invalidation that one may block. A fill proves that the kernel has no
// valid page in its range, so Drop removes that range from the set and invalidates the remainder separately.
// The set therefore only shrinks.
//
// Lock order: Set.mutex is taken last, and is not held during any wait.
package pageset

import (
	"context"
	"iter"
	"math/bits"
	"sync"
)

const (
	// PageBytes is the smallest page size of any kernel.
	PageBytes     = 4096
	pagesPerGroup = 64
)

// Range is the bytes of a fill or an invalidation.
type Range struct{ Offset, Length uint64 }

// listGroups yields the index of each group that r overlaps, and the mask of r's pages in it.
func (r Range) listGroups() iter.Seq2[uint64, uint64] {
	return func(yield func(group, mask uint64) bool) {
		for page, end := r.Offset/PageBytes, (r.Offset+r.Length+PageBytes-1)/PageBytes; page < end; {
			count := min(end-page, pagesPerGroup-page%pagesPerGroup)
			if !yield(page/pagesPerGroup, (1<<count-1)<<(page%pagesPerGroup)) {
				return
			}
			page += count
		}
	}
}

// Set contains every valid page that the kernel has of a file, and those that it has evicted since their fill.
// The zero value is empty. It is safe for concurrent use.
type Set struct {
	mutex sync.Mutex
	// groups has a mask of pages for each group that is not empty.
	groups    map[uint64]uint64
	pageCount int
	// drop is set from Drop until ResumeFills.
	drop *drop
}

// CountBytes returns the size of all pages in the set.
func (s *Set) CountBytes() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return uint64(s.pageCount) * PageBytes
}

// NoteFill must be called for each fill before it waits for anything.
func (s *Set) NoteFill(r Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for group, mask := range r.listGroups() {
		if s.setGroup(group, s.groups[group]&^mask); s.drop != nil {
			s.drop.abandonInvalidations(group, mask)
		}
	}
}

// TryAdd adds the pages of a fill that is about to be answered, and returns nil. During a drop it instead returns a
// Suspension, which the caller waits for and passes to its next attempt as previous.
func (s *Set) TryAdd(r Range, previous *Suspension) *Suspension {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drop != nil && (previous == nil || previous.drop != s.drop) {
		return s.drop.suspendFill()
	}
	for group, mask := range r.listGroups() {
		if s.setGroup(group, s.groups[group]|mask); s.drop != nil {
			s.drop.queuePages(pages{group, mask})
		}
	}
	return nil
}

// setGroup requires mutex.
func (s *Set) setGroup(group, mask uint64) {
	s.pageCount += bits.OnesCount64(mask) - bits.OnesCount64(s.groups[group])
	switch {
	case mask == 0:
		delete(s.groups, group)
	case s.groups == nil:
		s.groups = map[uint64]uint64{group: mask}
	default:
		s.groups[group] = mask
	}
}

// Suspension is a fill that waits for a drop.
type Suspension struct {
	drop    *drop
	resumed chan struct{}
}

// Wait returns when the fill is to be tried again.
func (s *Suspension) Wait(ctx context.Context) error {
	select {
	case <-s.resumed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
