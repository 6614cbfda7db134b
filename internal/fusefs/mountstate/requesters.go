package mountstate

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// A file whose slot has no room for its requesters gets a chain of overflow slots, which are the last ones of the layout. It keeps them until its removal.
const (
	overflowSlotCount = 1 << 16
	firstOverflowSlot = maxHandleCount - overflowSlotCount
)

// overflowSlots allocates the overflow slots. State.mutex guards it.
type overflowSlots struct {
	usedCount   uint32
	freeIndexes []uint32
}

// listRequesters bounds its walk, because another process can reuse the chain meanwhile.
func (s *State) listRequesters(current *slot) (requesters []uint32) {
	for range overflowSlotCount + 1 {
		for index := range current.requesters {
			process := current.requesters[index].Load()
			if process == 0 {
				return requesters
			}
			requesters = append(requesters, process)
		}
		next := current.overflowIndex.Load()
		if next == 0 {
			break
		}
		current = &s.shared.slots[next]
	}
	return requesters
}

// tryStoreRequesters requires mutex. It reports false if it has stored only the first of requesters.
func (s *State) tryStoreRequesters(current *slot, requesters []uint32) bool {
	for {
		for index := range current.requesters {
			if index == len(requesters) {
				current.requesters[index].Store(0)
				return true
			}
			current.requesters[index].Store(requesters[index])
		}
		requesters = requesters[len(current.requesters):]
		if current.overflowIndex.Load() == 0 && len(requesters) > 0 {
			current.overflowIndex.Store(s.allocateOverflowSlot())
		}
		if current.overflowIndex.Load() == 0 {
			return len(requesters) == 0
		}
		current = &s.shared.slots[current.overflowIndex.Load()]
	}
}

// allocateOverflowSlot requires mutex. It returns 0 if no slot or no memory is left.
func (s *State) allocateOverflowSlot() (index uint32) {
	o := &s.overflow
	if last := len(o.freeIndexes) - 1; last >= 0 {
		index, o.freeIndexes = o.freeIndexes[last], o.freeIndexes[:last]
		return index
	}
	index = firstOverflowSlot + o.usedCount
	if index == maxHandleCount || unix.Fallocate(int(s.file.Fd()), 0, int64(unsafe.Offsetof(s.shared.slots))+int64(index)*slotBytes, slotBytes) != nil {
		return 0
	}
	o.usedCount++
	return index
}

// clearRequesters requires mutex, and frees the chain of current.
func (s *State) clearRequesters(current *slot) {
	for {
		current.requesters[0].Store(0)
		next := current.overflowIndex.Swap(0)
		if next == 0 {
			return
		}
		s.overflow.freeIndexes, current = append(s.overflow.freeIndexes, next), &s.shared.slots[next]
	}
}
