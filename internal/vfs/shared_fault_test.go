package vfs_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/simulation/model"
)

// checkHolderAfterOutage has one node buffer a write, and a second wait for that file during runOutage. It returns the error of the close.
func checkHolderAfterOutage(t *testing.T, holder, waiter *vfs.FileSystem, runOutage func(startWaiter func())) error {
	handle, number := createFile(t, holder, "output")
	require.NoError(t, handle.Write(t.Context(), 0, model.GetData(1, meta.ChunkSize), vfs.WriteOptions{}))
	outcome := make(chan error, 1)
	runOutage(func() {
		go func() {
			_, err := waiter.SetAttributes(t.Context(), number, vfs.AttributeChange{Mode: new(uint32(0o600))})
			outcome <- err
		}()
	})
	require.NoError(t, <-outcome)
	return handle.Flush(t.Context(), 0)
}

// readOnlyConnection answers reads, and holds each request that needs a commit while isStalled is set.
type readOnlyConnection struct {
	*memstore.Connection
	isStalled *atomic.Bool
}

func (c readOnlyConnection) waitForCommits(ctx context.Context) error {
	for c.isStalled.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return ctx.Err()
}

func (c readOnlyConnection) Txn(ctx context.Context, encoded []byte, timeout time.Duration) ([]byte, error) {
	var request pb.TxnRequest
	err := proto.Unmarshal(encoded, &request)
	if err == nil && proxy.HasWrite(&request) {
		err = c.waitForCommits(ctx)
	}
	if err != nil {
		return nil, err
	}
	return c.Connection.Txn(ctx, encoded, timeout)
}

// RevokeLease takes effect after the stall, like a proposal that its caller has abandoned.
func (c readOnlyConnection) RevokeLease(ctx context.Context, lease int64) error {
	ctx = context.WithoutCancel(ctx)
	_ = c.waitForCommits(ctx) // The context does not end.
	return c.Connection.RevokeLease(ctx, lease)
}

func TestOutageOfCommitsFencesNoHolder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		var isHolderStalled, isWaiterStalled atomic.Bool
		startStallingNode := func(isStalled *atomic.Bool) *vfs.FileSystem {
			return startAdjustedNode(t, v, func(config *vfs.Config) {
				config.Membership.Client = kv.NewClient(readOnlyConnection{&memstore.Connection{Store: v.Store}, isStalled}, "")
				t.Cleanup(config.Membership.Client.Close)
			})
		}
		err := checkHolderAfterOutage(t, startStallingNode(&isHolderStalled), startStallingNode(&isWaiterStalled), func(startWaiter func()) {
			isHolderStalled.Store(true)
			startWaiter()
			time.Sleep(time.Second) // The recall is the last commit before the outage.
			isWaiterStalled.Store(true)
			time.Sleep(45 * time.Second)
			isWaiterStalled.Store(false)
			isHolderStalled.Store(false)
		})
		require.NoError(t, err)
	})
}

// thinPoolFence fails the writes of data blocks with errno while isFull is set. The blocks before those are provisioned.
type thinPoolFence struct {
	fence.Method
	isFull *atomic.Bool
	errno  syscall.Errno
}

type thinPoolWriter struct {
	fence.Writer
	isFull *atomic.Bool
	errno  syscall.Errno
}

func (f thinPoolFence) Attach(ctx context.Context, incarnation uint64) (fence.Writer, error) {
	writer, err := f.Method.Attach(ctx, incarnation)
	return thinPoolWriter{writer, f.isFull, f.errno}, err
}

func (w thinPoolWriter) Write(offset int64, segments [][]byte) error {
	if w.isFull.Load() && offset >= meta.FirstDataBlock*disk.BlockSize {
		return fmt.Errorf("write to the disk: %w", w.errno)
	}
	return w.Writer.Write(offset, segments)
}

// checkHolderAfterRefusals fails all writes of data with errno for longer than the grace of a disk outage.
func checkHolderAfterRefusals(t *testing.T, errno syscall.Errno) error {
	v := memvolume.Format(t, 8)
	var isFull atomic.Bool
	useThinPool := func(config *vfs.Config) {
		config.Membership.Fence = thinPoolFence{config.Membership.Fence, &isFull, errno}
	}
	return checkHolderAfterOutage(t, startAdjustedNode(t, v, useThinPool), startAdjustedNode(t, v, useThinPool), func(startWaiter func()) {
		isFull.Store(true)
		startWaiter()
		time.Sleep(2 * membership.DiskOutageGrace)
		isFull.Store(false)
	})
}

func TestFullThinPoolFencesNoHolder(t *testing.T) {
	t.Parallel()
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EIO} {
		synctest.Test(t, func(t *testing.T) { require.NoError(t, checkHolderAfterRefusals(t, errno), errno) })
	}
}

func TestHolderThatCannotReachOneDiskServerIsEvicted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.ErrorIs(t, checkHolderAfterRefusals(t, syscall.EHOSTUNREACH), kv.ErrFenced)
	})
}

func TestFullStoreFencesNoHolder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, fault := memvolume.Format(t, 8), &diskFault{returnsErrors: true}
		require.NoError(t, checkHolderAfterOutage(t, fault.startNode(t, v), startNode(t, v, nil), func(startWaiter func()) {
			fault.inject(2 * time.Second) // The release follows the start of the outage.
			startWaiter()
			time.Sleep(time.Second)
			v.Store.SetFull(true)
			time.Sleep(2 * time.Minute)
			v.Store.SetFull(false)
		}))
	})
}
