package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

// clockRateMargin covers clocks that run at slightly different rates.
const clockRateMargin = ValidityWindow / 20

// FenceMember revokes a member's lease, cuts its access to the disk, waits until its caches are
// invalid, and records the fence. It is idempotent, and the caller need not be a member.
func FenceMember(ctx context.Context, config Config, member meta.Member) error {
	// A fencer that is not attached registers with the disk.
	if _, err := checkFencedHosts(ctx, config); err != nil {
		return err
	}
	if err := deleteAliveKey(ctx, config.Client, member.Incarnation); err != nil {
		return err
	}
	return fenceMember(ctx, config, member, config.Now())
}

// fenceMember requires that the member's alive key was seen missing no later than observedAt.
func fenceMember(ctx context.Context, config Config, member meta.Member, observedAt time.Duration) error {
	log := slog.With("node", member.NodeName, "incarnation", member.Incarnation)
	hook.Pause(hook.BeforeFence)
	if !hook.IsSet(hook.SkipFence) {
		if err := applyFence(ctx, config, member, observedAt); err != nil {
			metrics.FenceFailures.Inc()
			log.Error("fence failed; the member keeps its locks and areas", "error", err)
			return errors.Join(fmt.Errorf("fence node %q: %w", member.NodeName, err), recordFenceError(ctx, config.Client, member.Incarnation, err))
		}
	}
	hook.Pause(hook.AfterFence)
	expiry, err := readValidityEnd(ctx, config.Client, member.Incarnation, observedAt)
	if err != nil {
		return err
	}
	for config.Now() < expiry {
		if err := wait.Sleep(ctx, expiry-config.Now()); err != nil {
			return err
		}
	}
	hook.Pause(hook.BeforeFenceRecord)
	if err := config.Client.RevokeLease(ctx, member.JoinLease); err != nil {
		return err
	}
	liveness := fence.InspectLiveness(config.Fence, member.FenceIdentity)
	liveness.MayRejoin = fence.InspectLiveness(config.Fence, member.GetServerIdentity()).MayRejoin
	if err := recordTombstone(ctx, config.Client, member, meta.TombstoneOfFence, liveness); err != nil {
		return err
	}
	log.Info("fenced a member")
	return nil
}

func recordFenceError(ctx context.Context, client *kv.Client, id uint64, fenceErr error) error {
	return ignoreConflict(updateMember(ctx, client, id, func(member *meta.Member) bool {
		member.FenceError = fenceErr.Error()
		return true
	}))
}

// updateMember stores the record that edit has changed. It returns kv.ErrConflict if edit reports
// false, or if the record is gone or changes concurrently.
func updateMember(ctx context.Context, client *kv.Client, id uint64, edit func(*meta.Member) bool) error {
	pair, err := client.ReadKey(ctx, meta.ClassMember.Key(id))
	if err != nil {
		return err
	} else if !pair.Exists() {
		return kv.ErrConflict
	}
	member, err := meta.DecodeMember(pair)
	if err != nil {
		return err
	} else if !edit(&member) {
		return kv.ErrConflict
	}
	var operation kv.Operation
	operation.RequireRevision(pair.Key, pair.ModRevision)
	operation.Put(pair.Key, member.Encode())
	_, err = client.Apply(ctx, &operation)
	return err
}

// recordTombstone revokes the locks of an incarnation that is fenced or closed, and can no longer answer from a cache.
// It also revokes the areas, pins and read horizon, unless liveness calls for their retention.
func recordTombstone(ctx context.Context, client *kv.Client, member meta.Member, tombstone meta.Tombstone, liveness fence.Liveness) error {
	hook.Trace(hook.FenceRecording, member.Incarnation)
	for {
		if err := tryRecordTombstone(ctx, client, member, tombstone, liveness); !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

func tryRecordTombstone(ctx context.Context, client *kv.Client, member meta.Member, tombstone meta.Tombstone, liveness fence.Liveness) error {
	id := member.Incarnation
	var operation kv.Operation
	if isMember, err := planFinalSpill(ctx, client, &operation, id); !isMember {
		return err
	}
	operation.RequirePresent(meta.ClassMember.Key(id))
	operation.Delete(meta.ClassAlive.Key(id))
	operation.Delete(meta.ClassMember.Key(id))
	operation.Delete(meta.ClassHorizon.Key(id))
	operation.Delete(meta.ClassSilence.Key(id))
	operation.Put(meta.ClassTombstone.Key(id), []byte(tombstone))
	if liveness.MayWrite && member.FenceIdentity.HasInitiators() {
		operation.Put(meta.ClassFencedHost.Key(id), member.Encode())
	}
	if err := planRetention(ctx, client, &operation, member, liveness); err != nil {
		return err
	}
	_, err := client.Apply(ctx, &operation)
	return err
}

func ignoreConflict(err error) error {
	if errors.Is(err, kv.ErrConflict) {
		return nil
	}
	return err
}

// Evict revokes the lease of a member that is alive but does not release a lock.
func (i *Incarnation) Evict(ctx context.Context, id uint64) error {
	pair, err := i.Client.ReadKey(ctx, meta.ClassMember.Key(id))
	if err != nil || !pair.Exists() {
		return err
	}
	member, err := meta.DecodeMember(pair)
	if err != nil {
		return err
	}
	slog.Warn("revoking the lease of a member that ignores a recall", "node", member.NodeName, "incarnation", id)
	return deleteAliveKey(ctx, i.Client, id)
}
