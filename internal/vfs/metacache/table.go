package metacache

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
)

// Table holds the inodes that are in use, locked, or were used a moment ago.
type Table struct {
	client   *kv.Client
	clock    *monotonic.Clock
	newInode func() (*Inode, File)

	mutex  sync.Mutex
	inodes map[uint64]*Inode
	// recent has the last result for each slot, also a negative one. It costs one cache miss where the map costs four.
	recent [1 << recentSlotBits]recentInode
	// names has the name by which each inode was last reached. It is a hint until the inode's own
	// record confirms it.
	names map[NameKey]*Inode
	// evictedRevision is the highest revision of a record that has left the table.
	evictedRevision int64
}

// NewTable returns an empty table. newInode returns the zero state of an inode and of its File, which can share an allocation.
func NewTable(client *kv.Client, clock *monotonic.Clock, newInode func() (*Inode, File)) *Table {
	return &Table{client: client, clock: clock, newInode: newInode, inodes: map[uint64]*Inode{}, names: map[NameKey]*Inode{}}
}

const (
	// MaintenanceInterval is the time between two calls of EvictAndListBusy.
	MaintenanceInterval = 500 * time.Millisecond
	hintIdleTimeout     = 2 * time.Second
	recentSlotBits      = 8
)

type recentInode struct {
	number uint64
	inode  *Inode
}

// findSlot requires the mutex, and returns the slot of number with the current result.
func (t *Table) findSlot(number uint64) *recentInode {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	slot := &t.recent[number*fibonacciMultiplier>>(64-recentSlotBits)]
	if slot.number != number {
		*slot = recentInode{number, t.inodes[number]}
	}
	return slot
}

// Acquire returns a referenced inode, which the caller must release.
func (t *Table) Acquire(number uint64) *Inode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot := t.findSlot(number)
	n := slot.inode
	if n == nil {
		var file File
		n, file = t.newInode()
		n.number, n.file = number, file
		n.directoryLease.minRevision, t.inodes[number], slot.inode = t.evictedRevision, n, n
	}
	n.references++
	n.MarkUsed()
	return n
}

// Find returns an inode without a reference, or nil. It does not count as a use.
func (t *Table) Find(number uint64) *Inode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findSlot(number).inode
}

func (t *Table) countInodes() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.inodes)
}

// AcquireByName is acquire for the inode that a name last led to, or nil.
func (t *Table) AcquireByName(key NameKey) *Inode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := t.names[key]
	if n != nil {
		n.references++
		n.MarkUsed()
	}
	return n
}

// MarkUsed counts a request, and restarts the idle time.
func (n *Inode) MarkUsed() {
	n.idleTicks.Store(0)
	n.requestCount.Add(1)
}

// Retain adds a reference to an inode that has one.
func (t *Table) Retain(n *Inode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.references++
}

// Release ends a reference.
func (t *Table) Release(n *Inode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.references--
}

// SetName records the name that leads to n. The zero key forgets it.
func (t *Table) SetName(n *Inode, key NameKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeName(n)
	if n.name = key; key != (NameKey{}) {
		t.names[key] = n
	}
}

func (t *Table) forgetName(key NameKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.names, key)
}

func (t *Table) removeName(n *Inode) {
	if t.names[n.name] == n {
		delete(t.names, n.name)
	}
}

// EvictAndListBusy drops idle hints, and returns references to the inodes that are in use or locked.
func (t *Table) EvictAndListBusy() (busy []*Inode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clear(t.recent[:])
	for number, n := range t.inodes {
		idleTicks := n.idleTicks.Add(1)
		if n.references > 0 || n.GetMode() != Unlocked || n.file.IsBusy() {
			n.references++
			busy = append(busy, n)
		} else if idleTicks > int32(hintIdleTimeout/MaintenanceInterval) {
			t.removeName(n)
			delete(t.inodes, number)
			if record := n.record.Load(); record != nil {
				t.evictedRevision = max(t.evictedRevision, record.Revision)
			}
		}
	}
	return busy
}

// ListAll returns every inode, without references.
func (t *Table) ListAll() []*Inode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.AppendSeq(make([]*Inode, 0, len(t.inodes)), maps.Values(t.inodes))
}
