package fusefs

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// suspendedKernel is a kernel before Linux 6.16 whose writeback is suspended until resumed is closed.
type suspendedKernel struct {
	vfs.CachelessKernel
	resumed chan struct{}
}

func (k suspendedKernel) WaitForSuspendedWriteback(ctx context.Context, _ uint64, _ []uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, writebackProbeTimeout)
	defer cancel()
	return waitForChannel(ctx, k.resumed) == nil
}

func TestTruncationBehindAnAbandonedRequestKeepsQueuedWriteback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), suspendedKernel{resumed: make(chan struct{})}
		fs, err := vfs.Start(ctx, vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: kernel, WallClock: time.Now})
		require.NoError(t, err)
		defer func() { assert.NoError(t, fs.Close(context.Background())) }()
		mapped, file, err := fs.Create(ctx, vfs.NewInode{Parent: meta.RootInode, Name: "file", Mode: syscall.S_IFREG | 0o644}, vfs.OpenOptions{IsWritable: true})
		require.NoError(t, err)
		page, lock := make([]byte, 4096), meta.AdvisoryLock{Owner: 1, End: 1, IsExclusive: true}
		require.NoError(t, mapped.Write(ctx, 0, page, vfs.WriteOptions{}))
		require.NoError(t, mapped.Lock(ctx, lock, false))
		_, err = mapped.ReadPages(ctx, 0, page)
		require.NoError(t, err)

		server := &Server{device: &transport.Device{}, operations: &operations{fs: fs}}
		server.operations.server = server
		server.abandoned.add(make(chan struct{}))
		request, cancel := make(transport.Request, unsafe.Sizeof(fuse.SetAttrIn{})), make(chan struct{})
		in := transport.CastPrefix[fuse.SetAttrIn](request)
		in.InHeader, in.Valid = fuse.InHeader{Opcode: transport.OpSetAttributes, NodeId: file.Inode, Unique: answeredEarly}, fuse.FATTR_SIZE
		var calls errgroup.Group
		calls.Go(func() error { return mapped.Unlock(lock) }) // It drops the page.
		time.AfterFunc(2*writebackProbeTimeout, func() { close(cancel) })
		server.Answer(cancel, request, make([]byte, transport.ScratchBytes), &transport.ReplyClaim{})

		assert.NoError(t, mapped.WritePages(ctx, 0, page))
		close(kernel.resumed)
		assert.NoError(t, calls.Wait())
	})
}
