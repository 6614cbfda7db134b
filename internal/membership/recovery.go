package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// clockRateMargin covers clocks that run at slightly different rates.
	clockRateMargin = ValidityWindow / 20
	// standbyDelay, plus up to standbyJitter, lets the janitor record a fence before other nodes
	// start their own. Concurrent fences are safe, but disturb a real disk.
	standbyDelay       = ValidityWindow * 5 / 4
	standbyJitter      = time.Second
	fenceRetryInterval = 2 * time.Second
)

// startRecoveries fences, in the background, each member without a lease.
func (i *Incarnation) startRecoveries(ctx context.Context) error {
	members, err := ListMembers(ctx, i.Client)
	for _, member := range members {
		if !member.IsAlive && member.Incarnation != i.ID && i.recovering.add(member.Incarnation) {
			// Close does not wait for this: a fence can block behind the victim's hung write.
			go i.recoverMember(member.Member, i.Now())
		}
	}
	return err
}

func (i *Incarnation) recoverMember(member meta.Member, observedAt time.Duration) {
	ctx := i.Lifetime
	delay := standbyDelay + rand.N(standbyJitter)
	if i.IsJanitor() {
		delay = 0
	}
	for ; wait.Sleep(ctx, delay) == nil; delay = fenceRetryInterval {
		isVoid, err := i.IsVoid(ctx, member.Incarnation)
		if err == nil && !isVoid {
			err = fenceMember(ctx, i.Config, member, observedAt)
		}
		if err == nil {
			i.voided.add(member.Incarnation)
			return
		}
	}
}

// FenceMember revokes a member's lease, cuts its access to the disk, waits until its caches are
// invalid, and records the fence. It is idempotent, and the caller need not be a member.
func FenceMember(ctx context.Context, config Config, member meta.Member) error {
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
		if err := applyFence(ctx, config, member); err != nil {
			metrics.FenceFailures.Inc()
			log.Error("fence failed; the member keeps its locks and areas", "error", err)
			return errors.Join(fmt.Errorf("fence node %q: %w", member.NodeName, err), recordFenceError(ctx, config.Client, member, err))
		}
	}
	hook.Pause(hook.AfterFence)
	for expiry := observedAt + ValidityWindow + clockRateMargin; config.Now() < expiry; {
		if err := wait.Sleep(ctx, expiry-config.Now()); err != nil {
			return err
		}
	}
	hook.Pause(hook.BeforeFenceRecord)
	if err := config.Client.RevokeLease(ctx, member.JoinLease); err != nil {
		return err
	}
	if err := recordDeparture(ctx, config.Client, member.Incarnation); err != nil {
		return err
	}
	log.Info("fenced a member")
	return nil
}

func recordFenceError(ctx context.Context, client *kv.Client, member meta.Member, fenceErr error) error {
	member.FenceError = fenceErr.Error()
	key := meta.ClassMember.Key(member.Incarnation)
	var operation kv.Operation
	operation.RequirePresent(key)
	operation.Put(key, member.Encode())
	return applyIfPossible(ctx, client, &operation)
}

// recordDeparture voids the locks, pins, horizon and areas of an incarnation that can no
// longer write to the disk or answer from a cache.
func recordDeparture(ctx context.Context, client *kv.Client, id uint64) error {
	hook.Trace(hook.FenceRecording, id)
	var operation kv.Operation
	operation.RequirePresent(meta.ClassMember.Key(id))
	operation.Delete(meta.ClassAlive.Key(id))
	operation.Delete(meta.ClassMember.Key(id))
	operation.Delete(meta.ClassHorizon.Key(id))
	operation.Put(meta.ClassDeparture.Key(id), nil)
	return applyIfPossible(ctx, client, &operation)
}

func applyIfPossible(ctx context.Context, client *kv.Client, operation *kv.Operation) error {
	if _, err := client.Apply(ctx, operation); !errors.Is(err, kv.ErrConflict) {
		return err
	}
	return nil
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
