package state

import "slices"

// maxLoadCount bounds the records that one miss of a range adds to the cache.
const maxLoadCount = 64

// cache is the write-back layer in front of Pebble. Engine.mutex guards it.
//
// Invariant: the state of a key is its record in the tree if it has one; otherwise absent if its
// floor has gapKnown; otherwise whatever disk holds. Only records that disk already reflects are
// evicted. Because gaps are cached, proving that a key or a range is absent needs no Pebble seek.
type cache struct {
	tree
	disk  diskReader
	epoch uint32
	// revision is that of the last executed write.
	revision int64
	// frozenRevision is the revision of the last checkpoint that was started.
	frozenRevision int64
	missCount      uint64
}

// resolveKey seeks the floor of key, after loading whatever is needed to know the state of key.
func (current *cache) resolveKey(key string) *record {
	floor := current.seekFloor(key)
	if floor.coversKey(key) {
		return floor
	}
	current.loadRange(key, key)
	return current.seekFloor(key)
}

// isKnownEmpty reports whether one search shows that no key exists in [start, end).
func (current *cache) isKnownEmpty(start, end string) bool {
	floor := current.seekFloor(start)
	if !floor.gapKnown || floor.exists() && floor.getKey() == start {
		return false
	}
	successor := current.getSuccessorKey()
	return successor == "" || end != "" && successor >= end
}

// loadRange caches the stored state from start, which is in an unknown gap, up to the first key
// that is at least end, the next cached record, or maxLoadCount records.
func (current *cache) loadRange(start, end string) {
	current.missCount++
	loaded := storedRange{start: start, end: end, gapEnd: current.root.findSuccessorKey(start), maxCount: maxLoadCount}
	loaded.readRecords(&current.disk)
	current.insertRanges([]storedRange{loaded})
}

// insertRanges inserts each range up to the next cached record, if it still starts in an unknown gap.
func (current *cache) insertRanges(ranges []storedRange) {
	// The longest comes first, because it may contain others.
	slices.SortFunc(ranges, func(left, right storedRange) int { return len(right.records) - len(left.records) })
	for _, loaded := range ranges {
		records := loaded.records
		if len(records) == 0 || loaded.snapshot != current.disk.snapshot || current.seekFloor(records[0].getKey()).coversKey(records[0].getKey()) {
			continue
		}
		gapEnd := current.getSuccessorKey()
		if loaded.gapEnd != "" && isBelowBound(loaded.gapEnd, gapEnd) { // the gap has grown beyond what was read
			records[len(records)-1].gapKnown = false
		}
		for _, item := range records {
			if !isBelowBound(item.getKey(), gapEnd) {
				break
			}
			item.epoch = current.epoch
			current.setRecord(item)
		}
	}
}

// putKey writes key and returns its new record and the replaced one, which may be a tombstone or nil.
func (current *cache) putKey(key, value string, lease, revision int64) (written, replaced *record) {
	floor := current.resolveKey(key)
	written = newRecord(key, value)
	written.createRevision, written.modRevision, written.firstRevision = revision, revision, revision
	written.version, written.lease, written.epoch, written.gapKnown = 1, lease, current.epoch, floor.gapKnown
	if floor.getKey() == key {
		replaced, written.firstRevision = floor, floor.firstRevision
		if floor.exists() {
			written.createRevision, written.version = floor.createRevision, floor.version+1
		}
	}
	current.setAtPosition(written)
	return written, replaced
}

// deleteAtPosition deletes previous, at which the tree is positioned. A key that no checkpoint has written leaves no tombstone.
func (current *cache) deleteAtPosition(previous *record, revision int64) {
	key := previous.getKey()
	if previous.firstRevision > current.frozenRevision && current.isGapBeforeKnown() == previous.gapKnown {
		current.removeAtPosition()
		return
	}
	tombstone := newRecord(key, "")
	tombstone.modRevision, tombstone.firstRevision = revision, previous.firstRevision
	tombstone.epoch, tombstone.gapKnown = current.epoch, previous.gapKnown
	current.setAtPosition(tombstone)
}

// evictKey removes the record of key if it was not modified after cleanRevision and is either a
// redundant tombstone or older than minimumEpoch.
func (current *cache) evictKey(key string, cleanRevision int64, minimumEpoch uint32) {
	victim := current.seekFloor(key)
	if victim.getKey() != key || victim.modRevision > cleanRevision {
		return
	}
	if isGapKnown := current.isGapBeforeKnown(); victim.exists() || isGapKnown != victim.gapKnown {
		if victim.epoch >= minimumEpoch {
			return
		}
		if isGapKnown {
			leaf, index := current.findPredecessorSlot()
			predecessor := leaf.records[index].cloneRecord()
			predecessor.gapKnown = false
			current.setRecord(predecessor)
			current.seekFloor(key)
		}
	}
	current.removeAtPosition()
}
