package fsck

import (
	"context"
	"fmt"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// PendingWork counts what the members of a volume have yet to do. None of it is a violation.
type PendingWork struct {
	// PendingOrphans counts unlinked or truncated files whose space is not yet freed.
	PendingOrphans int64 `json:"pending_orphans"`
	// UnmergedFrees and UnmergedAllocations count log records that are not yet in the bitmaps.
	UnmergedFrees       int64 `json:"unmerged_frees"`
	UnmergedAllocations int64 `json:"unmerged_allocations"`
}

// CountPendingWork returns the PendingWork at one revision.
func CountPendingWork(ctx context.Context, client *kv.Client) (PendingWork, error) {
	countKeys := func(class meta.Class) kv.Query { return kv.Query{Span: kv.Prefix(class.Key()), CountOnly: true} }
	snapshot, err := client.ReadAlone(ctx, countKeys(meta.ClassOrphan), countKeys(meta.ClassFreeLog), countKeys(meta.ClassAllocationLog),
		kv.List(meta.ClassSequence.Key()), kv.List(meta.ClassOrphanLog.Key()))
	if err != nil {
		return PendingWork{}, err
	}
	results := snapshot.Results
	log := decodeLogs(results[3].Pairs, results[4].Pairs)
	return PendingWork{results[0].Count + int64(len(log.Orphans)), results[1].Count, results[2].Count + int64(len(log.Allocations))}, nil
}

// controlClasses are the classes whose values no other part of the check decodes.
var controlClasses = []meta.Class{
	meta.ClassIncarnation, meta.ClassMember, meta.ClassHorizon, meta.ClassAreaOwner, meta.ClassAdvisory, meta.ClassAdvisoryWait,
	meta.ClassOrphan, meta.ClassOrphanLog, meta.ClassCompactionOwner, meta.ClassFencedHost, meta.ClassPreallocation, meta.ClassSnapshot,
	meta.ClassAccountUsage, meta.ClassUsageLog, meta.ClassUsageState, meta.ClassLimits, meta.ClassRetention,
}

// checkControlKeys checks the records of members and their locks.
func (c *checker) checkControlKeys(ctx context.Context) error {
	for _, class := range controlClasses {
		err := records.ScanEach(ctx, c.client, kv.List(class.Key()), func(pair kv.Pair) error {
			if err := meta.CheckRecord(pair); err != nil {
				c.findings.add(KindCorruptRecord, pair.Key, 0, fmt.Sprintf("key %q: %v", pair.Key, err))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	snapshot, err := c.client.ReadAlone(ctx, kv.List(meta.ClassMember.Key()), kv.List(meta.ClassHorizon.Key()), kv.List(meta.ClassSequence.Key()))
	if err != nil {
		return err
	}
	_, corruptKeys := meta.DecodeInlineLogs(snapshot.Results[2].Pairs)
	for _, key := range corruptKeys {
		c.findings.add(KindCorruptRecord, key, 0, fmt.Sprintf("key %q: the inline log does not decode", key))
	}
	isMember := map[uint64]bool{}
	for _, pair := range snapshot.Results[0].Pairs {
		isMember[meta.GetKeyNumber(pair.Key, 0)] = true
	}
	for _, pair := range snapshot.Results[1].Pairs {
		if id := meta.GetKeyNumber(pair.Key, 0); !isMember[id] {
			c.findings.add(KindStrayKey, pair.Key, 0, fmt.Sprintf("incarnation %d is revoked, but its read horizon still holds back all frees", id))
		}
	}
	return nil
}
