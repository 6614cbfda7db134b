package readlease

import (
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/prefetch"
)

// maxEndedRanges is how many completed range deletions a WriteTracker remembers one by one.
const maxEndedRanges = 16

// KeySet identifies the keys that one request may write. It does not refer to the request's memory.
type KeySet struct {
	hashes []uint64
	ranges []wire.Span
}

// Add adds the keys of span.
func (set *KeySet) Add(span wire.Span) {
	if span.End == "" {
		set.hashes = append(set.hashes, hashKey(span.Key))
	} else {
		set.ranges = append(set.ranges, wire.Span{Key: strings.Clone(span.Key), End: strings.Clone(span.End)})
	}
}

// AddWrites adds what any branch of request writes.
func (set *KeySet) AddWrites(request *wire.Operation) {
	if request.Kind == wire.KindPut || request.Kind == wire.KindDeleteRange {
		set.Add(request.Span)
	}
	for _, branch := range [...][]wire.Operation{request.Success, request.Failure} {
		for index := range branch {
			set.AddWrites(&branch[index])
		}
	}
}

// Reset empties the set and keeps its memory.
func (set *KeySet) Reset() { set.hashes, set.ranges = set.hashes[:0], nil }

func hashKey(key string) uint64 { return xxhash.Sum64String(key) }

func isInRanges(key string, ranges []wire.Span) bool {
	return slices.ContainsFunc(ranges, func(span wire.Span) bool {
		start, end := span.Bounds()
		return key >= start && (end == "" || key < end)
	})
}

// Mark is a position in the order in which writes end.
type Mark uint64

type slot struct {
	tag          uint32
	pendingCount int32
	lastEnd      Mark
}

func (s *slot) isWrittenSince(mark Mark) bool { return s.pendingCount > 0 || s.lastEnd > mark }

// bucket has a slot for each of its most recently written keys, and shared stands for all others.
type bucket struct {
	mutex  sync.Mutex
	slots  [3]slot
	shared slot
}

func getTag(hash uint64) uint32 { return uint32(hash >> 32) }

func (b *bucket) beginWrite(tag uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	oldest := &b.shared
	for index := range b.slots {
		if s := &b.slots[index]; s.tag == tag {
			s.pendingCount++
			return
		} else if s.pendingCount == 0 && (oldest == &b.shared || s.lastEnd < oldest.lastEnd) {
			oldest = s
		}
	}
	if oldest != &b.shared {
		b.shared.lastEnd, *oldest = max(b.shared.lastEnd, oldest.lastEnd), slot{tag: tag}
	}
	oldest.pendingCount++
}

// endWrite prefers the key's own slot, so a write of the key that is still pending stays counted in shared.
func (b *bucket) endWrite(tag uint32, end Mark) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	counter := b.findSlot(tag)
	if counter.pendingCount == 0 {
		counter = &b.shared
	}
	counter.pendingCount, counter.lastEnd = counter.pendingCount-1, max(counter.lastEnd, end)
}

func (b *bucket) isWrittenSince(tag uint32, mark Mark) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.findSlot(tag).isWrittenSince(mark) || b.shared.isWrittenSince(mark)
}

// findSlot returns shared for a key without a slot.
func (b *bucket) findSlot(tag uint32) *slot {
	for index := range b.slots {
		if b.slots[index].tag == tag {
			return &b.slots[index]
		}
	}
	return &b.shared
}

type endedRanges struct {
	ranges []wire.Span
	end    Mark
}

// WriteTracker tells whether a key may have been written since a Mark. Keys share buckets, so it can rarely
// report a write that was for another key, but it never misses one. It is safe for concurrent use.
type WriteTracker struct {
	buckets []bucket
	// lastRangeEnd is the end of the latest range deletion, or the highest Mark while one is pending. It changes under rangeMutex.
	lastRangeEnd atomic.Uint64
	_            [prefetch.LineBytes]byte
	now          atomic.Uint64

	rangeMutex    sync.RWMutex
	pendingRanges []*KeySet
	endedRanges   []endedRanges
	// forgottenEnd is the end of the latest element that has left endedRanges.
	forgottenEnd Mark
}

// NewWriteTracker returns a tracker with bucketCount buckets.
func NewWriteTracker(bucketCount int) *WriteTracker {
	return &WriteTracker{buckets: make([]bucket, bucketCount)}
}

func (tracker *WriteTracker) getBucket(hash uint64) *bucket {
	return &tracker.buckets[hash%uint64(len(tracker.buckets))]
}

func (tracker *WriteTracker) prefetchBuckets(keys *KeySet) {
	for _, hash := range keys.hashes {
		prefetch.ForWrite(tracker.getBucket(hash))
	}
}

// Begin must precede the earliest instant at which the write can take effect.
func (tracker *WriteTracker) Begin(keys *KeySet) {
	tracker.prefetchBuckets(keys)
	for _, hash := range keys.hashes {
		tracker.getBucket(hash).beginWrite(getTag(hash))
	}
	if len(keys.ranges) > 0 {
		tracker.rangeMutex.Lock()
		defer tracker.rangeMutex.Unlock()
		tracker.pendingRanges = append(tracker.pendingRanges, keys)
		tracker.lastRangeEnd.Store(math.MaxUint64)
	}
}

// End must follow the latest instant at which the write can take effect. keys is as in Begin.
func (tracker *WriteTracker) End(keys *KeySet) {
	tracker.prefetchBuckets(keys)
	end := Mark(tracker.now.Add(1))
	for _, hash := range keys.hashes {
		tracker.getBucket(hash).endWrite(getTag(hash), end)
	}
	if len(keys.ranges) == 0 {
		return
	}
	tracker.rangeMutex.Lock()
	defer tracker.rangeMutex.Unlock()
	tracker.pendingRanges = slices.DeleteFunc(tracker.pendingRanges, func(other *KeySet) bool { return other == keys })
	if tracker.endedRanges = append(tracker.endedRanges, endedRanges{keys.ranges, tracker.GetMark()}); len(tracker.endedRanges) > maxEndedRanges {
		tracker.forgottenEnd, tracker.endedRanges = tracker.endedRanges[0].end, tracker.endedRanges[1:]
	}
	if len(tracker.pendingRanges) == 0 {
		tracker.lastRangeEnd.Store(tracker.now.Load())
	}
}

// GetMark returns the current position.
func (tracker *WriteTracker) GetMark() Mark {
	return Mark(tracker.now.Load())
}

// IsUnwrittenSince reports whether no write of key was pending at any time from mark until now.
func (tracker *WriteTracker) IsUnwrittenSince(key string, mark Mark) bool {
	hash := hashKey(key)
	if tracker.getBucket(hash).isWrittenSince(getTag(hash), mark) {
		return false
	} else if Mark(tracker.lastRangeEnd.Load()) <= mark {
		return true
	}
	tracker.rangeMutex.RLock()
	defer tracker.rangeMutex.RUnlock()
	if tracker.forgottenEnd > mark {
		return false
	}
	for _, ended := range slices.Backward(tracker.endedRanges) {
		if ended.end <= mark {
			break
		} else if isInRanges(key, ended.ranges) {
			return false
		}
	}
	return !slices.ContainsFunc(tracker.pendingRanges, func(keys *KeySet) bool { return isInRanges(key, keys.ranges) })
}
