package metacache

import (
	"context"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

// recallBeforeRemoval times out after earlyRecallCommitCount commit latencies, of which the recall of an idle lock takes
// about five, or after minEarlyRecallTimeout. That is short because the kernel may already have locked the parent.
const (
	earlyRecallCommitCount = 10
	minEarlyRecallTimeout  = 50 * time.Millisecond
)

// recallBeforeRemoval recalls other nodes' locks if key names an empty directory, and reports whether it has waited.
// The rmdir that follows then holds the kernel's lock of the parent, and blocks walks through it, for only one commit.
func (c *Cache) recallBeforeRemoval(ctx context.Context, key NameKey) (hasWaited bool) {
	n := c.table.AcquireByName(key)
	if n == nil {
		return false
	}
	defer c.table.Release(n)
	if record := n.record.Load(); record == nil || !record.IsDirectory() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, max(earlyRecallCommitCount*c.incarnation.Client.GetTiming().CommitLatency, minEarlyRecallTimeout))
	defer cancel()
	firstEntry, ownKey := kv.Query{Span: kv.Prefix(meta.ClassEntry.Key(n.number)), Limit: 1, KeysOnly: true}, lock.GetSharedKey(n.number, c.incarnation.ID)
	snapshot, err := c.incarnation.Client.Read(ctx, append([]kv.Query{firstEntry, lock.ListSharedKeys(n.number)}, meta.GetDirectoryTimeQueries(n.number)...)...)
	if err != nil {
		return true
	}
	// This spares the transaction a read.
	if version, err := meta.DecodeDirectoryTime(snapshot.Results[2].GetFirst(), snapshot.Results[3].GetFirst()); err == nil {
		c.table.updateCachedTimes(n, version)
	}
	if len(snapshot.Results[0].Pairs) == 0 &&
		slices.ContainsFunc(snapshot.Results[1].Pairs, func(pair kv.Pair) bool { return pair.Key != ownKey }) {
		c.config.Locks.TryRecallAll(ctx, n.number)
	}
	return true
}
