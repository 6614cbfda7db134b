// Package readlease lets the store's leader promise that a key which a client has just read stays
// unchanged for Duration. The leader keeps the promise by delaying other clients' writes of the key,
// so a lease needs no replication and no release.
//
// A client counts Duration from before it sent the read, and stops using a lease before it sends a
// write of the key, because its own writes are not delayed. Stock etcd ignores the request.
package readlease

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/store/wire"
)

const (
	// Duration covers the requests that open and read a small file after its lookup.
	Duration = 20 * time.Millisecond
	// holdDuration allows for a client whose clock runs 12% slower than the leader's.
	holdDuration = Duration * 9 / 8
	// suspension is how long a holder gets no lease after one of its leases has delayed a write. So
	// each client delays writes for about 1% of the time at most.
	suspension = 2 * time.Second

	leaderBucketCount = 8192
)

type lease struct {
	key       string
	holder    uint64
	expiresAt time.Time
}

// Table holds the leases that a leader has granted. It is safe for concurrent use.
//
// A write is registered with writes before it looks for leases, and a grant checks writes and adds
// its lease under mutex. So either the grant sees the write, or the write sees the lease. A lease is
// granted only under the leader's own lease, which is before any later leader is elected, and every
// leader delays its first write by holdDuration.
type Table struct {
	writes *WriteTracker

	mutex sync.Mutex
	term  uint64
	// inheritedUntil is when the leases of earlier terms have expired.
	inheritedUntil time.Time
	// Leases are added to newer, which replaces older at rotatesAt.
	newer, older   map[uint32][]lease
	rotatesAt      time.Time
	suspendedUntil map[uint64]time.Time
}

// NewTable returns a table without leases.
func NewTable() *Table {
	return &Table{
		writes: NewWriteTracker(leaderBucketCount), suspendedUntil: map[uint64]time.Time{},
		newer: map[uint32][]lease{}, older: map[uint32][]lease{},
	}
}

// GetMark must precede the confirmation of leadership and the read whose response is passed to Grant.
func (table *Table) GetMark() Mark { return table.writes.GetMark() }

// Grant leases the keys that request asks for and that exist in its encoded response, buffer[offset:],
// either all or none. If it does, it appends the duration to the response. It returns the buffer.
func (table *Table) Grant(request *wire.Operation, mark Mark, buffer []byte, offset int) []byte {
	encoder := wire.Encoder{Buffer: buffer}
	if table.tryAddLeases(request, mark, buffer[offset:]) {
		encoder.AppendInteger(wire.FieldReadLease, int64(Duration))
	}
	return encoder.Buffer
}

func (table *Table) tryAddLeases(request *wire.Operation, mark Mark, response []byte) bool {
	if request.Holder == 0 {
		return false
	}
	var buffer [4]string
	holder, keys := request.Holder, wire.AppendLeasableKeys(buffer[:0], request, response)
	if len(keys) == 0 {
		return false
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	now := time.Now()
	table.dropExpired(now)
	if now.Before(table.suspendedUntil[holder]) || slices.ContainsFunc(keys, func(key string) bool { return !table.writes.IsUnwrittenSince(key, mark) }) {
		return false
	}
	for _, key := range keys {
		hash := hashKey(key)
		others := slices.DeleteFunc(table.newer[hash], func(other lease) bool { return other.holder == holder && other.key == key })
		table.newer[hash] = append(others, lease{strings.Clone(key), holder, now.Add(holdDuration)})
	}
	return true
}

func (table *Table) dropExpired(now time.Time) {
	if now.Before(table.rotatesAt) {
		return
	}
	clear(table.older)
	table.newer, table.older, table.rotatesAt = table.older, table.newer, now.Add(holdDuration)
	for holder, until := range table.suspendedUntil {
		if now.After(until) {
			delete(table.suspendedUntil, holder)
		}
	}
}

// BeginWrite stops grants on keys, and returns how long the write must wait before it is proposed in
// term. holder is the writer, or 0. The caller must call EndWrite once the write has been applied or
// the term has ended.
func (table *Table) BeginWrite(term, holder uint64, keys *KeySet) time.Duration {
	table.writes.Begin(keys)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	now := time.Now()
	if term > table.term { // The term's first write follows its election.
		table.term, table.inheritedUntil = term, now.Add(holdDuration)
	}
	delay := max(table.inheritedUntil.Sub(now), 0)
	waitFor := func(other lease) {
		if other.holder != holder && other.expiresAt.After(now) {
			delay, table.suspendedUntil[other.holder] = max(delay, other.expiresAt.Sub(now)), now.Add(suspension)
		}
	}
	for _, generation := range [...]map[uint32][]lease{table.newer, table.older} {
		for _, hash := range keys.hashes {
			for _, other := range generation[hash] {
				waitFor(other)
			}
		}
		if len(keys.ranges) == 0 {
			continue
		}
		for _, leases := range generation {
			for _, other := range leases {
				if isInRanges(other.key, keys.ranges) {
					waitFor(other)
				}
			}
		}
	}
	return delay
}

// EndWrite allows grants on keys again.
func (table *Table) EndWrite(keys *KeySet) { table.writes.End(keys) }
