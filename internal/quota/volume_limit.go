package quota

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// reserveShare is the inverse of the share of a volume that only files of root can use.
	reserveShare = 100
	// The volume's limit is enforced while the free space is below 1/marginShare of it, or below minMarginBlocks.
	// That has to last until the merged counters show a write.
	marginShare     = 10
	minMarginBlocks = 4 << 30 / disk.BlockSize
	// A small volume keeps slackBlocks free beside its preallocations, but at most 1/slackShare of its size.
	slackBlocks = 64 << 20 / disk.BlockSize
	slackShare  = 32
)

// GetReservedBlocks returns how many of a volume's totalBlocks only files of root can use.
func GetReservedBlocks(totalBlocks uint64) uint64 { return totalBlocks / reserveShare }

// volumeLimit keeps the reserve of root and the preallocated blocks free.
type volumeLimit struct {
	totalBlocks uint64
	// isEnforced applies to root only with hasPreallocations or mayBeOvercommitted.
	isEnforced bool
	// hasPreallocations stays set once the announcement key exists, because no usage shows the reserved bytes that a
	// chunk stores as padding.
	hasPreallocations, hasAnnouncementKey bool
	// mayBeOvercommitted means that the stored, held and preallocated blocks exceed totalBlocks, or are not yet counted.
	// The restore of a snapshot causes that if other snapshots hold the space of its preallocations.
	mayBeOvercommitted bool
	snapshotState
}

// snapshotState is the effect of the snapshots at one revision.
type snapshotState struct {
	revision int64
	// hasSnapshots means that an overwrite or a deletion may free nothing.
	hasSnapshots bool
	// partialChunkBlocks is the largest meta.Snapshot.PartialChunkBlocks, or 0 without unwritten blocks.
	partialChunkBlocks int64
}

// updateSnapshotState takes the merge state and the usage of the volume at revision.
func (t *Tracker) updateSnapshotState(ctx context.Context, revision int64, space meta.MergeState, usage meta.AccountUsage) error {
	state := snapshotState{revision: revision, hasSnapshots: space.HoldCount > 0}
	if state.hasSnapshots && usage.UnwrittenBlocks > 0 {
		catalog, err := t.incarnation.Client.Read(ctx, kv.List(meta.ClassSnapshot.Key()))
		if err != nil {
			return err
		}
		complete, _ := meta.PartitionSnapshots(catalog.Results[0].Pairs, nil)
		for _, record := range complete {
			state.partialChunkBlocks = max(state.partialChunkBlocks, int64(record.PartialChunkBlocks))
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if revision >= t.volume.revision {
		t.volume.snapshotState = state
	}
	return nil
}

// getCopyBlocks returns the blocks that are kept for the copies of partial chunks that a snapshot holds.
func (v volumeLimit) getCopyBlocks(usage meta.AccountUsage) int64 {
	return min(v.partialChunkBlocks, max(usage.UnwrittenBlocks, 0)*meta.BlocksPerChunk)
}

func (v volumeLimit) isNearlyFull(usage meta.AccountUsage) bool {
	return int64(v.totalBlocks)-usage.Blocks-v.getCopyBlocks(usage) < max(int64(v.totalBlocks)/marginShare, minMarginBlocks)
}

func isOvercommitted(usage meta.AccountUsage, totalBlocks uint64) bool {
	return usage.UnwrittenBlocks > 0 && usage.Blocks > int64(totalBlocks)
}

// staysOvercommitted reports whether usage exceeds totalBlocks even after the reclamation of orphans.
func (v volumeLimit) staysOvercommitted(usage meta.AccountUsage) bool {
	return usage.Blocks-usage.OrphanBlocks > int64(v.totalBlocks)
}

// getChargedAmount returns the part of request that counts against account.
func (v volumeLimit) getChargedAmount(request Request, account meta.Account) int64 {
	if request.IsPreallocated && (account.Kind != meta.AccountVolume || !v.mayBeOvercommitted) {
		return 0
	} else if account.Kind == meta.AccountVolume && v.hasSnapshots {
		return request.Amount + request.ReplacedBlocks
	}
	return request.Amount
}

func (v volumeLimit) getSlackBlocks() int64 { return int64(min(slackBlocks, v.totalBlocks/slackShare)) }

// getKeptBlocks returns the blocks that ordinary writes leave free beside preallocations, for overwrites and for the overshoot.
func (v volumeLimit) getKeptBlocks() int64 {
	return max(int64(v.totalBlocks/creditShare), v.getSlackBlocks())
}

// getRewriteBlocks returns the part of getKeptBlocks that stays free after the last reserved block is stored. A first
// write to the padding of a stored chunk needs it for the second copy of that chunk.
func (v volumeLimit) getRewriteBlocks() int64 { return v.getKeptBlocks() / 2 }

// keepsBlocks reports whether writes of root must leave blocks free.
func (v volumeLimit) keepsBlocks(usage meta.AccountUsage) bool {
	return v.hasPreallocations || usage.UnwrittenBlocks > 0
}

// getBlockLimit returns the limit of the volume for key. Copies of partial chunks have at least half of the slack to
// themselves, because a snapshot can be taken when the other writes have reached their limit.
func (v volumeLimit) getBlockLimit(key creditKey, usage meta.AccountUsage) int64 {
	if key.isPreallocated {
		return v.getPreallocatedWriteLimit(usage)
	}
	var keptBlocks int64
	if !key.isRoot {
		keptBlocks = int64(GetReservedBlocks(v.totalBlocks))
	}
	switch {
	case !v.keepsBlocks(usage):
	case key.isPartialChunkCopy:
		keptBlocks = max(keptBlocks, v.getRewriteBlocks())
	case usage.UnwrittenBlocks > 0:
		keptBlocks = max(keptBlocks+v.getSlackBlocks()/2, v.getKeptBlocks()) + v.getCopyBlocks(usage)
	default:
		keptBlocks = max(keptBlocks+v.getSlackBlocks()/2, v.getRewriteBlocks())
	}
	return max(int64(v.totalBlocks)-keptBlocks, 1)
}

// getPreallocatedWriteLimit bounds only the stored and held blocks. It admits every unwritten block unless the volume is overcommitted.
func (v volumeLimit) getPreallocatedWriteLimit(usage meta.AccountUsage) int64 {
	limit := int64(v.totalBlocks) + max(usage.UnwrittenBlocks, 0)
	if v.staysOvercommitted(usage) {
		return limit - v.getKeptBlocks()
	}
	return limit
}

// exactUsage is the usage of accounts at one revision. That of the volume includes the blocks of snapshots.
type exactUsage struct {
	counters    map[meta.Account]Counter
	memberCount int64
	// orderRevision is that of the order key of preallocations.
	orderRevision int64
	// unreservedBlocks are neither stored, preallocated nor held. They include unmergedFreeBlocks, which are
	// counted only with snapshots or if volumeLimit.limitsRewrites. Both need the account of the volume.
	unreservedBlocks, unmergedFreeBlocks int64
}

// readExactUsage also updates the size of the volume, which may have grown since the last poll.
func (t *Tracker) readExactUsage(ctx context.Context, accounts ...meta.Account) (exactUsage, error) {
	var queries []kv.Query
	limit, readsFrees := t.getVolumeLimit(), false
	for _, account := range accounts {
		queries, readsFrees = append(queries, getCounterQuery(account)), readsFrees || (account == meta.Account{} && (limit.hasSnapshots || limit.limitsRewrites()))
	}
	queries = append(queries, kv.Query{Span: meta.ClassMember.GetSpan(), CountOnly: true}, kv.Get(meta.ClassMergeState.Key()),
		kv.Get(meta.ClassVolume.Key()), kv.Get(getOrderKey()))
	if readsFrees {
		queries = append(queries, meta.GetFreeLogQuery())
	}
	logs, err := readLogs(ctx, t.incarnation.Client, queries...)
	if err != nil {
		return exactUsage{}, err
	}
	counters, results := logs.sumCounters(logs.results[:len(accounts)]...), logs.results[len(accounts):]
	space, _ := meta.DecodeMergeState(results[1].GetFirst())
	held := meta.AccountUsage{Blocks: int64(space.CountWithheldBlocks())}
	volume, err := meta.DecodeVolume(results[2].GetFirst())
	if err != nil {
		return exactUsage{}, err
	}
	if slices.Contains(accounts, meta.Account{}) {
		if err := t.updateSnapshotState(ctx, logs.revision, space, counters[meta.Account{}].AccountUsage); err != nil {
			return exactUsage{}, err
		}
	}
	t.mutex.Lock()
	t.volume.totalBlocks = max(t.volume.totalBlocks, volume.CountBlocks())
	t.mutex.Unlock()
	exact := exactUsage{counters: counters, memberCount: max(results[0].Count, 1), orderRevision: results[3].GetFirst().ModRevision}
	exact.unreservedBlocks = int64(volume.CountBlocks()) - counters[meta.Account{}].Blocks - held.Blocks
	if readsFrees {
		if exact.unmergedFreeBlocks, err = t.countLoggedBlocks(ctx, volume, space, results[4], logs.revision); err != nil {
			return exactUsage{}, err
		}
	}
	if limit.hasSnapshots { // Only its merge shows whether a snapshot holds a freed block, so until then it counts as an orphan's.
		held.OrphanBlocks = exact.unmergedFreeBlocks
		held.Blocks += held.OrphanBlocks
	}
	counters[meta.Account{}] = Counter{AccountUsage: counters[meta.Account{}].Add(held)}
	return exact, nil
}

// countLoggedBlocks returns the unmerged frees at revision, at which space and firstPage were read. A longer log can lose
// records to the merger during the scan, so it then adds the blocks that holds have gained since, some of which it counts twice.
func (t *Tracker) countLoggedBlocks(ctx context.Context, volume meta.Volume, space meta.MergeState, firstPage kv.Result, revision int64) (blockCount int64, _ error) {
	for pair, err := range meta.ScanFreeLog(ctx, t.incarnation.Client, firstPage) {
		if err != nil {
			return 0, err
		}
		runs, _ := volume.DecodeRuns(pair)
		for _, run := range runs {
			if pair.ModRevision <= revision && !space.IsMerged(run, pair.ModRevision) {
				blockCount += int64(run.Count)
			}
		}
	}
	if !firstPage.More {
		return blockCount, nil
	}
	pair, err := t.incarnation.Client.ReadKey(ctx, meta.ClassMergeState.Key())
	later, _ := meta.DecodeMergeState(pair)
	return blockCount + max(int64(later.CountWithheldBlocks())-int64(space.CountWithheldBlocks()), 0), err
}
