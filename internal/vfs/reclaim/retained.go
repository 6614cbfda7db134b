package reclaim

import (
	"context"
	"log/slog"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// A short open writes no key, so the store cannot tell which files a fenced process has open without a pin. Each of them existed
// at the fence, and had a name at the process's last read horizon. The reclaimer pins every such orphan on behalf of that incarnation.
// Neither time nor a lack of space ends those pins, and files that are created after the fence get none.

// orphanBound selects the orphans of one pass.
type orphanBound struct {
	// safeRevision has been passed by the read horizon of each of memberCount members.
	safeRevision int64
	memberCount  int
	// retained has the pairs of meta.RetainedHorizon.
	retained []kv.Pair
}

// findRetainer returns the key of a retained horizon whose process may have an inode open, or a pair that does not exist.
func (b orphanBound) findRetainer(createRevision, unlinkRevision int64) kv.Pair {
	for _, pair := range b.retained {
		// A record that does not decode has horizon 0.
		if retention, _ := meta.DecodeRetention(pair); createRevision < pair.CreateRevision && unlinkRevision > retention.Horizon {
			return pair
		}
	}
	return kv.Pair{}
}

// splitRetained returns the records for which findRetainer finds nothing, and the numbers of the others.
func (r *Reclaimer) splitRetained(ctx context.Context, records []*meta.Inode, bound orphanBound) (unused []*meta.Inode, retained []uint64, err error) {
	if len(bound.retained) == 0 {
		return records, nil, nil
	}
	queries := make([]kv.Query, len(records))
	for index, record := range records {
		queries[index] = kv.Query{Span: kv.Key(meta.ClassInode.Key(record.Number)), KeysOnly: true}
	}
	snapshot, err := r.incarnation.Client.Read(ctx, queries...)
	for index, result := range snapshot.Results {
		if record := records[index]; bound.findRetainer(result.GetFirst().CreateRevision, record.Revision).Exists() {
			retained = append(retained, record.Number)
		} else {
			unused = append(unused, record)
		}
	}
	return unused, retained, err
}

// pinForRetainer returns errPinned on success. A release deletes the key retainer before the pins, so none outlasts it.
func (r *Reclaimer) pinForRetainer(number uint64, retainer kv.Pair) error {
	retention, _ := meta.DecodeRetention(retainer)
	var operation kv.Operation
	operation.RequirePresent(retainer.Key)
	operation.RequirePresent(meta.ClassInode.Key(number))
	operation.Put(meta.ClassPin.Key(number, retention.Incarnation), nil)
	if _, err := r.transactions.CommitOrphans(&operation); err != nil {
		return err
	}
	if r.lastRetainer.Swap(retention.Incarnation) != retention.Incarnation {
		slog.Warn("keeping deleted files that a fenced node may have open; if its host is off for good, run 'leasefs fence release'",
			"node", retention.NodeName, "incarnation", retention.Incarnation)
	}
	return errPinned
}
