package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const pendingFencePollInterval = HeartbeatInterval / 4

// applyFence cuts a member's access to the disk.
//
// A fence of a reusable identity would also cut off the member's successor, if another node recorded
// the tombstone meanwhile. That is safe, but fails the successor's writes. So such a fence starts only
// while the member exists, and has a key while it runs, for which a successor waits before it attaches.
// The same key tells the other nodes to quiesce, if the fence method needs that, and orders the fences of a reservation.
func applyFence(ctx context.Context, config Config, member meta.Member, observedAt time.Duration) error {
	_, needsQuiescence := getQuiescer(config.Fence)
	reporter, isReporter := config.Fence.(fence.DrainReporter)
	blocksSuccessor := member.FenceIdentity.IsReusable() || needsQuiescence
	if !blocksSuccessor && !isReporter {
		return config.Fence.Fence(ctx, member.FenceIdentity)
	}
	pending := pendingFence{Config: config, victimID: member.Incarnation}
	if blocksSuccessor {
		pending.identity = member.FenceIdentity
	}
	if isReporter {
		// A takeover has already waited that long, so a hung fencer does not delay it further.
		pending.exclusiveUntil = observedAt + takeoverDelay
	}
	isDrained := true
	err := pending.runWithKey(ctx, func() (err error) {
		if isRetired, err := hasPassedOnIdentity(ctx, config.Client, member); isRetired || err != nil {
			return err
		} else if needsQuiescence && wait.Sleep(ctx, quiesceDelay) != nil {
			return ctx.Err()
		} else if !isReporter {
			return config.Fence.Fence(ctx, member.FenceIdentity)
		}
		isDrained, err = reporter.FenceAndReportDrain(ctx, member.FenceIdentity)
		return err
	})
	if err != nil || isDrained {
		return err
	}
	// This fence's key is gone, so two fencers cannot wait for each other.
	return pending.waitForOtherFences(ctx)
}

// pendingFence is a fence that has a key of meta.ClassPendingFence while it runs.
type pendingFence struct {
	Config
	victimID uint64
	// identity is the key's value, or nil if the victim's successor need not wait.
	identity fence.Identity
	// exclusiveUntil is the time before which it does not start beside another fence of the victim. Concurrent resets stall a disk.
	exclusiveUntil time.Duration
}

// runWithKey returns nil without a call of apply if the victim is no longer a member.
func (p pendingFence) runWithKey(ctx context.Context, apply func() error) error {
	lease, err := p.Client.GrantLease(ctx, leaseTTL)
	if err != nil {
		return err
	}
	defer func() { _ = p.Client.RevokeLease(ctx, lease) }() // After a failure the lease expires.
	renewal, stopRenewal := context.WithCancel(ctx)
	defer stopRenewal()
	go wait.Repeat(renewal, HeartbeatInterval, func() {
		if p.isObsolete(renewal) {
			stopRenewal()
		} else {
			_ = renewLeases(renewal, p.Client, lease)
		}
	})

	ownKey, victimKeys := meta.ClassPendingFence.Key(p.victimID, uint64(lease)), meta.ClassPendingFence.GetSpan(p.victimID)
	for {
		var operation kv.Operation
		operation.RequirePresent(meta.ClassMember.Key(p.victimID))
		isExclusive := p.Now() < p.exclusiveUntil
		if isExclusive {
			// Apply repeats the operation after a lost reply, and ownKey can then exist.
			operation.RequireEmpty(kv.Span{Start: victimKeys.Start, End: ownKey})
			operation.RequireEmpty(kv.Span{Start: ownKey + "\x00", End: victimKeys.End})
		}
		operation.PutWithLease(ownKey, p.identity, lease)
		if _, err := p.Client.Apply(ctx, &operation); err == nil {
			return apply()
		} else if !errors.Is(err, kv.ErrConflict) || !isExclusive {
			return ignoreConflict(err)
		}
		if member, err := p.Client.ReadKey(ctx, meta.ClassMember.Key(p.victimID)); err != nil || !member.Exists() {
			return err
		} else if err := wait.Sleep(ctx, pendingFencePollInterval); err != nil {
			return err
		}
	}
}

// isObsolete reports whether another node has recorded the fence, and this one cannot cut off a successor. Its key then expires, so
// that a fencer whose disk path has stalled keeps no successor waiting.
func (p pendingFence) isObsolete(ctx context.Context) bool {
	if p.identity.IsReusable() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, HeartbeatInterval) // The renewal must not wait.
	defer cancel()
	member, err := p.Client.ReadKey(ctx, meta.ClassMember.Key(p.victimID))
	return err == nil && !member.Exists()
}

// waitForOtherFences returns once the victim has no pending fence, or its fence is recorded.
func (p pendingFence) waitForOtherFences(ctx context.Context) error {
	for {
		snapshot, err := p.Client.Read(ctx, kv.Get(meta.ClassMember.Key(p.victimID)), kv.List(meta.ClassPendingFence.Key(p.victimID)))
		if err != nil || !snapshot.Results[0].GetFirst().Exists() || len(snapshot.Results[1].Pairs) == 0 {
			return err
		}
		if err := wait.Sleep(ctx, pendingFencePollInterval); err != nil {
			return err
		}
	}
}

// waitForPendingFences requires that no member but a retired one has this node's fence identity, so that no further
// fence of it can start.
func waitForPendingFences(ctx context.Context, config Config) error {
	if err := waitForMatchingFences(ctx, config.Client, func(pair kv.Pair) bool {
		return errors.Is(config.Fence.CheckPeer(pair.Value), fence.ErrIdentityInUse)
	}); err != nil {
		return fmt.Errorf("wait for another node to finish fencing node %q: %w", config.NodeName, err)
	}
	return nil
}

func waitForMatchingFences(ctx context.Context, client *kv.Client, isMatch func(kv.Pair) bool) error {
	for {
		snapshot, err := client.Read(ctx, kv.List(meta.ClassPendingFence.Key()))
		if err != nil || !slices.ContainsFunc(snapshot.Results[0].Pairs, isMatch) {
			return err
		}
		if err := wait.Sleep(ctx, pendingFencePollInterval); err != nil {
			return err
		}
	}
}
