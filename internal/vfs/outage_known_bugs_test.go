package vfs_test

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/simulation/model"
)

// startAdjustedNode starts a node with the configuration that adjust leaves.
func startAdjustedNode(t *testing.T, v *memvolume.Volume, adjust func(*vfs.Config)) *vfs.FileSystem {
	config := vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now}
	adjust(&config)
	fs, err := vfs.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, fs.Close(context.Background())) })
	return fs
}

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
		knownbug.ExpectViolation(t, "L302", kv.ErrFenced.Error(), err)
	})
}

// thinPoolFence fails the writes of data blocks while isFull is set. The blocks before those are provisioned.
type thinPoolFence struct {
	fence.Method
	isFull *atomic.Bool
}

type thinPoolWriter struct {
	fence.Writer
	isFull *atomic.Bool
}

func (f thinPoolFence) Attach(ctx context.Context, incarnation uint64) (fence.Writer, error) {
	writer, err := f.Method.Attach(ctx, incarnation)
	return thinPoolWriter{writer, f.isFull}, err
}

func (w thinPoolWriter) Write(offset int64, segments [][]byte) error {
	if w.isFull.Load() && offset >= meta.FirstDataBlock*disk.BlockSize {
		return fmt.Errorf("write to the disk: %w", syscall.ENOSPC)
	}
	return w.Writer.Write(offset, segments)
}

func TestFullThinPoolFencesNoHolder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		var isFull atomic.Bool
		useThinPool := func(config *vfs.Config) { config.Membership.Fence = thinPoolFence{config.Membership.Fence, &isFull} }
		err := checkHolderAfterOutage(t, startAdjustedNode(t, v, useThinPool), startAdjustedNode(t, v, useThinPool), func(startWaiter func()) {
			isFull.Store(true)
			startWaiter()
			time.Sleep(2 * membership.DiskOutageGrace)
			isFull.Store(false)
		})
		knownbug.ExpectViolation(t, "L305", kv.ErrFenced.Error(), err)
	})
}

// diskWithMediumError fails each read that has badContent.
type diskWithMediumError struct {
	chunkio.Disk
	badContent []byte
}

func (d diskWithMediumError) ReadAt(buffer []byte, offset int64) error {
	err := d.Disk.ReadAt(buffer, offset)
	if err == nil && bytes.Contains(buffer, d.badContent) {
		return syscall.ENODATA
	}
	return err
}

func TestReadsBeforeAnUnreadableBlockDoNotWait(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size, badOffset, callSize = 4 << 20, 2<<20 - meta.ChunkSize, 4096
		v, content, badContent := memvolume.Format(t, 64), model.GetData(1, size), []byte("the unreadable block")
		copy(content[badOffset:], badContent)
		output, inode := createFile(t, startNode(t, v, nil), "file")
		require.NoError(t, output.Write(t.Context(), 0, content, vfs.WriteOptions{}))
		require.NoError(t, output.Flush(t.Context(), 0))
		reader := startAdjustedNode(t, v, func(config *vfs.Config) { config.Disk = diskWithMediumError{v.Disk, badContent} })
		input := openFile(t, reader, inode, vfs.OpenOptions{})
		var violation error
		for offset := 0; offset < badOffset && violation == nil; offset += callSize {
			start := time.Now()
			requireContent(t, input, offset, content[offset:offset+callSize])
			if duration := time.Since(start); duration > time.Second {
				violation = fmt.Errorf("the read of intact bytes at offset %d has taken %v", offset, duration)
			}
		}
		knownbug.ExpectViolation(t, "E343", "has taken", violation)
	})
}
