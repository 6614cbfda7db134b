package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// applyFence cuts a member's access to the disk.
//
// A fence of a reusable identity would also cut off the member's successor, if another node recorded
// the tombstone meanwhile. That is safe, but fails the successor's writes. So such a fence starts only
// while the member exists, and has a key while it runs, for which a successor waits before it attaches.
// The same key tells the other nodes to quiesce, if the fence method needs that.
func applyFence(ctx context.Context, config Config, member meta.Member) error {
	_, needsQuiescence := getQuiescer(config.Fence)
	if !member.FenceIdentity.IsReusable() && !needsQuiescence {
		return config.Fence.Fence(ctx, member.FenceIdentity)
	}
	lease, err := config.Client.GrantLease(ctx, leaseTTL)
	if err != nil {
		return err
	}
	defer func() { _ = config.Client.RevokeLease(ctx, lease) }() // After a failure the lease expires.
	renewal, stopRenewal := context.WithCancel(ctx)
	defer stopRenewal()
	go wait.Repeat(renewal, HeartbeatInterval, func() { _ = renewLeases(renewal, config.Client, lease) })

	var operation kv.Operation
	operation.RequirePresent(meta.ClassMember.Key(member.Incarnation))
	operation.PutWithLease(meta.ClassPendingFence.Key(member.Incarnation, uint64(lease)), member.FenceIdentity, lease)
	if _, err := config.Client.Apply(ctx, &operation); errors.Is(err, kv.ErrConflict) {
		return nil
	} else if err != nil {
		return err
	}
	if needsQuiescence && wait.Sleep(ctx, quiesceDelay) != nil {
		return ctx.Err()
	}
	return config.Fence.Fence(ctx, member.FenceIdentity)
}

// waitForPendingFences requires that no member has this node's fence identity, so that no further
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
		if err := wait.Sleep(ctx, HeartbeatInterval/4); err != nil {
			return err
		}
	}
}
