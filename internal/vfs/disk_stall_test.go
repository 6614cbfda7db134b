package vfs_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// diskFault stalls or fails the writes of its nodes until a time.
type diskFault struct {
	returnsErrors bool
	end           atomic.Pointer[time.Time]
}

func (f *diskFault) inject(duration time.Duration) { f.end.Store(new(time.Now().Add(duration))) }

func (f *diskFault) planRequest(memdisk.Request) memdisk.Plan {
	end := f.end.Load()
	if end == nil || !time.Now().Before(*end) {
		return memdisk.Plan{}
	} else if f.returnsErrors {
		return memdisk.Plan{Fails: true}
	}
	return memdisk.Plan{Latency: time.Until(*end)}
}

func (f *diskFault) startNode(t *testing.T, v *memvolume.Volume) *vfs.FileSystem {
	fs, err := vfs.Start(t.Context(), vfs.Config{
		Membership: v.NewConfig(nil, f.planRequest), Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now,
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, fs.Close(context.Background())) })
	return fs
}

func TestDiskOutageFencesNoHolder(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		duration                     time.Duration
		affectsWaiter, returnsErrors bool
	}{
		"stall of all nodes":                       {45 * time.Second, true, false},
		"stall of the holder":                      {45 * time.Second, false, false},
		"errors of the holder":                     {45 * time.Second, false, true},
		"stall of all nodes beyond the grace":      {5 * membership.DiskOutageGrace, true, false},
		"errors of all nodes beyond the grace":     {5 * membership.DiskOutageGrace, true, true},
		"stall of the holder for all of the grace": {membership.DiskOutageGrace, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				v, ctx, fault := memvolume.Format(t, 8), t.Context(), &diskFault{returnsErrors: scenario.returnsErrors}
				waiterFault := new(diskFault)
				if scenario.affectsWaiter {
					waiterFault = fault
				}
				holder, waiter := fault.startNode(t, v), waiterFault.startNode(t, v)
				handle, number := createFile(t, holder, "log")
				require.NoError(t, handle.Write(ctx, 0, []byte("buffered"), vfs.WriteOptions{}))
				start := time.Now()
				fault.inject(scenario.duration)
				time.AfterFunc(20*time.Second, func() { assert.ErrorContains(t, holder.CheckHealth(), "stalled or failing") })
				_, err := waiter.SetAttributes(ctx, number, vfs.AttributeChange{Mode: new(uint32(0o600))})
				require.NoError(t, err)
				require.InDelta(t, scenario.duration.Seconds()+1, time.Since(start).Seconds(), 1)
				require.NoError(t, handle.Flush(ctx, 0))
				require.Equal(t, "buffered", readFileContent(t, waiter, number))
				time.Sleep(3 * time.Second)
				require.NoError(t, holder.CheckHealth())
			})
		})
	}
}

func TestHolderWithoutDiskAccessIsEvictedAfterTheGrace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx, fault := memvolume.Format(t, 8), t.Context(), &diskFault{returnsErrors: true}
		waiter, holder := startNode(t, v, nil), fault.startNode(t, v)
		handle, number := createFile(t, holder, "log")
		require.NoError(t, handle.Write(ctx, 0, []byte("buffered"), vfs.WriteOptions{}))
		start := time.Now()
		fault.inject(time.Hour)
		_, err := waiter.SetAttributes(ctx, number, vfs.AttributeChange{Mode: new(uint32(0o600))})
		require.NoError(t, err)
		require.Greater(t, time.Since(start), membership.DiskOutageGrace)
		require.Less(t, time.Since(start), membership.DiskOutageGrace+70*time.Second)
		fault.inject(0)
		require.ErrorIs(t, handle.Flush(ctx, 0), kv.ErrFenced)
	})
}
