package quota

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

// pollInterval is the time between a node's reads of the limits.
const pollInterval = 500 * time.Millisecond

// Publisher publishes the writes that the node has buffered.
type Publisher struct {
	PublishInodes func(ctx context.Context, numbers []uint64)
	// StartPublishingAll does not wait.
	StartPublishingAll func()
}

// Tracker logs the usage changes of one incarnation, and admits its writes and creates. It is safe for concurrent use.
type Tracker struct {
	incarnation *membership.Incarnation
	publisher   Publisher
	// cursor is a lower bound of the count cursor, which never decreases while the volume has members.
	cursor atomic.Uint64
	// hasLimits is false if limits is empty and volume is not enforced.
	hasLimits atomic.Bool
	// Only poll uses these. announcedUntil is the boot time by which the counters include the last announced preallocation.
	limitsRevision, announcementRevision int64
	announcedUntil                       time.Duration
	hasPolled                            bool

	mutex   sync.Mutex
	volume  volumeLimit
	limits  map[meta.Account]meta.Limits
	credits map[creditKey]*credit
	// rewriteCredit is that of WaitForRewriteCredit.
	rewriteCredit credit
}

// Start returns a Tracker that follows the limits until the incarnation ends.
func Start(ctx context.Context, incarnation *membership.Incarnation, publisher Publisher) (*Tracker, error) {
	t := &Tracker{incarnation: incarnation, publisher: publisher, limits: map[meta.Account]meta.Limits{}, credits: map[creditKey]*credit{}}
	t.rewriteCredit.unpublished = map[uint64]struct{}{}
	if err := t.poll(ctx); err != nil {
		return nil, err
	}
	incarnation.Repeat("read quotas", pollInterval, t.poll)
	return t, nil
}

// LogChange logs that operation replaces the version previous of an inode with next. previous is nil for a new
// inode, and next for a deleted one. The operation must be conditional on the revision of previous.
func (t *Tracker) LogChange(operation *kv.Operation, previous, next *meta.Inode) {
	if previous != nil && next != nil && previous.GetOwner() == next.GetOwner() {
		t.logDelta(operation, next, next.GetUsage().Add(previous.GetUsage().Negate()))
		return
	}
	if previous != nil {
		t.logDelta(operation, previous, previous.GetUsage().Negate())
	}
	if next != nil {
		t.logDelta(operation, next, next.GetUsage())
	}
}

func (t *Tracker) logDelta(operation *kv.Operation, inode *meta.Inode, delta meta.AccountUsage) {
	if delta == (meta.AccountUsage{}) {
		return
	}
	change := meta.UsageChange{Owner: inode.GetOwner(), Delta: delta}
	if inode.Number >= t.cursor.Load() {
		change.Inode = inode.Number
	}
	meta.LogUsageInline(operation, change)
}

func (t *Tracker) poll(ctx context.Context) error {
	client := t.incarnation.Client
	snapshot, err := client.Read(ctx, kv.Get(meta.ClassUsageState.Key()), kv.Get(meta.ClassLimits.Key()),
		kv.Get(meta.ClassVolume.Key()), getCounterQuery(meta.Account{}), kv.Get(meta.ClassMergeState.Key()), kv.Get(meta.ClassPreallocation.Key()))
	if err != nil {
		return err
	}
	t.cursor.Store(decodeCountState(snapshot.Results[0]).cursor)
	volume, err := meta.DecodeVolume(snapshot.Results[2].GetFirst())
	if err != nil {
		return err
	}
	space, _ := meta.DecodeMergeState(snapshot.Results[4].GetFirst())
	usage := decodeCounters(snapshot.Results[3])[meta.Account{}].Add(meta.AccountUsage{Blocks: int64(space.CountWithheldBlocks())})
	if err := t.updateSnapshotState(ctx, snapshot.Revision, space, usage); err != nil {
		return err
	}
	if usage, err = t.confirmUsage(ctx, usage, volume.CountBlocks()); err != nil {
		return err
	}
	var changedLimits map[meta.Account]meta.Limits
	if revision := snapshot.Results[1].GetFirst().ModRevision; revision != t.limitsRevision {
		if changedLimits, err = readLimits(ctx, client); err != nil {
			return err
		}
		t.limitsRevision = revision
	}
	announcement := snapshot.Results[5].GetFirst()
	isAnnounced := announcement.ModRevision != t.announcementRevision
	if isAnnounced {
		t.announcementRevision, t.announcedUntil = announcement.ModRevision, t.incarnation.Now()+2*mergeDelay
	}
	limit := t.getVolumeLimit()
	limit.totalBlocks, limit.hasPreallocations = volume.CountBlocks(), announcement.Exists() || usage.UnwrittenBlocks > 0
	limit.hasAnnouncementKey = announcement.Exists()
	limit.mayBeOvercommitted = isOvercommitted(usage, limit.totalBlocks) || (limit.hasSnapshots && t.cursor.Load() != meta.CountComplete)
	limit.isEnforced = limit.isNearlyFull(usage) || t.incarnation.Now() < t.announcedUntil
	if t.updateLimits(changedLimits, limit); changedLimits != nil || isAnnounced {
		t.expireCredits(t.incarnation.Now())
	}
	if isAnnounced && t.hasPolled {
		t.publisher.StartPublishingAll()
	}
	t.hasPolled = true
	return t.reduceCredits(ctx, usage)
}

// confirmUsage replaces the merged usage of the volume with the exact one if it would clear mayBeOvercommitted, or
// leave it unset in the first poll. A count completes before its usage logs are merged.
func (t *Tracker) confirmUsage(ctx context.Context, merged meta.AccountUsage, totalBlocks uint64) (meta.AccountUsage, error) {
	limit := t.getVolumeLimit()
	isConfirmed := t.hasPolled && !limit.mayBeOvercommitted
	if isConfirmed || !limit.hasSnapshots || t.cursor.Load() != meta.CountComplete || isOvercommitted(merged, totalBlocks) {
		return merged, nil
	}
	logs, err := readLogs(ctx, t.incarnation.Client, getCounterQuery(meta.Account{}), kv.Get(meta.ClassMergeState.Key()))
	if err != nil {
		return meta.AccountUsage{}, err
	}
	space, _ := meta.DecodeMergeState(logs.results[1].GetFirst())
	return logs.sumCounters(logs.results[0])[meta.Account{}].Add(meta.AccountUsage{Blocks: int64(space.CountWithheldBlocks())}), nil
}

// updateLimits keeps the limits of users and groups if changedLimits is nil.
func (t *Tracker) updateLimits(changedLimits map[meta.Account]meta.Limits, volume volumeLimit) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A renewal may have read later values.
	volume.totalBlocks, volume.snapshotState = max(volume.totalBlocks, t.volume.totalBlocks), t.volume.snapshotState
	if t.volume = volume; changedLimits != nil {
		t.limits = changedLimits
	}
	t.hasLimits.Store(len(t.limits) > 0 || volume.isEnforced)
}

func (t *Tracker) getVolumeLimit() volumeLimit {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.volume
}
