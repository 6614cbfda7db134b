package readlease

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

const (
	historyShardBits = 10
	groupCount       = 63

	// A shard is compacted when it has doubled. One that keeps more than maxShardLeases forgets its oldest.
	minShardLeases = 32
	maxShardLeases = 512
	// maxHorizons bounds the holders whose horizons are known.
	maxHorizons = 4096
)

// Groups is a set of holder groups. Each holder id is in one group, which its client chooses.
type Groups uint64

const (
	// Reported is in every report, so that an empty one differs from none.
	Reported Groups = 1 << groupCount
	// AllGroups is the report of a replica that does not know all unreleased leases.
	AllGroups Groups = math.MaxUint64
)

// NewHolderID returns a random id in the group of member.
func NewHolderID(member uint64) uint64 { return rand.Uint64()<<7 | 1<<6 | member%groupCount }

func getGroup(holder uint64) Groups { return 1 << (holder % 64) }

// HasMember reports whether the set has the group of member.
func (groups Groups) HasMember(member uint64) bool { return groups>>(member%groupCount)&1 != 0 }

// HasAllMembers reports whether the set has every group.
func (groups Groups) HasAllMembers() bool { return groups|Reported == AllGroups }

// AppendHorizons starts the value of wire.FieldFormerHolders in a request. Its holder releases the leases that it has read
// before the revision horizon, and all holders that matter to it have released theirs before safeRevision.
func AppendHorizons(queries []byte, horizon, safeRevision int64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(queries, uint64(horizon)), uint64(safeRevision))
}

// AppendHolderQuery follows AppendHorizons. The query selects the unreleased leases on values that begin with the
// varint subject, and that were written at minRevision or later.
func AppendHolderQuery(queries []byte, subject uint64, minRevision int64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(queries, subject), uint64(minRevision))
}

// readVarintPair removes two varints from the start of queries.
func readVarintPair(queries *[]byte) (first, second uint64, isValid bool) {
	first, firstLength := binary.Uvarint(*queries)
	second, secondLength := binary.Uvarint((*queries)[max(firstLength, 0):])
	if isValid = firstLength > 0 && secondLength > 0; isValid {
		*queries = (*queries)[firstLength+secondLength:]
	}
	return first, second, isValid
}

type formerLease struct {
	subject, holder, member   uint64
	modRevision, readRevision int64
}

type historyShard struct {
	// mutex precedes that of the history.
	mutex sync.Mutex
	// leases is in order of their grants.
	leases []formerLease
	// compactionLength is the length of leases at which the released ones are removed.
	compactionLength int
}

// history has the leases on read values that this replica has granted, until their holders release them. They are
// indexed by subject and not by key, so a value that has moved to another key is still found.
type history struct {
	shards [1 << historyShardBits]historyShard
	// The history may lack leases that were read before completeRevision. It includes the terms before term.
	completeRevision atomic.Int64
	term             atomic.Uint64

	// mutex guards horizons, and changes of the two fields above.
	mutex    sync.RWMutex
	horizons map[uint64]int64
}

func (h *history) lockShard(subject uint64) *historyShard {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	s := &h.shards[subject*fibonacciMultiplier>>(64-historyShardBits)]
	s.mutex.Lock()
	return s
}

// recordLease precedes the grant, so a write that sees the lease also sees the record.
func (h *history) recordLease(granted formerLease) {
	s := h.lockShard(granted.subject)
	defer s.mutex.Unlock()
	if last := len(s.leases) - 1; last >= 0 && s.leases[last] == (formerLease{granted.subject, granted.holder, granted.member, granted.modRevision, s.leases[last].readRevision}) {
		s.leases[last].readRevision = max(s.leases[last].readRevision, granted.readRevision)
		return
	} else if len(s.leases) >= s.compactionLength {
		h.compactShard(s)
	}
	s.leases = append(s.leases, granted)
}

// isReleased requires mutex.
func (h *history) isReleased(recorded formerLease) bool {
	return recorded.readRevision < h.horizons[recorded.holder]
}

func (h *history) compactShard(s *historyShard) {
	h.mutex.RLock()
	s.leases = slices.DeleteFunc(s.leases, h.isReleased)
	h.mutex.RUnlock()
	if excessCount := len(s.leases) - maxShardLeases; excessCount > 0 {
		newest := slices.MaxFunc(s.leases[:excessCount], func(x, y formerLease) int { return cmp.Compare(x.readRevision, y.readRevision) })
		h.noteUnknownLeases(newest.readRevision, 0)
		s.leases = slices.Delete(s.leases, 0, excessCount)
	}
	s.compactionLength = max(2*len(s.leases), minShardLeases)
}

// noteUnknownLeases records that the history may lack leases up to lastRevision, which include those before term.
func (h *history) noteUnknownLeases(lastRevision int64, term uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.completeRevision.Store(max(h.completeRevision.Load(), lastRevision+1))
	h.term.Store(max(h.term.Load(), term))
}

func (h *history) raiseHorizon(holder uint64, horizon int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.horizons[holder] = max(h.horizons[holder], horizon); len(h.horizons) > maxHorizons {
		median := slices.Sorted(maps.Values(h.horizons))[maxHorizons/2]
		maps.DeleteFunc(h.horizons, func(_ uint64, other int64) bool { return other <= median })
	}
}

func (h *history) findHolders(writer, subject uint64, minRevision int64, search *holderSearch) {
	s := h.lockShard(subject)
	defer s.mutex.Unlock()
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, other := range s.leases {
		if other.subject == subject && other.holder != writer && other.modRevision >= minRevision && !h.isReleased(other) {
			search.add(other.holder, other.member)
		}
	}
}

// HolderReport is the leader's answer to the queries of one write.
type HolderReport struct {
	term         uint64
	safeRevision int64
	// groups is 0 if the write has no queries.
	groups Groups
	// members is the value of wire.FieldFormerMembers.
	members string
}

// StartHolderReport follows BeginWrite on the leader of term, and finds the holders other than the writer that its queries
// select. It precedes the apply, so what a holder has committed before a release is visible to the write.
func (table *Table) StartHolderReport(term uint64, request *wire.Operation) HolderReport {
	if request.HolderQueries == "" {
		return HolderReport{term: term}
	}
	h, queries := &table.history, []byte(request.HolderQueries)
	horizon, safeRevision, isValid := readVarintPair(&queries)
	if isValid {
		h.raiseHorizon(request.Holder, int64(horizon))
	}
	var search holderSearch
	for isValid && len(queries) > 0 {
		var subject, minRevision uint64
		subject, minRevision, isValid = readVarintPair(&queries)
		h.findHolders(request.Holder, subject, int64(minRevision), &search)
	}
	report := HolderReport{term: term, safeRevision: int64(safeRevision), groups: Reported | search.groups}
	if !isValid || report.safeRevision < h.completeRevision.Load() {
		report.groups = AllGroups
	} else if !search.lacksMember {
		report.members = string(AppendMembers(nil, search.members))
	}
	return report
}

// AppendHolderReport completes the response of every applied write, which starts at offset in response.
func (table *Table) AppendHolderReport(response []byte, offset int, report HolderReport) []byte {
	h := &table.history
	if report.term > h.term.Load() {
		h.noteUnknownLeases(wire.DecodeRevision(response[offset:]), report.term)
	}
	if report.groups == 0 {
		return response
	} else if report.safeRevision < h.completeRevision.Load() {
		report.groups, report.members = AllGroups, ""
	}
	encoder := wire.Encoder{Buffer: response}
	encoder.AppendInteger(wire.FieldFormerHolders, int64(report.groups))
	encoder.AppendBytes(wire.FieldFormerMembers, report.members)
	return encoder.Buffer
}
