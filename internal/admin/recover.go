package admin

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
)

// skippedIncarnations exceeds the number of joins between a backup and its restore.
const skippedIncarnations = 1 << 16

// RecoverVolume prepares a volume whose store was restored from a backup. It fences the members
// that the backup records, and skips the incarnation ids that may have been issued since, so that no
// inode number or fence key is used twice.
//
// Members that joined after the backup are unknown, so the caller must have stopped them.
func RecoverVolume(ctx context.Context, config membership.Config) error {
	members, err := membership.ListMembers(ctx, config.Client)
	if err != nil {
		return err
	}
	for _, member := range members {
		if member.IsAlive {
			return fmt.Errorf("node %q is alive; unmount all nodes first", member.NodeName)
		}
	}
	var fences errgroup.Group
	for _, member := range members {
		fences.Go(func() error { return membership.FenceMember(ctx, config, member.Member) })
	}
	if err := fences.Wait(); err != nil {
		return err
	}
	offline, err := records.StartOffline(ctx, config.Client)
	if err != nil {
		return err
	}
	offline.LastIncarnation += skippedIncarnations
	return offline.Commit(ctx, &kv.Operation{})
}
