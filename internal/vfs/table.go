package vfs

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

type nameKey struct {
	parent uint64
	name   string
}

// table holds the inodes that are in use, locked, or were used a moment ago.
type table struct {
	mutex  sync.Mutex
	inodes map[uint64]*inode
	// recent has the last result for each slot, also a negative one. It costs one cache miss where the map costs four.
	recent [1 << recentSlotBits]recentInode
	// names has the name by which each inode was last reached. It is a hint until the inode's own
	// record confirms it.
	names map[nameKey]*inode
	// evictedRevision is the highest revision of a record that has left the table.
	evictedRevision int64
}

const recentSlotBits = 8

type recentInode struct {
	number uint64
	inode  *inode
}

// findSlot requires the mutex, and returns the slot of number with the current result.
func (t *table) findSlot(number uint64) *recentInode {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	slot := &t.recent[number*fibonacciMultiplier>>(64-recentSlotBits)]
	if slot.number != number {
		*slot = recentInode{number, t.inodes[number]}
	}
	return slot
}

func (t *table) initialize() {
	t.inodes, t.names = map[uint64]*inode{}, map[nameKey]*inode{}
}

// acquire returns a referenced inode, which the caller must release.
func (t *table) acquire(number uint64) *inode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot := t.findSlot(number)
	n := slot.inode
	if n == nil {
		n = &inode{number: number}
		n.directoryLease.minRevision, t.inodes[number], slot.inode = t.evictedRevision, n, n
	}
	n.references++
	n.markUsed()
	return n
}

// find returns an inode without a reference, or nil. It does not count as a use.
func (t *table) find(number uint64) *inode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findSlot(number).inode
}

func (t *table) countInodes() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.inodes)
}

// acquireByName is acquire for the inode that a name last led to, or nil.
func (t *table) acquireByName(key nameKey) *inode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := t.names[key]
	if n != nil {
		n.references++
		n.markUsed()
	}
	return n
}

func (n *inode) markUsed() {
	n.idleTicks.Store(0)
	n.requestCount.Add(1)
}

func (t *table) retain(n *inode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.references++
}

func (t *table) release(n *inode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.references--
}

// setName records the name that leads to n. The zero key forgets it.
func (t *table) setName(n *inode, key nameKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeName(n)
	if n.name = key; key != (nameKey{}) {
		t.names[key] = n
	}
}

func (t *table) forgetName(key nameKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.names, key)
}

func (t *table) removeName(n *inode) {
	if t.names[n.name] == n {
		delete(t.names, n.name)
	}
}

// evictAndListBusy drops idle hints, and returns references to the inodes that are in use or locked.
func (t *table) evictAndListBusy() (busy []*inode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clear(t.recent[:])
	for number, n := range t.inodes {
		idleTicks := n.idleTicks.Add(1)
		if n.references > 0 || n.getMode() != unlocked || n.hasPageLock() || n.appends.registeredSession.Load() != nil || n.stalePagePasses.Load() > 0 || !n.completeness.IsIdle() {
			n.references++
			busy = append(busy, n)
		} else if idleTicks > int32(hintIdleTimeout/maintenanceInterval) {
			t.removeName(n)
			delete(t.inodes, number)
			if record := n.record.Load(); record != nil {
				t.evictedRevision = max(t.evictedRevision, record.Revision)
			}
		}
	}
	return busy
}

// listAll returns every inode, without references.
func (t *table) listAll() []*inode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.inodes))
}

// HotInode is an inode and the requests for it since it entered the node's memory.
type HotInode struct {
	Inode        uint64 `json:"inode"`
	Name         string `json:"name"`
	RequestCount uint64 `json:"request_count"`
}

// ListHotInodes returns up to limit inodes with the most requests.
func (fs *FileSystem) ListHotInodes(limit int) []HotInode {
	var hot []HotInode
	for _, n := range fs.table.listAll() {
		if record := n.record.Load(); record != nil {
			hot = append(hot, HotInode{n.number, record.Name, n.requestCount.Load()})
		}
	}
	slices.SortFunc(hot, func(x, y HotInode) int { return cmp.Compare(y.RequestCount, x.RequestCount) })
	return hot[:min(len(hot), limit)]
}
