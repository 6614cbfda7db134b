package state

import (
	"math"
	"slices"
	"sort"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// event is the put or the delete of subject. previous is the key's record one revision earlier, a tombstone or nil.
type event struct {
	revision          int64
	subject, previous *record
	isDelete          bool
}

func (current event) estimateSize() int { return current.subject.estimateSize() }

// getPrevious returns the key's record one revision earlier, or nil if the key did not exist.
func (current event) getPrevious() *record {
	if current.previous == nil || !current.previous.exists() {
		return nil
	}
	return current.previous
}

// getReplaced returns the record that the cache held for the key before this event, or nil.
func (current event) getReplaced() *record {
	if current.isDelete {
		return current.subject
	}
	return current.previous
}

func (current event) detachesLease() bool {
	replaced := current.getReplaced()
	return replaced != nil && replaced.lease != 0
}

func convertRecord(item *record) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{
		Key: []byte(item.getKey()), Value: []byte(item.getValue()), Lease: item.lease,
		CreateRevision: item.createRevision, ModRevision: item.modRevision, Version: item.version,
	}
}

// Watch selects events. Its exported fields must not change after History.AddWatch.
type Watch struct {
	// Start and End bound the keys. An empty End means no upper bound.
	Start, End string
	// StartRevision is the first revision to deliver; 0 means the next one.
	StartRevision           int64
	NoPut, NoDelete, PrevKV bool
	// Ready receives a non-blocking send when History.TakeEvents has something to return.
	Ready chan<- struct{}

	pending         []event
	pendingBytes    int
	compactRevision int64
}

func (watch *Watch) containsKey(key string) bool {
	return key >= watch.Start && (watch.End == "" || key < watch.End)
}

// eventChunk holds whole revisions. History discards its events one chunk at a time.
type eventChunk struct {
	events []event
	bytes  int
}

const chunkEventCount = 1024

// History keeps the most recent events and queues new ones for watches. It never blocks Apply on a
// client: a watch whose queue exceeds the history's size is cancelled as compacted.
type History struct {
	maxBytes int

	mutex         sync.Mutex
	chunks        []eventChunk
	spareEvents   []event // the memory of a discarded chunk
	bytes         int
	firstRevision int64 // all events from this revision on are in chunks
	revision      int64
	watches       map[*Watch]struct{}
	// Keys in [boundaries[i], boundaries[i+1]) match the watches in matching[i]. Both are nil after
	// a change of watches, until the next event.
	boundaries []string
	matching   [][]*Watch
}

func newHistory(maxBytes int) *History {
	return &History{maxBytes: maxBytes, watches: map[*Watch]struct{}{}}
}

func (history *History) resetTo(revision int64) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.chunks, history.bytes, history.revision, history.firstRevision = nil, 0, revision, revision+1
	if revision == 1 {
		history.firstRevision = 1 // revision 1 is the empty store and has no events
	}
	for watch := range history.watches {
		if watch.StartRevision <= revision {
			cancelWatch(watch, history.firstRevision)
		}
	}
}

func cancelWatch(watch *Watch, compactRevision int64) {
	watch.pending, watch.compactRevision = nil, compactRevision
	signalWatch(watch)
}

func signalWatch(watch *Watch) {
	select {
	case watch.Ready <- struct{}{}:
	default:
	}
}

func (history *History) queueEvent(watch *Watch, current event) {
	if watch.compactRevision != 0 || current.revision < watch.StartRevision || current.isDelete && watch.NoDelete || !current.isDelete && watch.NoPut {
		return
	}
	if watch.pendingBytes += current.estimateSize(); watch.pendingBytes > history.maxBytes {
		cancelWatch(watch, current.revision+1)
		return
	}
	watch.pending = append(watch.pending, current)
	signalWatch(watch)
}

func (history *History) rebuildIndex() {
	history.boundaries = []string{""}
	for watch := range history.watches {
		history.boundaries = append(history.boundaries, watch.Start, watch.End)
	}
	slices.Sort(history.boundaries)
	history.boundaries = slices.Compact(history.boundaries)
	history.matching = make([][]*Watch, len(history.boundaries))
	for watch := range history.watches {
		for index := history.findInterval(watch.Start); index < len(history.boundaries) && watch.containsKey(history.boundaries[index]); index++ {
			history.matching[index] = append(history.matching[index], watch)
		}
	}
}

func (history *History) findInterval(key string) int {
	return sort.Search(len(history.boundaries), func(index int) bool { return history.boundaries[index] > key }) - 1
}

func (history *History) appendEvents(events []event, revision int64) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.revision = revision
	if len(events) == 0 {
		return
	}
	if history.boundaries == nil {
		history.rebuildIndex()
	}
	size := 0
	for index, current := range events {
		if index+prefetchDistance < len(events) { // another core may have written the record
			prefetchRecord(events[index+prefetchDistance].subject)
		}
		size += current.estimateSize()
		for _, watch := range history.matching[history.findInterval(current.subject.getKey())] {
			history.queueEvent(watch, current)
		}
	}
	if count := len(history.chunks); count == 0 || len(history.chunks[count-1].events)+len(events) > chunkEventCount {
		history.chunks = append(history.chunks, eventChunk{events: slices.Grow(history.spareEvents, max(chunkEventCount, len(events)))})
		history.spareEvents = nil
	}
	last := &history.chunks[len(history.chunks)-1]
	last.events, last.bytes = append(last.events, events...), last.bytes+size
	for history.bytes += size; history.bytes > history.maxBytes; history.chunks = history.chunks[1:] {
		oldest := history.chunks[0]
		history.bytes -= oldest.bytes
		history.firstRevision = oldest.events[len(oldest.events)-1].revision + 1
		if history.chunks[0] = (eventChunk{}); len(oldest.events) > cap(oldest.events)/2 {
			clear(oldest.events)
			history.spareEvents = oldest.events[:0]
		}
	}
}

// AddWatch starts watch and returns the current revision.
func (history *History) AddWatch(watch *Watch) int64 {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.watches[watch], history.boundaries, history.matching = struct{}{}, nil, nil
	if watch.StartRevision == 0 {
		watch.StartRevision = history.revision + 1
	}
	if watch.StartRevision < history.firstRevision {
		cancelWatch(watch, history.firstRevision)
		return history.revision
	}
	for _, chunk := range history.chunks {
		if chunk.events[len(chunk.events)-1].revision < watch.StartRevision {
			continue
		}
		for _, current := range chunk.events {
			if watch.containsKey(current.subject.getKey()) {
				history.queueEvent(watch, current)
			}
		}
	}
	return history.revision
}

// RemoveWatch stops watch.
func (history *History) RemoveWatch(watch *Watch) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	delete(history.watches, watch)
	history.boundaries, history.matching = nil, nil
}

// GetRevision returns the revision up to which all events have been queued.
func (history *History) GetRevision() int64 {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	return history.revision
}

// TakeEvents returns the queued events of watch, which are complete up to revision. If
// compactRevision is not 0, events were lost and the watch must be removed.
func (history *History) TakeEvents(watch *Watch) (events []*mvccpb.Event, revision, compactRevision int64) {
	return history.TakeEventsUpTo(watch, math.MaxInt64)
}

// TakeEventsUpTo is TakeEvents, but leaves the events after maxRevision queued.
func (history *History) TakeEventsUpTo(watch *Watch, maxRevision int64) (events []*mvccpb.Event, revision, compactRevision int64) {
	history.mutex.Lock()
	pending := watch.pending
	revision, compactRevision = min(history.revision, maxRevision), watch.compactRevision
	watch.pending, watch.pendingBytes = nil, 0
	count := sort.Search(len(pending), func(index int) bool { return pending[index].revision > maxRevision })
	for _, later := range pending[count:] {
		history.queueEvent(watch, later)
	}
	pending = pending[:count]
	history.mutex.Unlock()
	for _, current := range pending {
		converted := &mvccpb.Event{}
		if !current.isDelete {
			converted.Kv = convertRecord(current.subject)
		} else {
			converted.Type = mvccpb.Event_DELETE
			converted.Kv = &mvccpb.KeyValue{Key: []byte(current.subject.getKey()), ModRevision: current.revision}
		}
		if previous := current.getPrevious(); watch.PrevKV && previous != nil {
			converted.PrevKv = convertRecord(previous)
		}
		events = append(events, converted)
	}
	return events, revision, compactRevision
}
