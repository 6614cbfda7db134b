package quota

import (
	"context"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// ReservePartialChunkCopies adds blockCount to meta.Snapshot.PartialChunkBlocks for held chunks that a preallocation
// has made partial. The largest count applies, so it changes every complete snapshot.
func (t *Tracker) ReservePartialChunkCopies(ctx context.Context, blockCount uint64) error {
	if blockCount == 0 {
		return nil
	}
	catalog, err := t.incarnation.Client.Read(ctx, kv.Query{Span: meta.ClassSnapshot.GetSpan(), KeysOnly: true})
	if err != nil {
		return err
	}
	for _, pair := range catalog.Results[0].Pairs {
		if err := kv.RetryConflicts(func() error { return t.addPartialChunkBlocks(ctx, pair.Key, blockCount) }); err != nil {
			return err
		}
	}
	return nil
}

// addPartialChunkBlocks skips a snapshot that is being created or deleted, or whose record does not decode.
func (t *Tracker) addPartialChunkBlocks(ctx context.Context, key string, blockCount uint64) error {
	pair, err := t.incarnation.Client.ReadKey(ctx, key)
	if err != nil {
		return err
	}
	record, _ := meta.DecodeSnapshot(pair)
	if !record.IsComplete {
		return nil
	}
	record.PartialChunkBlocks = min(record.PartialChunkBlocks+blockCount, record.ReferencedBytes/disk.BlockSize)
	var operation kv.Operation
	operation.RequireRevision(key, pair.ModRevision)
	operation.Put(key, record.Encode())
	_, err = t.incarnation.Committer.Commit(&operation)
	return err
}
