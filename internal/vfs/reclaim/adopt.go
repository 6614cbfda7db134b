package reclaim

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

// AdoptOrphans queues the orphans of revoked incarnations.
func (r *Reclaimer) AdoptOrphans(ctx context.Context) error {
	err := ScanAbandoned(ctx, r.incarnation, meta.ClassOrphan, func(pair kv.Pair) error {
		r.AddKeyed(meta.GetKeyNumber(pair.Key, 0), pair.ModRevision)
		return nil
	})
	if err != nil {
		return err
	}
	return ScanAbandoned(ctx, r.incarnation, meta.ClassOrphanLog, func(pair kv.Pair) error {
		numbers, err := meta.DecodeOrphanLog(pair)
		if err != nil {
			return err
		}
		slices.Sort(numbers)
		if err := r.convertToKeyed(ctx, slices.Compact(numbers)); err != nil {
			return err
		}
		var operation kv.Operation
		operation.Delete(pair.Key)
		_, err = r.transactions.CommitOrphans(&operation)
		return err
	})
}

// ScanAbandoned calls adopt for each key of class whose owner is revoked. The owner of an orphan log record is in
// its key, and that of any other key is its value.
func ScanAbandoned(ctx context.Context, incarnation *membership.Incarnation, class meta.Class, adopt func(kv.Pair) error) error {
	isRevoked := map[uint64]bool{}
	for pair, err := range incarnation.Client.Scan(ctx, kv.Prefix(class.Key())) {
		owner := meta.GetKeyNumber(pair.Key, 0)
		if err == nil && class != meta.ClassOrphanLog {
			owner, err = meta.DecodeNumber(pair.Value)
		}
		if _, isKnown := isRevoked[owner]; err == nil && !isKnown {
			isRevoked[owner], err = incarnation.IsRevoked(ctx, owner)
		}
		if err == nil && isRevoked[owner] {
			err = adopt(pair)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
