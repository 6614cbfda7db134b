// Package readlease lets the store's leader promise that a key which a client has just read or written stays
// unchanged for a short time. The leader keeps the promise by delaying other clients' writes of the key,
// so a lease needs no replication and no release.
//
// A client counts that time from before it sent the request, and stops using a lease before it sends a
// write of the key, because its own writes are not delayed. Stock etcd ignores the request.
//
// Lock order: the mutexes of a Table's shards in ascending order, then Table.mutex or one mutex of a WriteTracker. Apart from those:
// historyShard.mutex, then the mutex of its history.
package readlease

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/prefetch"
)

const (
	// MinDuration covers the requests that open and read a small file after its lookup.
	MinDuration = 20 * time.Millisecond
	// MaxDuration limits what a client with a long round trip gets. Every change of leader waits it out.
	MaxDuration = 50 * time.Millisecond
	// suspension is how long an account gets no lease after one of its leases has delayed a write. So
	// each delays writes for 1 to 3% of the time at most.
	suspension = 2 * time.Second

	// leaderBucketCount exceeds the pending keys of a saturated leader. A false conflict refuses a lease, which costs more writes.
	leaderBucketCount = 32768
	shardCount        = 2048
	// scannedShardCount shards are searched for a range at a time, so that their cache misses overlap.
	scannedShardCount = 64
	// maxLeasedQueries is the width of the bitmap in a response.
	maxLeasedQueries = 128
)

// getHoldDuration allows for a client whose clock runs 12% slower than the leader's.
func getHoldDuration(duration time.Duration) time.Duration { return duration * 9 / 8 }

func getDuration(request *wire.Operation) time.Duration {
	return min(max(request.LeaseDuration, MinDuration), MaxDuration)
}

// account is the unit of suspension. A lease on an absent or written key is speculative, and its
// conflicts leave the holder's other leases available. So do those of a lease with an explicit subject.
type account struct {
	holder                            uint64
	isSpeculative, hasExplicitSubject bool
}

type lease struct {
	account
	key       string
	hash      uint64
	expiresAt time.Duration
}

// shard has the leases of some keys. The store's event loops would queue for a single mutex; see journal/network-limits.md.
type shard struct {
	mutex  sync.Mutex
	leases []lease
	// lastExpiry is the latest expiresAt.
	lastExpiry time.Duration
	// filter has getFilterBit of each lease.
	filter uint64
	_      [16]byte // A shard fills one cache line.
}

func getFilterBit(hash uint64) uint64 { return 1 << (hash >> 58) }

// Table holds the leases that a leader has granted. It is safe for concurrent use.
//
// A write is registered with writes before it looks for leases, and a grant checks writes and adds
// its lease under a shard's mutex. So either the grant sees the write, or the write sees the lease. A lease is
// granted only under the leader's own lease, which is before any later leader is elected, and every
// leader delays its first write until a lease of MaxDuration has expired.
type Table struct {
	shards  [shardCount]shard
	writes  *WriteTracker
	history history

	// All times count from start.
	start time.Time

	// mutex follows those of shards, which are taken in ascending order. It guards suspendedUntil, and changes of the other fields.
	mutex sync.RWMutex
	term  atomic.Uint64
	// inheritedUntil is when the leases of earlier terms have expired. It is set before term.
	inheritedUntil atomic.Int64
	suspendedUntil map[account]time.Duration
	// suspensionEnd is the latest of suspendedUntil.
	suspensionEnd atomic.Int64
}

// NewTable returns a table without leases.
func NewTable() *Table {
	return &Table{
		writes: NewWriteTracker(leaderBucketCount), history: history{horizons: map[uint64]int64{}},
		start: time.Now(), suspendedUntil: map[account]time.Duration{},
	}
}

// GetMark must precede the confirmation of leadership and the read whose response is passed to Grant.
func (table *Table) GetMark() Mark { return table.writes.GetMark() }

// PrepareGrant starts to load what Grant will need for request, so that the read hides the cache misses.
func (table *Table) PrepareGrant(request *wire.Operation) {
	for index := range request.Success {
		if query := &request.Success[index]; query.LeaseScope != wire.LeaseNever {
			table.prefetchKey(hashKey(query.Key))
		}
	}
}

// PrepareWrite is PrepareGrant for GrantForWrite and BeginWrite.
func (table *Table) PrepareWrite(keys *KeySet) {
	for _, hash := range keys.hashes {
		table.prefetchKey(hash)
	}
}

func (table *Table) prefetchKey(hash uint64) {
	prefetch.ForWrite(&table.shards[hash%shardCount])
	prefetch.ForWrite(table.writes.getBucket(hash))
}

// Grant leases the keys that request asks for, as its encoded response buffer[offset:] has them. It appends
// the grant to the response, and returns the buffer.
func (table *Table) Grant(request *wire.Operation, mark Mark, buffer []byte, offset int) []byte {
	if request.Holder == 0 {
		return buffer
	}
	var bitmap [maxLeasedQueries / 8]byte
	var revision int64
	duration, byteCount := getDuration(request), 0
	for index, pair := range wire.ListLeasableQueries(request, buffer[offset:]) {
		exists := pair != ""
		if exists {
			if revision == 0 {
				revision = wire.DecodeRevision(buffer[offset:])
			}
			subject, modRevision := wire.DecodeSubject(pair)
			table.history.recordLease(formerLease{cmp.Or(request.Success[index].LeaseSubject, subject), request.Holder, request.HolderMember, modRevision, revision})
		}
		if index < maxLeasedQueries && table.tryAddLease(account{request.Holder, !exists, request.Success[index].LeaseSubject != 0}, request.Success[index].Key, mark, duration) {
			bitmap[index/8] |= 1 << (index % 8)
			byteCount = index/8 + 1
		}
	}
	if byteCount == 0 {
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
			(operation.Lease != 0 || !table.tryAddLease(account{request.Holder, true, false}, operation.Key, table.GetMark(), getDuration(request))) {
			return false
		}
		if !table.tryLeasePuts(request, operation.Success) {
			return false
		}
	}
	return true
}

func (table *Table) tryAddLease(owner account, key string, mark Mark, duration time.Duration) bool {
	hash := hashKey(key)
	s := &table.shards[hash%shardCount]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Since(table.start)
	if table.isSuspended(owner, now) || !table.writes.IsUnwrittenSince(key, mark) {
		return false
	}
	expiresAt := now + getHoldDuration(duration)
	others := slices.DeleteFunc(s.leases, func(other lease) bool {
		return other.expiresAt <= now || (other.account == owner && other.key == key && other.expiresAt <= expiresAt)
	})
	s.leases, s.lastExpiry = append(others, lease{owner, strings.Clone(key), hash, expiresAt}), max(s.lastExpiry, expiresAt)
	s.filter = 0
	for index := range s.leases {
		s.filter |= getFilterBit(s.leases[index].hash)
	}
	return true
}

func (table *Table) isSuspended(owner account, now time.Duration) bool {
	if int64(now) >= table.suspensionEnd.Load() {
		return false
	}
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return now < table.suspendedUntil[owner]
}

func (table *Table) suspendAccount(owner account, now time.Duration) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if _, exists := table.suspendedUntil[owner]; !exists {
		maps.DeleteFunc(table.suspendedUntil, func(_ account, until time.Duration) bool { return until < now })
	}
	table.suspendedUntil[owner] = now + suspension
	table.suspensionEnd.Store(max(table.suspensionEnd.Load(), int64(now+suspension)))
}

// getInheritedExpiry relies on a term's first write following its election.
func (table *Table) getInheritedExpiry(term uint64) time.Duration {
	if term > table.term.Load() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		table.inheritedUntil.Store(int64(time.Since(table.start) + getHoldDuration(MaxDuration)))
		table.term.Store(max(term, table.term.Load()))
	}
	return time.Duration(table.inheritedUntil.Load())
}

// BeginWrite stops grants on keys, and returns how long the write must wait before it is proposed in
// term. holder is the writer, or 0. The caller must call EndWrite once the write has been applied or
// the term has ended.
func (table *Table) BeginWrite(term, holder uint64, keys *KeySet) time.Duration {
	table.writes.Begin(keys)
	until := table.getInheritedExpiry(term)
	now := time.Since(table.start)
	waitForLeases := func(s *shard, isWritten func(*lease) bool) {
		for index := 0; s.lastExpiry > now && index < len(s.leases); index++ {
			if other := &s.leases[index]; other.holder != holder && other.expiresAt > now && isWritten(other) {
				until = max(until, other.expiresAt)
				table.suspendAccount(other.account, now)
			}
		}
	}
	for _, hash := range keys.hashes {
		s := &table.shards[hash%shardCount]
		if s.mutex.Lock(); s.filter&getFilterBit(hash) != 0 {
			waitForLeases(s, func(other *lease) bool { return other.hash == hash })
		}
		s.mutex.Unlock()
	}
	if len(keys.ranges) > 0 {
		table.visitShards(now, func(s *shard) {
			waitForLeases(s, func(other *lease) bool { return isInRanges(other.key, keys.ranges) })
		})
	}
	return max(until-now, 0)
}

// visitShards calls visit with the mutex of each shard, after it has prefetched the leases that are valid at now.
func (table *Table) visitShards(now time.Duration, visit func(*shard)) {
	for group := range slices.Chunk(table.shards[:], scannedShardCount) {
		for index := range group {
			prefetch.ForWrite(&group[index])
		}
		for index := range group {
			if group[index].mutex.Lock(); group[index].lastExpiry > now {
				prefetch.Slice(group[index].leases)
			}
		}
		for index := range group {
			for s, position := &group[index], 0; s.lastExpiry > now && position < len(s.leases); position++ {
				prefetch.String(s.leases[position].key)
			}
		}
		for index := range group {
			visit(&group[index])
			group[index].mutex.Unlock()
		}
	}
}

// EndWrite allows grants on keys again.
func (table *Table) EndWrite(keys *KeySet) { table.writes.End(keys) }
