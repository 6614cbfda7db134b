package quota

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// pollInterval is the time between a node's reads of the limits.
	pollInterval = 500 * time.Millisecond
	// The reserve is enforced while the free space is below 1/reserveMarginShare of the volume, or below
	// minReserveMargin blocks. That has to last until the merged counters show a write.
	reserveMarginShare = 10
	minReserveMargin   = 4 << 30 / disk.BlockSize
)

// PublishFunc publishes the writes that the node has buffered for some inodes.
type PublishFunc func(ctx context.Context, numbers []uint64)

// Tracker logs the usage changes of one incarnation, and admits its writes and creates. It is safe for concurrent use.
type Tracker struct {
	incarnation *membership.Incarnation
	publish     PublishFunc
	// cursor is a lower bound of the count cursor, which never decreases while the volume has members.
	cursor atomic.Uint64
	// hasLimits is false if limits is empty.
	hasLimits atomic.Bool
	// limitsRevision is used only by poll.
	limitsRevision int64

	mutex sync.Mutex
	// limits includes the volume's account while the reserve is enforced.
	limits  map[meta.Account]meta.Limits
	credits map[creditKey]*credit
}

// Start returns a Tracker that follows the limits until the incarnation ends.
func Start(ctx context.Context, incarnation *membership.Incarnation, publish PublishFunc) (*Tracker, error) {
	t := &Tracker{incarnation: incarnation, publish: publish, limits: map[meta.Account]meta.Limits{}, credits: map[creditKey]*credit{}}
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
		kv.Get(meta.ClassVolume.Key()), getCounterQuery(meta.Account{}), kv.Get(meta.ClassMergeState.Key()))
	if err != nil {
		return err
	}
	t.cursor.Store(decodeCountState(snapshot.Results[0]).cursor)
	volume, err := meta.DecodeVolume(snapshot.Results[2].GetFirst())
	if err != nil {
		return err
	}
	var changedLimits map[meta.Account]meta.Limits
	if revision := snapshot.Results[1].GetFirst().ModRevision; revision != t.limitsRevision {
		if changedLimits, err = readLimits(ctx, client); err != nil {
			return err
		}
		t.limitsRevision = revision
	}
	space, _ := meta.DecodeMergeState(snapshot.Results[4].GetFirst())
	t.updateLimits(changedLimits, volume.CountBlocks(), int64(space.HeldBlocks), decodeCounters(snapshot.Results[3])[meta.Account{}].Blocks)
	if changedLimits != nil {
		t.expireCredits(t.incarnation.Now())
	}
	return t.reduceCredits(ctx)
}

// updateLimits keeps the limits of users and groups if changedLimits is nil. heldBlocks are those that only
// snapshots refer to, which usedBlocks omits.
func (t *Tracker) updateLimits(changedLimits map[meta.Account]meta.Limits, totalBlocks uint64, heldBlocks, usedBlocks int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if changedLimits != nil {
		t.limits = changedLimits
	}
	if int64(totalBlocks)-heldBlocks-usedBlocks < max(int64(totalBlocks)/reserveMarginShare, minReserveMargin) {
		blockLimit := max(int64(totalBlocks-GetReservedBlocks(totalBlocks))-heldBlocks, 1) // 0 would mean no limit.
		t.limits[meta.Account{}] = meta.Limits{Bytes: blockLimit * disk.BlockSize}
	} else {
		delete(t.limits, meta.Account{})
	}
	t.hasLimits.Store(len(t.limits) > 0)
}
