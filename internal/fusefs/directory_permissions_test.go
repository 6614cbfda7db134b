package fusefs

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// A delayed reply with an old mode causes a refresh, which gives the kernel the current one. The directory then gets its old mode again.
func TestChangeBackToAnOldModeNeedsARefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const refreshingThread = 1 << 30
		v, ctx := memvolume.Format(t, 4), t.Context()
		fs, err := vfs.Start(ctx, vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cacheless.Kernel{}, WallClock: time.Now})
		require.NoError(t, err)
		defer func() { assert.NoError(t, fs.Close(context.Background())) }()
		server := &Server{proc: procinfo.Host, device: &transport.Device{}, operations: &operations{fs: fs}}
		server.operations.server = server
		current, err := fs.GetAttributes(ctx, meta.RootInode)
		require.NoError(t, err)
		old := getPermissions(&current)
		old.Mode ^= 0o001
		server.directories.NotePermissions(fuse.FUSE_ROOT_ID, getPermissions(&current))
		changeCount := server.directories.NotePermissions(fuse.FUSE_ROOT_ID, old)

		stat, in := &ownStat{returned: make(chan struct{})}, fuse.GetAttrIn{}
		ownStats.Set(refreshingThread, stat)
		defer ownStats.Remove(refreshingThread, stat)
		defer close(stat.returned)
		in.NodeId, in.Pid = fuse.FUSE_ROOT_ID, refreshingThread
		require.Equal(t, fuse.OK, server.operations.GetAttr(nil, &in, new(fuse.AttrOut)))
		server.directories.NoteAppliedPermissions(fuse.FUSE_ROOT_ID, changeCount)

		require.NotZero(t, server.directories.NotePermissions(fuse.FUSE_ROOT_ID, old))
	})
}
