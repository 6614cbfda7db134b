package reclaim

import (
	"context"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// These limits keep each removal within one transaction.
const (
	extentBlocksPerTrim = 256
	runsPerTrim         = 1 << 15
	maxRemovedChunks    = 768
	maxRemovedSpans     = 96
)

// PlanTrim adds the deletion of some excess extent blocks to operation, and updates record.
func (r *Reclaimer) PlanTrim(ctx context.Context, operation *kv.Operation, record *meta.Inode) error {
	query := kv.Query{Limit: extentBlocksPerTrim, Span: kv.Span{
		Start: meta.ClassExtentBlock.Key(record.Number, record.GetFirstExcessExtentBlock()), End: meta.ClassExtentBlock.Key(record.Number, record.ExtentBlockLimit),
	}}
	snapshot, err := r.incarnation.Client.ReadAlone(ctx, query)
	if err != nil {
		return err
	}
	var freed []meta.Chunk
	remaining, runCount := snapshot.Results[0].Pairs, 0
	for ; len(remaining) > 0 && runCount < runsPerTrim; remaining = remaining[1:] {
		extentBlock, err := meta.DecodeExtentBlock(remaining[0])
		if err != nil {
			return err
		}
		for _, chunk := range extentBlock {
			record.Blocks -= chunk.CountBlocks()
			runCount += len(chunk.Runs)
		}
		freed, query.Span.End = append(freed, extentBlock...), remaining[0].Key+"\x00"
	}
	if len(remaining) == 0 && !snapshot.Results[0].More {
		record.ExtentBlockLimit = record.GetFirstExcessExtentBlock()
	}
	operation.DeleteSpan(query.Span)
	r.allocator.LogFreed(operation, freed)
	return nil
}

// PlanAppendRemoval adds the deletion of the oldest appends, and returns them and their chunks. The
// keys of an incarnation are in commit order, so one span covers exactly its share.
func PlanAppendRemoval(operation *kv.Operation, appends []meta.Append) (removed []meta.Append, chunks []meta.Chunk) {
	spans := map[uint64]kv.Span{}
	for _, appended := range appends {
		if len(chunks) >= maxRemovedChunks || len(spans) >= maxRemovedSpans {
			break
		}
		appender := meta.GetKeyNumber(appended.Key, 1)
		spans[appender] = kv.Span{Start: meta.ClassAppend.Key(meta.GetKeyNumber(appended.Key, 0), appender), End: appended.Key + "\x00"}
		removed, chunks = append(removed, appended), append(chunks, appended.Chunks...)
	}
	for _, span := range spans {
		operation.DeleteSpan(span)
	}
	return removed, chunks
}
