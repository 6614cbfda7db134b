package appendlog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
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
	// IdleTimeout after the last append, the compaction closes the gate.
	IdleTimeout = 2 * time.Second
	// compactionReadBlocks bounds the memory of one disk read.
	compactionReadBlocks = 2048
	// compactionSpaceShare is the inverse of the share of the free blocks that one compaction takes. Several nodes can
	// compact a file at once, and the count of free blocks omits the latest allocations.
	compactionSpaceShare = 4
	// maxCompactionFailures bounds the consecutive ENOSPC results of compactions for which the volume has free blocks.
	maxCompactionFailures = 4
	// compactionRetryTimeout also ends them. The allocator has by then repeated its own wait.
	compactionRetryTimeout = 25 * time.Second
)

// StartCompaction compacts a file's appends in the background, and ends shared append mode once they stop.
func (l *Log) StartCompaction(n *metacache.Inode) {
	l.config.Table.Retain(n)
	generation := l.addCompaction(n)
	go func() {
		defer l.config.Table.Release(n)
		defer l.removeCompaction(n, generation)
		ctx := l.incarnation.Lifetime
		for lastAppendAt, delay := l.incarnation.Now(), compactionInterval; wait.Sleep(ctx, delay) == nil && l.isLatestCompaction(n, generation); {
			v, err := l.Compact(ctx, n)
			if delay = compactionInterval; err == nil && len(v.Appends) > 0 {
				if lastAppendAt = l.incarnation.Now(); len(v.Appends) >= busyAppendCount {
					delay = busyCompactionInterval
				}
			} else if err == nil && l.incarnation.Now()-lastAppendAt > IdleTimeout {
				err = l.CloseGate(n)
			}
			if metacache.IsGone(err) || (err == nil && !v.Record.SharedAppend) {
				return
			} else if err != nil && !errors.Is(err, kv.ErrConflict) && ctx.Err() == nil {
				slog.Warn("cannot compact appends", "inode", n.GetNumber(), "error", err)
				delay = compactionRetryInterval
			}
		}
	}()
}

// AdoptCompactions takes over the compaction of files whose compaction owner is revoked.
func (l *Log) AdoptCompactions(ctx context.Context) error {
	return reclaim.ScanAbandoned(ctx, l.incarnation, meta.ClassCompactionOwner, func(pair kv.Pair) error {
		n := l.config.Table.Acquire(meta.GetKeyNumber(pair.Key, 0))
		defer l.config.Table.Release(n)
		l.StartCompaction(n)
		return nil
	})
}

// CompactForSilentOwners keeps the appends to a log from accumulating while its compaction owner is silent.
func (l *Log) CompactForSilentOwners(ctx context.Context) error {
	silent := l.incarnation.ListSilentMembers()
	if len(silent) == 0 {
		return nil
	}
	for pair, err := range l.incarnation.Client.Scan(ctx, meta.ClassCompactionOwner.GetSpan()) {
		if err != nil {
			return err
		} else if owner, _ := meta.DecodeNumber(pair.Value); slices.Contains(silent, owner) {
			n := l.config.Table.Acquire(meta.GetKeyNumber(pair.Key, 0))
			if l.isLatestCompaction(n, 0) { // None runs.
				l.StartCompaction(n)
			}
			l.config.Table.Release(n)
		}
	}
	return nil
}

// CloseGate admits no further append record until a change of the inode opens the gate again.
func (l *Log) CloseGate(n *metacache.Inode) error {
	var operation kv.Operation
	operation.Delete(meta.ClassAppendGate.Key(n.GetNumber()))
	_, err := l.config.Transactions.Commit(&operation)
	return err
}

// EndSharedAppend returns once all appends to a file are compacted, and its remembered record is recent.
//
// The caller has a ticket, behind which appenders can be queued that have reserved the blocks which the compaction needs. So a
// wait for contended blocks follows a call of releaseTicket, and the result is then kv.ErrConflict instead of a further compaction.
// An appender passes nil, and gets alloc.ErrContended joined with ErrSharedAppend instead of that wait. Its publication then reopens the gate.
func (l *Log) EndSharedAppend(ctx context.Context, n *metacache.Inode, releaseTicket func()) error {
	hasTicket := true
	reserveBlocks := func(reservation *alloc.Reservation, blockCount uint64) error {
		start := l.incarnation.Now()
		if hasTicket {
			if err := reservation.ExtendUnlessContended(ctx, blockCount, start); !errors.Is(err, alloc.ErrContended) || releaseTicket == nil {
				return err
			}
			releaseTicket()
			hasTicket = false
		}
		return reservation.Extend(ctx, blockCount, start)
	}
	for failureCount, deadline := 0, l.incarnation.Now()+compactionRetryTimeout; ; {
		v, err := l.config.Table.ReadView(ctx, n, 0, 0)
		if err != nil || (!v.Record.SharedAppend && hasTicket) {
			return err
		}
		if v.IsGateOpen {
			err = l.CloseGate(n)
		}
		if err == nil {
			_, err = l.compactOldestAppends(ctx, n, reserveBlocks)
		}
		if errors.Is(err, alloc.ErrContended) {
			return errors.Join(ErrSharedAppend, err)
		} else if errors.Is(err, syscall.ENOSPC) {
			if latest, readErr := l.config.Table.ReadView(ctx, n, 0, 0); readErr == nil && latest.Record.Revision != v.Record.Revision {
				err = kv.ErrConflict // Another node's compaction has used the free blocks.
			} else if failureCount++; failureCount < maxCompactionFailures && l.incarnation.Now() < deadline && l.hasSpaceForCompaction(ctx, v) {
				// Another compaction has allocated them, or its node owns their area. An immediate attempt would share the failed wait.
				if err := wait.Sleep(ctx, alloc.OwnerWaitLifetime+compactionInterval); err != nil {
					return err
				}
				continue
			}
		} else {
			failureCount, deadline = 0, l.incarnation.Now()+compactionRetryTimeout
		}
		if err != nil && !errors.Is(err, kv.ErrConflict) {
			return err
		} else if !hasTicket {
			return kv.ErrConflict
		}
	}
}

// Compact rewrites the oldest appends as ordinary chunks, and returns the view that it started from.
// Compacting the last append after the gate has closed ends shared append mode. Any node may compact,
// because the inode's revision admits one at a time.
func (l *Log) Compact(ctx context.Context, n *metacache.Inode) (*metacache.View, error) {
	return l.compactOldestAppends(ctx, n, func(reservation *alloc.Reservation, blockCount uint64) error {
		return reservation.Extend(ctx, blockCount, l.incarnation.Now())
	})
}

// compactOldestAppends is Compact. It calls reserveBlocks once for all its blocks, because concurrent compactions that
// each kept a part of the free blocks while they waited for the rest would all fail.
func (l *Log) compactOldestAppends(ctx context.Context, n *metacache.Inode, reserveBlocks func(*alloc.Reservation, uint64) error) (*metacache.View, error) {
	hold := l.config.Horizon.Acquire()
	releaseHold := sync.OnceFunc(func() { l.config.Horizon.Release(hold) })
	defer releaseHold()
	v, err := l.config.Table.ReadView(ctx, n, 0, 0)
	if err != nil || !v.Record.SharedAppend || (v.IsGateOpen && len(v.Appends) == 0) {
		return v, err
	}
	fitting, err := l.selectFittingAppends(ctx, v)
	if err != nil {
		return nil, err
	}
	b := l.config.Storage.NewBuffer(v.Record, func(ctx context.Context, index uint64) (meta.ExtentBlock, error) {
		return l.config.Reader.LoadExtentBlock(ctx, v, index)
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
	reserveOnce := sync.OnceValue(func() error { return reserveBlocks(&b.Reservation, countCompactionBlocks(v.Record, compacted)) })
	for remaining := chunks; len(remaining) > 0; {
		count := countChunksWithin(remaining, compactionReadBlocks)
		if err := l.copyToEnd(ctx, v, b, remaining[:count], reserveOnce); err != nil {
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
	if !v.IsGateOpen && len(compacted) == len(v.Appends) {
		b.Record.SharedAppend = false
		operation.Delete(meta.ClassCompactionOwner.Key(n.GetNumber()))
	}
	return v, l.config.Transactions.CommitRecord(n, b.Record, &operation)
}

// selectFittingAppends returns the oldest appends of v whose compaction fits its share of the free blocks, but at
// least one. Each step frees the space for the next.
func (l *Log) selectFittingAppends(ctx context.Context, v *metacache.View) ([]meta.Append, error) {
	if len(v.Appends) <= 1 || !l.config.Quotas.HasLimits() { // A nearly full volume has a limit.
		return v.Appends, nil
	}
	usage, err := alloc.ReadUsage(ctx, l.incarnation.Client)
	length := int(v.Record.Size % meta.ChunkSize)
	for index, appended := range v.Appends {
		for _, chunk := range appended.Chunks {
			length += int(chunk.ValidLength)
		}
		if index > 0 && usage.UsedBlocks+compactionSpaceShare*meta.CountBlocks(length) > usage.TotalBlocks {
			return v.Appends[:index], err
		}
	}
	return v.Appends, err
}

// hasSpaceForCompaction reports whether the free blocks of the volume suffice for the oldest append of v.
func (l *Log) hasSpaceForCompaction(ctx context.Context, v *metacache.View) bool {
	usage, err := alloc.ReadUsage(ctx, l.incarnation.Client)
	return err == nil && len(v.Appends) > 0 && usage.UsedBlocks+countCompactionBlocks(v.Record, v.Appends[:1]) <= usage.TotalBlocks
}

// countCompactionBlocks returns the blocks for a copy of appends and of the last chunk of record.
func countCompactionBlocks(record *meta.Inode, appends []meta.Append) uint64 {
	length := record.Size % meta.ChunkSize
	for _, appended := range appends {
		length += appended.CountBytes()
	}
	return meta.CountBlocks(int(length))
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
func (l *Log) holdView(ctx context.Context, v *metacache.View) (alloc.Hold, error) {
	if hold := l.config.Horizon.AcquireAt(v.Revision); hold != 0 {
		return hold, nil
	}
	hold := l.config.Horizon.Acquire()
	pair, err := l.incarnation.Client.ReadKey(ctx, meta.ClassInode.Key(v.Record.Number))
	if err != nil || pair.ModRevision != v.Record.Revision {
		l.config.Horizon.Release(hold)
		return 0, cmp.Or(err, kv.ErrConflict)
	}
	return hold, nil
}

// copyToEnd holds the horizon only while it reads, because prepareWrites may wait for freed space.
func (l *Log) copyToEnd(ctx context.Context, v *metacache.View, b *writeback.Buffer, chunks []meta.Chunk, prepareWrites func() error) error {
	hold, err := l.holdView(ctx, v)
	if err != nil {
		return err
	}
	contents, err := l.config.Reader.ReadChunks(ctx, v.Record.Number, chunks)
	l.config.Horizon.Release(hold)
	defer contents.Release()
	if err == nil {
		err = prepareWrites()
	}
	for index := 0; index < len(contents.Data) && err == nil; index++ {
		err = b.Write(ctx, b.Record.Size, contents.Data[index])
	}
	return err
}

// CompactCommitted makes the appends that have committed so far count in the usage. It ends once isShared reports false.
func (l *Log) CompactCommitted(ctx context.Context, n *metacache.Inode, isShared func() bool) error {
	for revision := l.incarnation.Client.GetRevision(); isShared(); {
		v, err := l.Compact(ctx, n)
		if !errors.Is(err, kv.ErrConflict) && (err != nil || len(v.Appends) == 0 || v.Appends[0].Revision > revision) {
			return err
		}
	}
	return nil
}
