package vfs

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/reclaim"
	"github.com/leasefs/leasefs/internal/vfs/writeback"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	compactionInterval = 20 * time.Millisecond
	// Every stat and read lists the uncompacted appends, so a compaction of busyAppendCount or more is
	// followed by the next after busyCompactionInterval.
	busyAppendCount         = 32
	busyCompactionInterval  = 2 * time.Millisecond
	compactionRetryInterval = time.Second
	sharedAppendTimeout     = 2 * time.Second
	// compactionReadBlocks bounds the memory of one disk read.
	compactionReadBlocks = 2048
	// compactionSpaceShare is the inverse of the share of the free blocks that one compaction takes. Several nodes can
	// compact a file at once, and the count of free blocks omits the latest allocations.
	compactionSpaceShare = 4
	// maxCompactionFailures bounds the consecutive ENOSPC results of compactions for which the volume has free blocks.
	maxCompactionFailures = 4
)

// startAppendCompaction compacts a file's appends in the background, and ends shared append mode once they stop.
func (s *session) startAppendCompaction(n *inode) {
	s.fs.table.retain(n)
	generation := n.appends.compactionGeneration.Add(1)
	go func() {
		defer s.fs.table.release(n)
		ctx := s.Lifetime
		for lastAppendAt, delay := s.Now(), compactionInterval; wait.Sleep(ctx, delay) == nil && n.appends.compactionGeneration.Load() == generation; {
			v, err := s.compactAppends(ctx, n)
			if delay = compactionInterval; err == nil && len(v.appends) > 0 {
				if lastAppendAt = s.Now(); len(v.appends) >= busyAppendCount {
					delay = busyCompactionInterval
				}
			} else if err == nil && s.Now()-lastAppendAt > sharedAppendTimeout {
				err = s.closeGate(n)
			}
			if isGone(err) || (err == nil && !v.record.SharedAppend) {
				return
			} else if err != nil && !errors.Is(err, kv.ErrConflict) && ctx.Err() == nil {
				slog.Warn("cannot compact appends", "inode", n.number, "error", err)
				delay = compactionRetryInterval
			}
		}
	}()
}

// adoptSharedAppends takes over the compaction of files whose compaction owner is revoked.
func (s *session) adoptSharedAppends(ctx context.Context) error {
	return reclaim.ScanAbandoned(ctx, s.Incarnation, meta.ClassCompactionOwner, func(pair kv.Pair) error {
		n := s.fs.table.acquire(meta.GetKeyNumber(pair.Key, 0))
		defer s.fs.table.release(n)
		s.startAppendCompaction(n)
		return nil
	})
}

func (s *session) closeGate(n *inode) error {
	var operation kv.Operation
	operation.Delete(meta.ClassAppendGate.Key(n.number))
	_, err := s.Committer.Commit(&operation)
	return err
}

// endSharedAppend returns once all appends to a file are compacted, and its remembered record is recent.
func (s *session) endSharedAppend(ctx context.Context, n *inode) error {
	for failureCount := 0; ; {
		v, err := s.fs.readView(ctx, n, 0, 0)
		if err != nil || !v.record.SharedAppend {
			return err
		}
		if v.isGateOpen {
			err = s.closeGate(n)
		}
		if err == nil {
			_, err = s.compactAppends(ctx, n)
		}
		if errors.Is(err, syscall.ENOSPC) {
			if latest, readErr := s.fs.readView(ctx, n, 0, 0); readErr == nil && latest.record.Revision != v.record.Revision {
				continue // Another node's compaction has used the free blocks.
			} else if failureCount++; failureCount < maxCompactionFailures && s.hasSpaceForCompaction(ctx, v) {
				// Another compaction has allocated them, or its node owns their area. An immediate attempt would share the failed wait.
				if err := wait.Sleep(ctx, alloc.OwnerWaitLifetime+compactionInterval); err != nil {
					return err
				}
				continue
			}
		} else {
			failureCount = 0
		}
		if err != nil && !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

// compactAppends rewrites the oldest appends as ordinary chunks, and returns the view that it started from.
// Compacting the last append after the gate has closed ends shared append mode. Any node may compact,
// because the inode's revision admits one at a time.
func (s *session) compactAppends(ctx context.Context, n *inode) (*view, error) {
	hold := s.horizon.Acquire()
	releaseHold := sync.OnceFunc(func() { s.horizon.Release(hold) })
	defer releaseHold()
	v, err := s.fs.readView(ctx, n, 0, 0)
	if err != nil || !v.record.SharedAppend || (v.isGateOpen && len(v.appends) == 0) {
		return v, err
	}
	fitting, err := s.selectFittingAppends(ctx, v)
	if err != nil {
		return nil, err
	}
	b := s.storage.NewBuffer(v.record, func(ctx context.Context, index uint64) (meta.ExtentBlock, error) {
		return s.loadExtentBlockInto(ctx, v, index)
	})
	defer b.Close()
	var operation kv.Operation
	compacted, chunks := reclaim.PlanAppendRemoval(&operation, fitting)
	if len(chunks) > 0 {
		err = b.PrepareWrite(ctx, b.Record.Size, 1) // It reads the last chunk.
	}
	if releaseHold(); err != nil {
		return nil, err
	}
	for remaining := chunks; len(remaining) > 0; {
		count := countChunksWithin(remaining, compactionReadBlocks)
		if err := s.copyToEnd(ctx, v, b, remaining[:count]); err != nil {
			return nil, err
		}
		remaining = remaining[count:]
	}
	if _, err := b.Prepare(ctx, &operation, chunks); err != nil {
		return nil, err
	}
	for _, appended := range compacted {
		b.Record.ModifyTime, b.Record.ChangeTime = appended.AdvanceTimes(b.Record.ModifyTime, b.Record.ChangeTime)
	}
	if !v.isGateOpen && len(compacted) == len(v.appends) {
		b.Record.SharedAppend = false
		operation.Delete(meta.ClassCompactionOwner.Key(n.number))
	}
	return v, s.commitRecord(n, b.Record, &operation)
}

// selectFittingAppends returns the oldest appends of v whose compaction fits its share of the free blocks, but at
// least one. Each step frees the space for the next.
func (s *session) selectFittingAppends(ctx context.Context, v *view) ([]meta.Append, error) {
	if len(v.appends) <= 1 || !s.quotas.HasLimits() { // A nearly full volume has a limit.
		return v.appends, nil
	}
	usage, err := s.fs.GetUsage(ctx)
	length := int(v.record.Size % meta.ChunkSize)
	for index, appended := range v.appends {
		for _, chunk := range appended.Chunks {
			length += int(chunk.ValidLength)
		}
		if index > 0 && usage.UsedBlocks+compactionSpaceShare*meta.CountBlocks(length) > usage.TotalBlocks {
			return v.appends[:index], err
		}
	}
	return v.appends, err
}

// hasSpaceForCompaction reports whether the free blocks of the volume suffice for the oldest append of v.
func (s *session) hasSpaceForCompaction(ctx context.Context, v *view) bool {
	usage, err := s.fs.GetUsage(ctx)
	return err == nil && len(v.appends) > 0 &&
		usage.UsedBlocks+meta.CountBlocks(int(v.record.Size%meta.ChunkSize+v.appends[0].CountBytes())) <= usage.TotalBlocks
}

// countChunksWithin returns the length of the longest prefix of chunks with at most blockLimit blocks.
func countChunksWithin(chunks []meta.Chunk, blockLimit uint64) int {
	var blockCount uint64
	for index, chunk := range chunks {
		if blockCount += chunk.CountBlocks(); blockCount > blockLimit {
			return index
		}
	}
	return len(chunks)
}

// holdView protects the blocks of v, or returns kv.ErrConflict if its record is no longer current.
func (s *session) holdView(ctx context.Context, v *view) (alloc.Hold, error) {
	if hold := s.horizon.AcquireAt(v.revision); hold != 0 {
		return hold, nil
	}
	hold := s.horizon.Acquire()
	pair, err := s.Client.ReadKey(ctx, meta.ClassInode.Key(v.record.Number))
	if err != nil || pair.ModRevision != v.record.Revision {
		s.horizon.Release(hold)
		return 0, cmp.Or(err, kv.ErrConflict)
	}
	return hold, nil
}

// copyToEnd holds the horizon only while it reads, because a write may wait for freed space.
func (s *session) copyToEnd(ctx context.Context, v *view, b *writeback.Buffer, chunks []meta.Chunk) error {
	hold, err := s.holdView(ctx, v)
	if err != nil {
		return err
	}
	contents, err := s.readChunks(ctx, v.record.Number, chunks)
	s.horizon.Release(hold)
	defer contents.Release()
	for index := 0; index < len(contents.Data) && err == nil; index++ {
		err = b.Write(ctx, b.Record.Size, contents.Data[index])
	}
	return err
}

// loadExtentBlockInto returns an extent block of the version in v, or kv.ErrConflict if that is no longer current.
func (s *session) loadExtentBlockInto(ctx context.Context, v *view, index uint64) (meta.ExtentBlock, error) {
	if _, isLoaded := v.extentBlocks[index]; isLoaded || index == 0 || index >= v.record.ExtentBlockLimit {
		return v.getExtentBlock(index), nil
	}
	extentBlocks, indexes, err := s.readNextExtentBlocks(ctx, v.record, index)
	if err != nil {
		return nil, err
	}
	v.extentBlocks = map[uint64]meta.ExtentBlock{index: nil}
	for position, extentBlock := range extentBlocks {
		v.extentBlocks[indexes[position]] = extentBlock
	}
	return v.extentBlocks[index], nil
}
