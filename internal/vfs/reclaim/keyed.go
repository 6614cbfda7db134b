package reclaim

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

func (r *Reclaimer) reclaimOrRequeue(ctx context.Context, orphan keyedOrphan, bound orphanBound) error {
	for {
		if isDone, err := r.commitReclaimStep(ctx, orphan.number, bound); errors.Is(err, errPinned) {
			r.addPinned(orphan.number)
			return nil
		} else if err != nil {
			r.AddKeyed(orphan.number, orphan.revision)
			return err
		} else if isDone {
			return nil
		}
	}
}

// commitReclaimStep returns errPinned or kv.ErrConflict if the orphan cannot be reclaimed yet.
func (r *Reclaimer) commitReclaimStep(ctx context.Context, number uint64, bound orphanBound) (isDone bool, err error) {
	pins := kv.Prefix(meta.ClassPin.Key(number))
	snapshot, err := r.incarnation.Client.Read(ctx, kv.Get(meta.ClassInode.Key(number)), kv.Get(meta.ClassOrphan.Key(number)),
		kv.Query{Span: pins, Limit: 1}, kv.Get(meta.ClassAppendGate.Key(number)), kv.List(meta.ClassAppend.Key(number)))
	if err != nil {
		return false, err
	}
	record, err := meta.DecodeInode(snapshot.Results[0].GetFirst())
	orphanKey, gate := snapshot.Results[1].GetFirst(), snapshot.Results[3].GetFirst()
	switch {
	case err != nil || record == nil || !orphanKey.Exists():
		return true, err
	case record.Links > 0:
		return false, r.finishTruncation(ctx, record)
	case orphanKey.ModRevision > bound.safeRevision:
		return false, kv.ErrConflict
	case len(snapshot.Results[2].Pairs) > 0:
		return false, errPinned
	}
	if retainer := bound.findRetainer(snapshot.Results[0].GetFirst().CreateRevision, orphanKey.ModRevision); retainer.Exists() && !record.IsReclaimed() {
		return false, r.pinForRetainer(number, retainer)
	}
	appends, err := decodeAppends(snapshot.Results[4].Pairs)
	if err != nil {
		return false, err
	}
	var operation kv.Operation
	operation.RequireEmpty(pins)
	previous := record.Clone()
	// A step that keeps the inode clears its type, so that it cannot be opened again.
	record.Mode, record.Size = 0, 0
	// The preallocation ends first, because a trim would change its count of unwritten blocks.
	if record.Preallocation.HasSpilledRanges {
		operation.DeleteSpan(meta.ClassSpilledRange.GetSpan(number))
	}
	record.Preallocation = meta.Preallocation{}
	switch {
	case gate.Exists():
		operation.Delete(gate.Key)
	case len(appends) > 0:
		_, chunks := PlanAppendRemoval(&operation, appends)
		r.allocator.LogFreed(&operation, chunks)
	case record.HasExcessExtentBlocks():
		err = r.PlanTrim(ctx, &operation, record)
	default:
		isDone = true
		operation.Delete(orphanKey.Key)
		operation.Delete(meta.ClassCompactionOwner.Key(number))
		r.allocator.LogFreed(&operation, record.FirstExtentBlock)
		record = nil
	}
	r.transactions.PlanOrphanChange(&operation, previous, record)
	if err == nil {
		_, err = r.transactions.CommitOrphans(&operation)
	}
	return isDone, err
}

// decodeAppends returns the appends in file order.
func decodeAppends(pairs []kv.Pair) (appends []meta.Append, err error) {
	slices.SortFunc(pairs, func(x, y kv.Pair) int { return cmp.Compare(x.ModRevision, y.ModRevision) })
	appends = make([]meta.Append, len(pairs))
	for index := 0; index < len(pairs) && err == nil; index++ {
		appends[index], err = meta.DecodeAppend(pairs[index])
	}
	return appends, err
}

// finishTruncation frees the excess extent blocks of a file whose truncation was interrupted.
func (r *Reclaimer) finishTruncation(ctx context.Context, record *meta.Inode) error {
	if record.HasExcessExtentBlocks() {
		return r.trimLinkedFile(ctx, record.Number)
	}
	var operation kv.Operation
	meta.RequireUnchanged(&operation, record)
	operation.Delete(meta.ClassOrphan.Key(record.Number))
	_, err := r.transactions.CommitOrphans(&operation)
	return err
}
