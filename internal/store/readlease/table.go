// Package readlease lets the store's leader promise that a key which a client has just read or written stays
// unchanged for a short time. The leader keeps the promise by delaying other clients' writes of the key,
// so a lease needs no replication and no release.
//
// A client counts that time from before it sent the request, and stops using a lease before it sends a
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
	// MinDuration covers the requests that open and read a small file after its lookup.
	MinDuration = 20 * time.Millisecond
	// MaxDuration limits what a client with a long round trip gets. Every change of leader waits it out.
	MaxDuration = 50 * time.Millisecond
	// suspension is how long an account gets no lease after one of its leases has delayed a write. So
	// each delays writes for 1 to 3% of the time at most.
	suspension = 2 * time.Second

	leaderBucketCount = 4096
	// maxLeasedQueries is the width of the bitmap in a response.
	maxLeasedQueries = 128
)

// getHoldDuration allows for a client whose clock runs 12% slower than the leader's.
func getHoldDuration(duration time.Duration) time.Duration { return duration * 9 / 8 }

func getDuration(request *wire.Operation) time.Duration {
	return min(max(request.LeaseDuration, MinDuration), MaxDuration)
}

// account is the unit of suspension. A lease on an absent or written key is speculative, and its
// conflicts leave the holder's other leases available.
type account struct {
	holder        uint64
	isSpeculative bool
}

type lease struct {
	account
	key       string
	expiresAt time.Time
}

// Table holds the leases that a leader has granted. It is safe for concurrent use.
//
// A write is registered with writes before it looks for leases, and a grant checks writes and adds
// its lease under mutex. So either the grant sees the write, or the write sees the lease. A lease is
// granted only under the leader's own lease, which is before any later leader is elected, and every
// leader delays its first write until a lease of MaxDuration has expired.
type Table struct {
	writes *WriteTracker

	mutex sync.Mutex
	term  uint64
	// inheritedUntil is when the leases of earlier terms have expired.
	inheritedUntil time.Time
	// Leases are added to newer, which replaces older at rotatesAt.
	newer, older   map[uint64][]lease
	rotatesAt      time.Time
	suspendedUntil map[account]time.Time
}

// NewTable returns a table without leases.
func NewTable() *Table {
	return &Table{
		writes: NewWriteTracker(leaderBucketCount), suspendedUntil: map[account]time.Time{},
		newer: map[uint64][]lease{}, older: map[uint64][]lease{},
	}
}

// GetMark must precede the confirmation of leadership and the read whose response is passed to Grant.
func (table *Table) GetMark() Mark { return table.writes.GetMark() }

// Grant leases the keys that request asks for, as its encoded response buffer[offset:] has them. It appends
// the grant to the response, and returns the buffer.
func (table *Table) Grant(request *wire.Operation, mark Mark, buffer []byte, offset int) []byte {
	if request.Holder == 0 {
		return buffer
	}
	var bitmap [maxLeasedQueries / 8]byte
	duration, byteCount, isPartial := getDuration(request), 0, false
	for index, exists := range wire.ListLeasableQueries(request, buffer[offset:]) {
		if index < maxLeasedQueries && table.tryAddLease(account{request.Holder, !exists}, request.Success[index].Key, mark, duration) {
			bitmap[index/8] |= 1 << (index % 8)
			byteCount = index/8 + 1
		} else {
			isPartial = true
		}
	}
	if byteCount == 0 || (isPartial && request.LeaseDuration == 0) {
		return buffer
	}
	encoder := wire.Encoder{Buffer: buffer}
	encoder.AppendInteger(wire.FieldReadLease, int64(duration))
	encoder.AppendBytes(wire.FieldLeasedQueries, string(bitmap[:byteCount]))
	return encoder.Buffer
}

// WriteGrant is the duration of the leases that a write has got, or 0.
type WriteGrant time.Duration

// AppendTo adds the grant to the encoded response of its write.
func (grant WriteGrant) AppendTo(response []byte) []byte {
	encoder := wire.Encoder{Buffer: response}
	encoder.AppendInteger(wire.FieldReadLease, int64(grant))
	return encoder.Buffer
}

// GrantForWrite precedes BeginWrite, and leases the keys of request's puts that ask for it. The result is 0 unless
// all are leased. No write of them is pending, so each write of another client precedes request or follows the lease.
func (table *Table) GrantForWrite(request *wire.Operation) WriteGrant {
	if request.Holder == 0 || request.LeaseDuration == 0 || !table.tryLeasePuts(request, request.Success) {
		return 0
	}
	return WriteGrant(getDuration(request))
}

func (table *Table) tryLeasePuts(request *wire.Operation, branch []wire.Operation) bool {
	for index := range branch {
		operation := &branch[index]
		if operation.Kind == wire.KindPut && operation.LeaseScope != wire.LeaseNever &&
			(operation.Lease != 0 || !table.tryAddLease(account{request.Holder, true}, operation.Key, table.GetMark(), getDuration(request))) {
			return false
		}
		if !table.tryLeasePuts(request, operation.Success) {
			return false
		}
	}
	return true
}

func (table *Table) tryAddLease(owner account, key string, mark Mark, duration time.Duration) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	now := time.Now()
	table.dropExpired(now)
	if now.Before(table.suspendedUntil[owner]) || !table.writes.IsUnwrittenSince(key, mark) {
		return false
	}
	hash, expiresAt := hashKey(key), now.Add(getHoldDuration(duration))
	others := slices.DeleteFunc(table.newer[hash], func(other lease) bool {
		return other.account == owner && other.key == key && !other.expiresAt.After(expiresAt)
	})
	table.newer[hash] = append(others, lease{owner, strings.Clone(key), expiresAt})
	return true
}

func (table *Table) dropExpired(now time.Time) {
	if now.Before(table.rotatesAt) {
		return
	}
	clear(table.older)
	table.newer, table.older, table.rotatesAt = table.older, table.newer, now.Add(getHoldDuration(MaxDuration))
	for owner, until := range table.suspendedUntil {
		if now.After(until) {
			delete(table.suspendedUntil, owner)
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
		table.term, table.inheritedUntil = term, now.Add(getHoldDuration(MaxDuration))
	}
	delay := max(table.inheritedUntil.Sub(now), 0)
	waitFor := func(other lease) {
		if other.holder != holder && other.expiresAt.After(now) {
			delay, table.suspendedUntil[other.account] = max(delay, other.expiresAt.Sub(now)), now.Add(suspension)
		}
	}
	for _, generation := range [...]map[uint64][]lease{table.newer, table.older} {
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
