package readlease

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/store/wire"
)

const (
	// HistoryDuration is how long after a grant its holder is reported. It exceeds the validity of a node's caches,
	// plus MaxDuration and the drift of clocks.
	HistoryDuration = 2300 * time.Millisecond

	historyShardBits = 10
	groupCount       = 63
)

// Groups is a set of holder groups. Each holder id is in one group, which its client chooses.
type Groups uint64

const (
	// Reported is in every report, so that an empty one differs from none.
	Reported Groups = 1 << groupCount
	// AllGroups is the report of a replica that does not know all recent leases.
	AllGroups Groups = math.MaxUint64
)

// NewHolderID returns a random id in the group of member.
func NewHolderID(member uint64) uint64 { return rand.Uint64()<<7 | 1<<6 | member%groupCount }

func getGroup(holder uint64) Groups { return 1 << (holder % 64) }

// HasMember reports whether the set has the group of member.
func (groups Groups) HasMember(member uint64) bool { return groups>>(member%groupCount)&1 != 0 }

// AppendHolderQuery extends the value of wire.FieldFormerHolders in a request. The query selects the leases on values
// that begin with the varint subject, and that were written at minRevision or later.
func AppendHolderQuery(queries []byte, subject uint64, minRevision int64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(queries, subject), uint64(minRevision))
}

type formerLease struct {
	subject, holder uint64
	modRevision     int64
	grantedAt       time.Duration
}

type historyShard struct {
	// mutex is taken last.
	mutex sync.Mutex
	// leases is in order of grantedAt.
	leases []formerLease
}

// history has the leases on read values that this replica has granted within HistoryDuration. They are indexed by
// subject and not by key, so a value that has moved to another key is still found.
type history struct {
	shards [1 << historyShardBits]historyShard
	// completeAt is when the leases of the leaders before term no longer matter. It is set before term.
	completeAt atomic.Int64
	term       atomic.Uint64
}

// lockHistoryShard returns the locked shard of subject without its outdated leases, and the current time.
func (table *Table) lockHistoryShard(subject uint64) (*historyShard, time.Duration) {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	s := &table.history.shards[subject*fibonacciMultiplier>>(64-historyShardBits)]
	s.mutex.Lock()
	now := time.Since(table.start)
	for len(s.leases) > 0 && now-s.leases[0].grantedAt > HistoryDuration {
		s.leases = s.leases[1:]
	}
	return s, now
}

// recordLease precedes the grant on an encoded KeyValue, so a write that sees the lease also sees the record.
func (table *Table) recordLease(holder uint64, pair string) {
	subject, modRevision := wire.DecodeSubject(pair)
	s, now := table.lockHistoryShard(subject)
	defer s.mutex.Unlock()
	added := formerLease{subject, holder, modRevision, now}
	if last := len(s.leases) - 1; last >= 0 && s.leases[last] == (formerLease{subject, holder, modRevision, s.leases[last].grantedAt}) {
		s.leases[last] = added
	} else {
		s.leases = append(s.leases, added)
	}
}

// NoteLeadership precedes each write that this replica proposes in term.
func (table *Table) NoteLeadership(term uint64) {
	if h := &table.history; term > h.term.Load() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		h.completeAt.Store(int64(time.Since(table.start) + HistoryDuration))
		h.term.Store(max(term, h.term.Load()))
	}
}

// FindFormerHolders follows BeginWrite, and returns the groups of the holders other than writer that queries select.
func (table *Table) FindFormerHolders(writer uint64, queries []byte) (groups Groups) {
	for len(queries) > 0 {
		subject, subjectLength := binary.Uvarint(queries)
		minRevision, revisionLength := binary.Uvarint(queries[max(subjectLength, 0):])
		if subjectLength <= 0 || revisionLength <= 0 {
			return AllGroups
		}
		queries = queries[subjectLength+revisionLength:]
		s, _ := table.lockHistoryShard(subject)
		for _, other := range s.leases {
			if other.subject == subject && other.holder != writer && other.modRevision >= int64(minRevision) {
				groups |= getGroup(other.holder)
			}
		}
		s.mutex.Unlock()
	}
	return groups
}

// AppendFormerHolders adds the leader's answer to queries to the response of an applied write. followerGroups has
// the answers of the followers.
func (table *Table) AppendFormerHolders(response []byte, writer uint64, queries []byte, followerGroups Groups) []byte {
	if len(queries) == 0 {
		return response
	}
	groups := AllGroups
	if int64(time.Since(table.start)) >= table.history.completeAt.Load() {
		groups = Reported | followerGroups | table.FindFormerHolders(writer, queries)
	}
	encoder := wire.Encoder{Buffer: response}
	encoder.AppendInteger(wire.FieldFormerHolders, int64(groups))
	return encoder.Buffer
}
