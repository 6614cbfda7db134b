package quota

import (
	"cmp"
	"context"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// inodesPerCountStep keeps a read of the largest inodes below the store's limit for a response.
	inodesPerCountStep = 1024
	// windowGrowth is the ratio of a count step's range of numbers to what the last step covered. The range is
	// bounded because etcd visits all keys of a range, whatever the limit of the query.
	windowGrowth = 16
)

// countNextInodes advances the cursor over some inodes while other nodes change them.
//
// One atomic read returns the inodes and their unmerged changes. The inodes already include those changes, which
// will be merged once the cursor has passed them. So it logs the inodes' usage minus the changes.
func (m *Merger) countNextInodes(ctx context.Context) error {
	first := m.state.cursor
	end := min(first+cmp.Or(m.countWindow, meta.CountComplete), meta.CountComplete)
	logs, err := readLogs(ctx, m.Client, kv.Query{Span: kv.Span{Start: meta.ClassInode.Key(first), End: meta.ClassInode.Key(end)}, Limit: inodesPerCountStep})
	if err != nil {
		return err
	}
	inodes := logs.results[0]
	if inodes.More {
		end = meta.GetKeyNumber(inodes.Pairs[len(inodes.Pairs)-1].Key, 0) + 1
	}
	var deltas sums[meta.Owner]
	for _, pair := range inodes.Pairs {
		if inode, err := meta.DecodeInode(pair); err == nil {
			deltas.add(inode.GetOwner(), inode.GetUsage())
		}
	}
	for _, change := range logs.changes {
		if change.Inode >= first && change.Inode < end {
			deltas.add(change.Owner, change.Delta.Negate())
		}
	}
	var changes []meta.UsageChange
	for _, owner := range deltas.keys {
		changes = append(changes, meta.UsageChange{Owner: owner, Delta: deltas.byKey[owner]})
	}
	var operation kv.Operation
	if len(changes) > 0 {
		operation.Put(m.NewLogKey(meta.ClassUsageLog), meta.EncodeUsageLog(changes))
	}
	m.state.cursor, m.countWindow = end, min(end-first, meta.CountComplete/windowGrowth)*windowGrowth
	return m.commitWithState(&operation)
}
