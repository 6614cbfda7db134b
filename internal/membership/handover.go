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

// Retire ends the incarnation and gives up its disk access, but renews its lease until the end of ctx. Its advisory
// locks, pins and entries stay in force until its revocation, for the incarnation that names it as Config.Predecessor.
func (i *Incarnation) Retire(ctx context.Context) error {
	i.end()
	go wait.Repeat(ctx, HeartbeatInterval, func() {
		_ = renewLeases(ctx, i.Client, i.leases.list()...) // The successor's adoption fails after the revocation.
	})
	i.Committer.Wait()
	return i.Writer.Close()
}

// RecordRetirement follows the Retire of the incarnation predecessor, and precedes each Join that names it. No earlier successor of it may
// be running, or have served. A fence agent knows only the node's name, so a fence of any of them would switch off the next successor.
func RecordRetirement(ctx context.Context, client *kv.Client, predecessor uint64) error {
	for {
		if err := tryRecordRetirement(ctx, client, predecessor); !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

func tryRecordRetirement(ctx context.Context, client *kv.Client, predecessor uint64) error {
	members, err := readMembers(ctx, client)
	for _, member := range members {
		switch {
		case err != nil || !member.FenceIdentity.IsReusable():
		case member.Incarnation == predecessor && !member.IsRetired:
			err = updateMember(ctx, client, predecessor, func(latest *meta.Member) bool {
				latest.IsRetired = true
				return true
			})
		case member.Predecessor == predecessor:
			err = recordLeaveOf(ctx, client, member.Member, fence.Liveness{MayWrite: true}) // The attach releases its areas.
		}
	}
	return err
}

// hasPassedOnIdentity follows the commit of a pending fence's key. A successor lists those keys after RecordRetirement, so it
// either waits for that fence, or the fence finds the retirement here.
func hasPassedOnIdentity(ctx context.Context, client *kv.Client, member meta.Member) (bool, error) {
	if !member.FenceIdentity.IsReusable() {
		return false, nil
	}
	members, err := readMembers(ctx, client, member.Incarnation)
	return err == nil && (len(members) == 0 || members[0].IsRetired), err
}

// recordLeaveOf is the end of Close, for a member of another process that has no caches and no disk access.
func recordLeaveOf(ctx context.Context, client *kv.Client, member meta.Member, liveness fence.Liveness) error {
	if err := recordTombstone(ctx, client, member, meta.TombstoneOfLeave, liveness); err != nil {
		return err
	}
	return errors.Join(client.RevokeLease(ctx, member.Lease), client.RevokeLease(ctx, member.JoinLease))
}

// RenewPredecessor renews the lease of Config.Predecessor, if that is a member. It also records that the pins of that incarnation
// must last as long as this process, instead of the old one.
func (i *Incarnation) RenewPredecessor(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ValidityWindow)
	defer cancel()
	members, err := readMembers(ctx, i.Client, i.Predecessor)
	if err != nil || len(members) == 0 {
		return err
	}
	if err := i.Client.RenewLease(ctx, members[0].Lease); err != nil || slices.Equal(members[0].SuccessorIdentity, i.Writer.Identity()) {
		return err
	}
	_ = updateMember(ctx, i.Client, i.Predecessor, func(member *meta.Member) bool { // The next renewal tries again.
		member.SuccessorIdentity = i.Writer.Identity()
		return true
	})
	return nil
}

// RevokePredecessor records the leave of Config.Predecessor, whose own process may have ended. This node must have taken over all that it held.
func (i *Incarnation) RevokePredecessor(ctx context.Context) error {
	members, err := readMembers(ctx, i.Client, i.Predecessor)
	if err == nil && len(members) > 0 {
		err = recordLeaveOf(ctx, i.Client, members[0].Member, fence.Liveness{})
	}
	if err == nil { // A fencer may have recorded the tombstone.
		_, err = ReleaseRetentions(ctx, i.Client, func(retention meta.Retention) bool { return retention.Incarnation == i.Predecessor })
	}
	if err != nil {
		return fmt.Errorf("record the leave of incarnation %d: %w", i.Predecessor, err)
	}
	return nil
}

// CheckStoreAcceptsJoin fails if the store has reached its size quota. It changes nothing.
func CheckStoreAcceptsJoin(ctx context.Context, client *kv.Client) error {
	var operation kv.Operation
	operation.RequirePresent(meta.ClassMember.Key(0)) // No incarnation has this id.
	operation.Put(meta.ClassMember.Key(0), nil)
	_, err := client.Apply(ctx, &operation)
	return ignoreConflict(err)
}
