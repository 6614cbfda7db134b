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
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"
)

const (
	// PageBytes is the smallest page size of any kernel.
	PageBytes     = 4096
	pagesPerGroup = 64
	// RegionBytes is the unit of ListFilledRegions.
	RegionBytes = 1 << 30
)

// Range is the bytes of a fill or an invalidation.
type Range struct{ Offset, Length uint64 }

// RangeFrom returns the bytes from offset to the largest size of a file.
func RangeFrom(offset uint64) Range { return Range{offset, math.MaxInt64 - offset} }

func (r Range) getPageBounds() (first, end uint64) {
	if r.Length == 0 {
		return 0, 0
	}
	return r.Offset / PageBytes, (r.Offset + r.Length + PageBytes - 1) / PageBytes
}

// getMask returns r's pages in group.
func (r Range) getMask(group uint64) uint64 {
	first, end := r.getPageBounds()
	if first, end = max(first, group*pagesPerGroup), min(end, (group+1)*pagesPerGroup); first >= end {
		return 0
	}
	return (1<<(end-first) - 1) << (first % pagesPerGroup)
}

// listGroups yields the index of each group that r overlaps, and the mask of r's pages in it.
func (r Range) listGroups() iter.Seq2[uint64, uint64] {
	return func(yield func(group, mask uint64) bool) {
		first, end := r.getPageBounds()
		for group := first / pagesPerGroup; group*pagesPerGroup < end && yield(group, r.getMask(group)); {
			group++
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
	// filledRegions has the offset of each region in which the set has ever had a page.
	filledRegions map[uint64]bool
	// drop is set from Drop until ResumeFills.
	drop *drop
}

// CountBytes returns the size of all pages in the set.
func (s *Set) CountBytes() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return uint64(s.pageCount) * PageBytes
}

// ListFilledRegions returns the offset of each RegionBytes in which the set has ever had a page, in any order.
func (s *Set) ListFilledRegions() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.filledRegions))
}

// Overlaps reports whether the set has a page of r.
func (s *Set) Overlaps(r Range) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.listPages(r)) > 0
}

// listPages requires mutex. It returns the set's pages of r in any order.
func (s *Set) listPages(r Range) (found []pages) {
	groups := r.listGroups()
	if r.Length/(pagesPerGroup*PageBytes) > uint64(len(s.groups)) {
		groups = maps.All(s.groups)
	}
	for group := range groups {
		if mask := s.groups[group] & r.getMask(group); mask != 0 {
			found = append(found, pages{group, mask})
		}
	}
	return found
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

// TryAdd adds the pages of a fill that is about to be answered, and returns nil. During a drop of any of them it instead returns a
// Suspension, which the caller waits for and passes to its next attempt as previous.
func (s *Set) TryAdd(r Range, previous *Suspension) *Suspension {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drop != nil && s.drop.overlaps(r) && (previous == nil || previous.drop != s.drop) {
		return s.drop.suspendFill()
	} else if s.filledRegions == nil {
		s.filledRegions = map[uint64]bool{}
	}
	for group, mask := range r.listGroups() {
		s.filledRegions[group*pagesPerGroup*PageBytes&^(RegionBytes-1)] = true
		if s.setGroup(group, s.groups[group]|mask); s.drop != nil {
			s.drop.queuePages(pages{group, mask & s.drop.dropped.getMask(group)})
		}
	}
	return nil
}

// setGroup requires mutex.
func (s *Set) setGroup(group, mask uint64) {
	s.pageCount += bits.OnesCount64(mask) - bits.OnesCount64(s.groups[group])
	if d := s.drop; d != nil {
		d.pageCount += bits.OnesCount64(mask&d.dropped.getMask(group)) - bits.OnesCount64(s.groups[group]&d.dropped.getMask(group))
	}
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
