// Package readers lets the store's leader tell which members have ever read or written a value that names a subject. A value names the
// varint with which it begins, if its key has the subject's prefix. So the readers of an inode are the nodes that have seen an entry of it.
//
// The table is in the leader's memory. It knows the readers of a subject only if the write that introduced it and the write that asks
// have the same term, which makes this replica the server of every linearizable read between them. Stock etcd ignores all requests.
//
// A report follows the apply of its write. A member that it omits gets only results that include the write:
//
//   - A write records its member before it is proposed.
//   - A read records its member before the response. If a report may have come between its execution and that, it is executed again.
//   - The server discards a read if its term has changed, because the result can have subjects that a later leader tracks.
//
// Watches, serializable reads, and the reads within a transaction that writes are not recorded.
package readers

import (
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

const (
	// MinSubject excludes the small numbers with which most other values begin. No lower subject is tracked.
	MinSubject = 1 << 32
	// MaxReaders is the number of members, other than the creator, beyond which the readers of a subject are unknown.
	MaxReaders = 3

	// The subjects of one creator are consecutive. The table keeps those of the last 16,384 pages, which take 64 MiB.
	pageBits         = 8
	shardBits        = 6
	maxPagesPerShard = 256
)

type slot struct {
	// members is filled from the start.
	members [MaxReaders]uint32
	// isComplete means that the subject was introduced in the term of its page.
	isComplete       bool
	hasUnknownReader bool
	isReported       bool
}

// page is guarded by the mutex of its shard.
type page struct {
	prefix string
	number uint64
	// creator counts as a reader of each subject.
	creator uint64
	term    uint64
	// lateReaderMark is the mark at which a subject has last got a reader that one of its reports lacks.
	lateReaderMark Mark
	slots          *[1 << pageBits]slot
}

func (p *page) getSlot(subject uint64) *slot { return &p.slots[subject%(1<<pageBits)] }

type shard struct {
	mutex sync.Mutex
	// pages has one page for each number and prefix.
	pages map[uint64][]*page
	// evictionQueue starts with the oldest page, and evictionMark is the mark of the last eviction.
	evictionQueue []*page
	evictionMark  Mark
	_             [16]byte // A shard fills one cache line.
}

// Mark is the number of writes that have got reports.
type Mark uint64

// Table is safe for concurrent use. The zero value tracks no subject.
type Table struct {
	shards [1 << shardBits]shard
	mark   atomic.Uint64
}

// GetMark precedes the execution of each read.
func (table *Table) GetMark() Mark { return Mark(table.mark.Load()) }

func (table *Table) lockShard(subject uint64) *shard {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	s := &table.shards[(subject>>pageBits)*fibonacciMultiplier>>(64-shardBits)]
	s.mutex.Lock()
	return s
}

// findPage returns nil if the shard has no page of subject with prefix.
func (s *shard) findPage(prefix string, subject uint64) *page {
	for _, p := range s.pages[subject>>pageBits] {
		if p.prefix == prefix {
			return p
		}
	}
	return nil
}

// addPage requires the mutex of s.
func (table *Table) addPage(s *shard, prefix string, subject, creator uint64) *page {
	if s.pages == nil {
		s.pages = map[uint64][]*page{}
	}
	if len(s.evictionQueue) == maxPagesPerShard {
		oldest := s.evictionQueue[0]
		s.evictionQueue, s.evictionMark = slices.Delete(s.evictionQueue, 0, 1), table.GetMark()
		if s.pages[oldest.number] = slices.DeleteFunc(s.pages[oldest.number], func(p *page) bool { return p == oldest }); len(s.pages[oldest.number]) == 0 {
			delete(s.pages, oldest.number)
		}
	}
	added := &page{prefix: strings.Clone(prefix), number: subject >> pageBits, creator: creator, slots: new([1 << pageBits]slot)}
	s.pages[added.number], s.evictionQueue = append(s.pages[added.number], added), append(s.evictionQueue, added)
	return added
}

// addReader requires the mutex of the shard of p. The member 0 is any client that has not named one.
func (table *Table) addReader(p *page, subject, member uint64) {
	if member == p.creator {
		return
	}
	entry, isKnown := p.getSlot(subject), member != 0 && member <= math.MaxUint32
	if entry.hasUnknownReader || (isKnown && slices.Contains(entry.members[:], uint32(member))) {
		return
	} else if index := slices.Index(entry.members[:], 0); isKnown && index >= 0 {
		entry.members[index] = uint32(member)
	} else {
		entry.hasUnknownReader = true
	}
	if entry.isReported {
		p.lateReaderMark = table.GetMark()
	}
}

// recordPair returns a mark. A read that began at an earlier one may precede a write whose report lacks member.
func (table *Table) recordPair(member uint64, key, value string) (lateMark Mark) {
	subject := wire.DecodeFirstVarint(value)
	if subject < MinSubject {
		return 0
	}
	s := table.lockShard(subject)
	defer s.mutex.Unlock()
	for _, p := range s.pages[subject>>pageBits] {
		if strings.HasPrefix(key, p.prefix) {
			table.addReader(p, subject, member)
			lateMark = max(lateMark, p.lateReaderMark)
		}
	}
	return max(lateMark, s.evictionMark)
}

// RecordRead takes the encoded response of a read whose execution has followed mark. If it reports false, the response must be discarded.
func (table *Table) RecordRead(request *wire.Operation, mark Mark, response []byte) (isCurrent bool) {
	var lateMark Mark
	wire.VisitTrackedPairs(request, wire.ViewAsString(response), func(key, value string) {
		lateMark = max(lateMark, table.recordPair(request.HolderMember, key, value))
	})
	return lateMark <= mark
}
