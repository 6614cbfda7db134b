package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const maxCopyBytes = 256 << 10

var allKeys = kv.Span{Start: "\x00", End: "\xff"}

// copier writes the records of a volume to a store that assigns other revisions. It preserves the
// four things that depend on revisions: an entry has the revision of the inode that it has a copy
// of, appends keep their order, directories keep their times, and each free stays on its side of MergeState.FreeBound.
type copier struct {
	target *kv.Client
	// volumeRevision is that of the target's volume record. The record changes before a node can
	// mount, so a delayed duplicate of a write cannot undo that node's changes.
	volumeRevision int64

	// lateChanges has the source's pairs of meta.ClassLateChange by directory.
	lateChanges map[uint64]kv.Pair

	mutex sync.Mutex
	// ordered has the pairs that are written last, in an order that matters.
	ordered map[meta.Class][]kv.Pair
}

// scanFunction passes the pairs of span to visit, as records.Scan does.
type scanFunction func(span kv.Span, visit func([]kv.Pair) error) error

func copyRecords(ctx context.Context, scanSource scanFunction, target *kv.Client, volumeRevision int64, progress func(string, int)) error {
	c := &copier{target: target, volumeRevision: volumeRevision, ordered: map[meta.Class][]kv.Pair{}, lateChanges: map[uint64]kv.Pair{}}
	err := scanSource(meta.ClassLateChange.GetSpan(), func(pairs []kv.Pair) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, pair := range pairs {
			c.lateChanges[meta.GetKeyNumber(pair.Key, 0)] = pair
		}
		return nil
	})
	if err != nil {
		return err
	}
	// Entries come first, because the write of an inode also writes its entry.
	inodes := meta.ClassInode.Key()
	for _, span := range []kv.Span{{Start: allKeys.Start, End: inodes}, {Start: inodes, End: allKeys.End}} {
		err := scanSource(span, func(pairs []kv.Pair) error {
			progress("copy: keys", len(pairs))
			return c.writePairs(ctx, slices.DeleteFunc(pairs, c.withholdPair))
		})
		if err != nil {
			return err
		}
	}
	appends := c.ordered[meta.ClassAppend]
	slices.SortFunc(appends, func(x, y kv.Pair) int { return cmp.Compare(x.ModRevision, y.ModRevision) })
	for _, pair := range appends {
		if err := c.writePairs(ctx, []kv.Pair{pair}); err != nil {
			return err
		}
	}
	return c.writeFrees(ctx)
}

// deleteKeys empties span in small transactions, each of which requires that the volume record has volumeRevision.
func deleteKeys(ctx context.Context, client *kv.Client, span kv.Span, volumeRevision int64, reportDeletion func(keyCount int)) error {
	return records.Scan(ctx, client, kv.Query{Span: span, KeysOnly: true}, func(pairs []kv.Pair) error {
		if len(pairs) == 0 {
			return nil
		}
		var operation kv.Operation
		operation.RequireRevision(meta.ClassVolume.Key(), volumeRevision)
		operation.DeleteSpan(kv.Span{Start: pairs[0].Key, End: pairs[len(pairs)-1].Key + "\x00"})
		_, err := client.Apply(ctx, &operation)
		reportDeletion(len(pairs))
		return err
	})
}

// withholdPair reports whether pair must not be written in the order of the scan.
func (c *copier) withholdPair(pair kv.Pair) bool {
	switch class := records.GetClass(pair.Key); class {
	case meta.ClassVolume, meta.ClassOfflineLock, meta.ClassMergePause, meta.ClassPendingFence, meta.ClassSnapshotCreator, meta.ClassLateChange:
		return true
	case meta.ClassEntry:
		entry, _ := meta.DecodeEntry(pair) // The source has passed fsck.
		return entry.Inode != nil          // It is written together with its inode.
	case meta.ClassAppend, meta.ClassFreeLog, meta.ClassAllocationLog, meta.ClassMergeState:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.ordered[class] = append(c.ordered[class], pair)
		return true
	}
	return false
}

// writeFrees writes the frees up to the bound, the new bound, and then all later log records.
func (c *copier) writeFrees(ctx context.Context) error {
	state, err := meta.DecodeMergeState(kv.Result{Pairs: c.ordered[meta.ClassMergeState]}.GetFirst())
	if err != nil {
		return err
	}
	var early []kv.Pair
	late := c.ordered[meta.ClassAllocationLog]
	for _, pair := range c.ordered[meta.ClassFreeLog] {
		if pair.ModRevision <= state.FreeBound {
			early = append(early, pair)
		} else {
			late = append(late, pair)
		}
	}
	if err := c.writePairs(ctx, early); err != nil {
		return err
	}
	state.FreeBound = c.target.GetRevision()
	return c.writePairs(ctx, append(late, kv.Pair{Key: meta.ClassMergeState.Key(), Value: state.Encode()}))
}

// writePairs takes pairs that the target lacks. A conflict means that an earlier attempt took effect.
func (c *copier) writePairs(ctx context.Context, pairs []kv.Pair) error {
	for len(pairs) > 0 {
		var operation kv.Operation
		operation.RequireRevision(meta.ClassVolume.Key(), c.volumeRevision)
		operation.RequireRevision(pairs[0].Key, 0)
		for byteCount := 0; len(pairs) > 0 && operation.GetWidth() < kv.MaxWidth-1 && byteCount < maxCopyBytes; pairs = pairs[1:] {
			byteCount += len(pairs[0].Value)
			if err := c.planCopy(&operation, pairs[0]); err != nil {
				return err
			}
		}
		if _, err := c.target.Apply(ctx, &operation); err != nil && !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	return nil
}

func (c *copier) planCopy(operation *kv.Operation, pair kv.Pair) error {
	switch records.GetClass(pair.Key) {
	case meta.ClassInode:
		inode, err := meta.DecodeInode(pair)
		if err == nil {
			meta.PutInode(operation, inode)
		}
		return err
	case meta.ClassDirectoryTime:
		// A snapshot of 0.4 can have times that do not decode. They are left to the repair that ends a restore.
		if times, err := meta.DecodeDirectoryTime(pair, c.lateChanges[meta.GetKeyNumber(pair.Key, 0)]); err == nil {
			pair.Value = times.Encode()
		}
	}
	operation.Put(pair.Key, pair.Value)
	return nil
}
