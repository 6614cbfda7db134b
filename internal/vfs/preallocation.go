package vfs

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// maxPreallocationCount bounds the keys that a large fallocate reads. One for less than this fraction of the
// volume is only compared with the free space.
const maxPreallocationCount = 4096

// preallocate returns syscall.ENOSPC unless the free space covers a range of record, beside the blocks that earlier
// calls have promised to other files and that are not yet written. It requires the exclusive lock.
func (s *session) preallocate(ctx context.Context, record *meta.Inode, offset, length uint64) error {
	for {
		usage, err := s.fs.GetUsage(ctx)
		if err != nil {
			return err
		}
		blockCount, availableBlocks := meta.CountBlocks(int(length)), record.Blocks+usage.TotalBlocks-usage.UsedBlocks
		if blockCount > availableBlocks {
			return syscall.ENOSPC
		} else if blockCount <= usage.TotalBlocks/maxPreallocationCount {
			return nil
		}
		ownKey, allKeys := meta.ClassPreallocation.Key(record.Number), meta.ClassPreallocation.GetSpan()
		snapshot, err := s.Client.ReadAlone(ctx, kv.Query{Span: allKeys})
		if err != nil {
			return err
		}
		unwritten, err := s.countUnwrittenBlocks(ctx, snapshot.Results[0].Pairs)
		if err != nil {
			return err
		}
		promisedBlocks := record.Blocks + unwritten[record.Number]
		promisedBlocks = max(promisedBlocks, min(promisedBlocks+blockCount, meta.CountBlocks(int(offset+length))))
		requiredBlocks := promisedBlocks
		delete(unwritten, record.Number)
		for _, count := range unwritten {
			requiredBlocks += count
		}
		if promisedBlocks == record.Blocks {
			return nil
		} else if requiredBlocks > availableBlocks {
			return syscall.ENOSPC
		}
		var operation kv.Operation
		operation.RequireNoneNewer(allKeys, snapshot.Revision)
		operation.Put(ownKey, meta.EncodeNumber(promisedBlocks))
		if _, err := s.Committer.Commit(&operation); !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

// countUnwrittenBlocks returns, by inode, how many of the blocks that pairs promise are still unwritten. It deletes
// the keys of files that were written, truncated or deleted since.
func (s *session) countUnwrittenBlocks(ctx context.Context, pairs []kv.Pair) (map[uint64]uint64, error) {
	unwritten := map[uint64]uint64{}
	for batch := range slices.Chunk(pairs, kv.MaxWidth/2) {
		queries := make([]kv.Query, len(batch))
		for index, pair := range batch {
			queries[index] = kv.Get(meta.ClassInode.Key(meta.GetKeyNumber(pair.Key, 0)))
		}
		snapshot, err := s.Client.ReadAlone(ctx, queries...)
		if err != nil {
			return nil, err
		}
		for index, pair := range batch {
			promisedBlocks, _ := meta.DecodeNumber(pair.Value) // A corrupt record promises nothing.
			record, err := decodeLiveInode(snapshot.Results[index].GetFirst())
			if err == nil && record.Revision > pair.ModRevision { // The fallocate has published its size.
				promisedBlocks = min(promisedBlocks, meta.CountBlocks(int(record.Size)))
			}
			if err != nil || record.Links == 0 || record.Blocks >= promisedBlocks {
				s.deferDeletion(pair.Key, pair.ModRevision)
			} else {
				unwritten[record.Number] = promisedBlocks - record.Blocks
			}
		}
	}
	return unwritten, nil
}
