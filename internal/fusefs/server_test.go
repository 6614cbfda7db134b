package fusefs

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// suspendedKernel is a kernel before Linux 6.16 whose writeback is suspended until resumed is closed.
type suspendedKernel struct {
	cacheless.Kernel
	resumed chan struct{}
}

func (k suspendedKernel) WaitForSuspendedWriteback(ctx context.Context, _ uint64, _ []uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, writebackProbeTimeout)
	defer cancel()
	return waitForChannel(ctx, k.resumed) == nil
}

// queueTruncationBehindAbandoned calls answer with a truncation of a file whose dirty page is being dropped. The server has an
// abandoned request that runs until abandonedDuration has passed.
func queueTruncationBehindAbandoned(t *testing.T, abandonedDuration time.Duration, answer func(*Server, transport.Request)) {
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

		server := &Server{proc: procinfo.Host, device: &transport.Device{}, operations: &operations{fs: fs}}
		server.operations.server = server
		request, finished := make(transport.Request, unsafe.Sizeof(fuse.SetAttrIn{})), make(chan struct{})
		server.abandoned.add(finished)
		defer time.AfterFunc(abandonedDuration, func() { close(finished) }).Stop()
		in := transport.CastPrefix[fuse.SetAttrIn](request)
		in.InHeader, in.Valid = fuse.InHeader{Opcode: transport.OpSetAttributes, NodeId: file.Inode, Unique: answeredEarly}, fuse.FATTR_SIZE
		var calls errgroup.Group
		calls.Go(func() error { return mapped.Unlock(lock) }) // It drops the page.
		answer(server, request)

		assert.NoError(t, mapped.WritePages(ctx, 0, page))
		close(kernel.resumed)
		assert.NoError(t, calls.Wait())
	})
}

func TestTruncationBehindAnAbandonedRequestKeepsQueuedWriteback(t *testing.T) {
	queueTruncationBehindAbandoned(t, time.Hour, func(server *Server, request transport.Request) {
		cancel := make(chan struct{})
		time.AfterFunc(2*writebackProbeTimeout, func() { close(cancel) })
		server.Answer(cancel, request, make([]byte, transport.ScratchBytes), &transport.ReplyClaim{})
	})
}

// The test repeats the first steps of runRequest, because its device has no worker to interrupt.
func TestTruncationBehindASlowAbandonedRequestIsNotInterrupted(t *testing.T) {
	var violation error
	queueTruncationBehindAbandoned(t, 25*time.Second, func(server *Server, request transport.Request) {
		ctx, interrupt := context.WithCancel(context.Background())
		defer interrupt()
		defer server.operations.fs.GetKernelCopies().StartTruncationRequest(request.GetHeader().NodeId, interrupt)()
		if err := server.waitForAbandoned(ctx, request, &transport.ReplyClaim{}); err != nil {
			violation = fmt.Errorf("truncation without a signal or a deadlock: %w", err)
		}
	})
	knownbug.ExpectViolation(t, "E31", "truncation without a signal.*context canceled", violation)
}
