package vfs_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// stalledFollowerKernel moves no dentry.
type stalledFollowerKernel struct{ cachelessKernel }

func (stalledFollowerKernel) ListDirectories() []uint64 { return []uint64{meta.RootInode} }

func (stalledFollowerKernel) FollowRename(ctx context.Context, _ uint64) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestSuccessorFinishesTheUpdateOfTheKernel(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		predecessor, err := vfs.Start(ctx, vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: stalledFollowerKernel{}, WallClock: time.Now})
		require.NoError(t, err)
		require.False(t, predecessor.HasMissedBroadcasts())
		revokeAllLeases(t, v)
		time.Sleep(20 * time.Second)
		leave, err := predecessor.Retire(ctx)
		require.NoError(t, err)
		synctest.Wait()
		require.True(t, predecessor.HasMissedBroadcasts())

		var kernel followingKernel
		kernel.directory.Store(meta.RootInode)
		successor := startSuccessor(ctx, t, v, predecessor.GetIncarnation(), &kernel)
		successor.NoteMissedBroadcasts()
		refreshKernel, err := successor.AdoptHandles(ctx)
		require.NoError(t, err)
		require.NoError(t, refreshKernel(ctx))
		synctest.Wait()
		require.Positive(t, kernel.followCount.Load())
		require.False(t, successor.HasMissedBroadcasts())
		require.NoError(t, leave(ctx))
	})
}
