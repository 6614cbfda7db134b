package lock

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// A content lock is the key of a shared lock with the value contentLockValue. It covers the size and extents of a file, but not the
// rest of its record. All conditions and tickets treat it as a shared lock, except a ticket with TicketRequest.KeepsContent, whose
// recalls also let a holder downgrade its shared lock to it. The key exists throughout, so the holder can keep its pages.

const (
	contentLockValue = "\x01"
	// downgradeSuffix follows the sender in the value of a recall. No encoding of a sender ends with a zero byte.
	downgradeSuffix = "\x00"
)

func encodeRecall(sender uint64, allowsDowngrade bool) []byte {
	if allowsDowngrade {
		return append(meta.EncodeNumber(sender), downgradeSuffix...)
	}
	return meta.EncodeNumber(sender)
}

// AllowsDowngrade reports whether PlanDowngrade satisfies recall.
func AllowsDowngrade(recall kv.Pair) bool {
	return strings.HasSuffix(string(recall.Value), downgradeSuffix)
}

// PlanDowngrade turns the shared lock of holder into a content lock. The operation, which must also delete recall, fails if a
// later waiter has replaced that.
func PlanDowngrade(operation *kv.Operation, inode, holder uint64, recall kv.Pair) {
	operation.RequireRevision(recall.Key, recall.ModRevision)
	operation.Put(GetSharedKey(inode, holder), []byte(contentLockValue))
}

// omitContentHolders returns the readers that have a full shared lock. pairs are the inode's lock keys, with values.
func omitContentHolders(readers []uint64, pairs []kv.Pair) []uint64 {
	readers = slices.Clone(readers)
	for _, pair := range pairs {
		if string(pair.Value) == contentLockValue {
			readers = removeElement(readers, getLockOwner(pair))
		}
	}
	return readers
}

// setRecallKind precedes the recalls for the first waiter. A holder that has downgraded its lock for another waiter needs a new recall.
func (p *position) setRecallKind(keepsContent bool) {
	if p.KeepsContent && !keepsContent {
		clear(p.isRecalled)
	}
	p.KeepsContent = keepsContent
}

// ReserveKeepingContent is Reserve for a change with TicketRequest.KeepsContent.
func (m *Manager) ReserveKeepingContent(ctx context.Context, inode uint64) error {
	return m.reserve(ctx, inode, true)
}

// tryEndReservationsKeepingContent requires Manager.mutex, and that nothing blocks the first waiter. After a result of true, the
// blockers must be read again for the next one.
func (p *position) tryEndReservationsKeepingContent() bool {
	q := p.queue
	if !p.KeepsContent || !q.waiters[0].isReservation {
		return false
	}
	q.endWaits(nil, func(w *ticketWaiter) bool { return w.isReservation && w.KeepsContent })
	p.reservedUntil = cmp.Or(p.reservedUntil, q.incarnation.Now()+reservationTimeout)
	return true
}
