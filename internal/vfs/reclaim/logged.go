package reclaim

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// orphansPerOperation leaves room for one condition on pins for each orphan.
	orphansPerOperation = kv.MaxWidth / 2
	// maxListedKeys bounds the pins, and the orphan keys, of other inodes that one operation reads.
	maxListedKeys = 2 * orphansPerOperation
)

// reclaimLogged deletes each orphan or gives it an orphan key. After an error, the others are queued again.
func (r *Reclaimer) reclaimLogged(ctx context.Context, records []*meta.Inode, bound orphanBound) error {
	slices.SortFunc(records, func(x, y *meta.Inode) int { return cmp.Compare(x.Number, y.Number) })
	var group errgroup.Group
	group.SetLimit(concurrency)
	for batch := range slices.Chunk(records, orphansPerOperation) {
		group.Go(func() error {
			unused, retained, err := r.splitRetained(ctx, batch, bound)
			var remaining []uint64
			if err == nil && len(unused) > 0 {
				remaining, err = r.deleteUnchanged(ctx, unused)
			}
			if err == nil {
				err = r.convertToKeyed(ctx, append(remaining, retained...))
			}
			if err != nil {
				r.addLogged(batch...)
			}
			return err
		})
	}
	return group.Wait()
}

// deleteUnchanged deletes orphans without reading them, and returns the numbers of those that need an orphan key.
// records are in order of number.
func (r *Reclaimer) deleteUnchanged(ctx context.Context, records []*meta.Inode) (remaining []uint64, err error) {
	blockers, err := r.listBlockers(ctx, records)
	if err != nil {
		return nil, err
	}
	var operation kv.Operation
	var unpinned []numberRange
	freed := make([]meta.Chunk, 0, len(records))
	previousIndex := -1
	for _, record := range records {
		index, isBlocked := slices.BinarySearch(blockers.numbers, record.Number)
		if isBlocked {
			remaining = append(remaining, record.Number)
			continue
		} else if index != previousIndex || !blockers.isComplete {
			unpinned = append(unpinned, numberRange{first: record.Number})
		}
		unpinned[len(unpinned)-1].last, previousIndex = record.Number, index
		r.transactions.PlanOrphanChange(&operation, record, nil)
		freed = append(freed, record.FirstExtentBlock...)
	}
	if len(unpinned) == 0 {
		return remaining, nil
	}
	for _, numbers := range unpinned {
		operation.RequireEmpty(numbers.getSpan(meta.ClassPin))
	}
	r.allocator.LogFreed(&operation, freed)
	if _, err = r.transactions.CommitOrphans(&operation); errors.Is(err, kv.ErrConflict) {
		return r.bisectConflict(ctx, records)
	}
	return remaining, err
}

// bisectConflict is deleteUnchanged for records of which at least one has changed or was just pinned.
func (r *Reclaimer) bisectConflict(ctx context.Context, records []*meta.Inode) (remaining []uint64, err error) {
	if len(records) == 1 {
		return []uint64{records[0].Number}, nil
	}
	for half := range slices.Chunk(records, (len(records)+1)/2) {
		numbers, err := r.deleteUnchanged(ctx, half)
		if err != nil {
			return nil, err
		}
		remaining = append(remaining, numbers...)
	}
	return remaining, nil
}

// numberRange is the inode numbers from first to last, inclusive.
type numberRange struct{ first, last uint64 }

func (n numberRange) getSpan(class meta.Class) kv.Span {
	return kv.Span{Start: class.Key(n.first), End: class.Key(n.last + 1)}
}

// blockerSet has the sorted numbers of inodes with a pin or an orphan key.
type blockerSet struct {
	numbers []uint64
	// isComplete means that the set also covers the numbers between the orphans.
	isComplete bool
}

func (r *Reclaimer) listBlockers(ctx context.Context, records []*meta.Inode) (blockerSet, error) {
	numbers, isTruncated, err := r.readBlockers(ctx, numberRange{records[0].Number, records[len(records)-1].Number})
	if err != nil || !isTruncated {
		return blockerSet{numbers, true}, err
	}
	ranges := make([]numberRange, len(records))
	for index, record := range records {
		ranges[index] = numberRange{record.Number, record.Number}
	}
	numbers, _, err = r.readBlockers(ctx, ranges...)
	return blockerSet{numbers: numbers}, err
}

func (r *Reclaimer) readBlockers(ctx context.Context, ranges ...numberRange) (numbers []uint64, isTruncated bool, err error) {
	var queries []kv.Query
	for _, queried := range ranges {
		for _, class := range []meta.Class{meta.ClassPin, meta.ClassOrphan} {
			queries = append(queries, kv.Query{Span: queried.getSpan(class), Limit: maxListedKeys, KeysOnly: true})
		}
	}
	snapshot, err := r.incarnation.Client.Read(ctx, queries...)
	for _, result := range snapshot.Results {
		isTruncated = isTruncated || result.More
		for _, pair := range result.Pairs {
			numbers = append(numbers, meta.GetKeyNumber(pair.Key, 0))
		}
	}
	slices.Sort(numbers)
	return numbers, isTruncated, err
}

// convertToKeyed writes an orphan key for each of the distinct numbers whose inode exists, and queues them.
func (r *Reclaimer) convertToKeyed(ctx context.Context, numbers []uint64) error {
	for len(numbers) > 0 {
		count := min(len(numbers), orphansPerOperation)
		if err := r.tryConvertToKeyed(ctx, numbers[:count]); err == nil {
			numbers = numbers[count:]
		} else if !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	return nil
}

func (r *Reclaimer) tryConvertToKeyed(ctx context.Context, numbers []uint64) error {
	queries := make([]kv.Query, len(numbers))
	for index, number := range numbers {
		queries[index] = kv.Query{Span: kv.Key(meta.ClassInode.Key(number)), KeysOnly: true}
	}
	snapshot, err := r.incarnation.Client.Read(ctx, queries...)
	if err != nil {
		return err
	}
	var operation kv.Operation
	var existing []uint64
	for index, result := range snapshot.Results {
		if pair := result.GetFirst(); pair.Exists() {
			operation.RequirePresent(pair.Key)
			PutOrphanKey(&operation, numbers[index], r.incarnation.ID)
			existing = append(existing, numbers[index])
		}
	}
	if len(existing) == 0 {
		return nil
	}
	revision, err := r.transactions.CommitOrphans(&operation)
	if err != nil {
		return err
	}
	for _, number := range existing {
		r.AddKeyed(number, revision)
	}
	return nil
}

// deleteLogs deletes this incarnation's orphan log records up to safeRevision. It requires that each orphan up to
// that revision is deleted or has an orphan key.
func (r *Reclaimer) deleteLogs(ctx context.Context, safeRevision int64) error {
	snapshot, err := r.incarnation.Client.Read(ctx, kv.Query{Span: kv.Prefix(meta.ClassOrphanLog.Key(r.incarnation.ID)), KeysOnly: true})
	if err != nil {
		return err
	}
	var obsolete meta.LogSpans
	hasLater := false
	for _, pair := range snapshot.Results[0].Pairs {
		if pair.ModRevision <= safeRevision {
			obsolete.Add(pair.Key)
		} else {
			hasLater = true
		}
	}
	for operation := range obsolete.PlanDeletions() {
		if _, err := r.transactions.CommitOrphans(operation); err != nil {
			return err
		}
	}
	r.mayHaveLogs = hasLater
	return nil
}
