package chunkio_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// delayingTransport fails the first write of data, and keeps it for a later delivery.
type delayingTransport struct {
	fence.Method
	failedOffset atomic.Int64
}

type delayingWriter struct {
	fence.Writer
	transport *delayingTransport
}

func (d *delayingTransport) Attach(ctx context.Context, incarnation uint64) (fence.Writer, error) {
	w, err := d.Method.Attach(ctx, incarnation)
	return delayingWriter{w, d}, err
}

func (w delayingWriter) Write(offset int64, segments [][]byte) error {
	if offset >= meta.FirstDataBlock*disk.BlockSize && w.transport.failedOffset.CompareAndSwap(0, offset) {
		return fmt.Errorf("%w: %w", disk.ErrWriteUnsettled, syscall.ETIMEDOUT)
	}
	return w.Writer.Write(offset, segments)
}

// deliverFailedWrite repeats a failed write and abandons its chunk. After runAction, another member fills the volume, and the
// first attempt lands. It returns the error of reading that member's chunks.
func deliverFailedWrite(t *testing.T, runAction func(writer *membership.Incarnation)) error {
	v := memvolume.Format(t, 2)
	config := v.NewConfig(nil, nil)
	transport := &delayingTransport{Method: config.Fence}
	config.Fence = transport
	first, second := v.Join(config), v.Join(v.NewConfig(nil, nil))
	allocator := alloc.NewAllocator(first, v.Volume)
	abandoned, err := chunkio.NewWriter(first, allocator).Write(t.Context(), [][]byte{[]byte("abandoned")})
	require.NoError(t, err)
	allocator.FinishAllocation(abandoned)
	runAction(first)
	time.Sleep(5 * time.Second)
	require.NoError(t, alloc.NewMerger(second, v.Volume).MergeLogs(t.Context()))

	var saved []meta.Chunk
	for writer := chunkio.NewWriter(second, alloc.NewAllocator(second, v.Volume)); ; {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		chunks, err := writer.Write(ctx, [][]byte{[]byte("saved")})
		if cancel(); errors.Is(err, syscall.ENOSPC) || errors.Is(err, context.DeadlineExceeded) {
			break
		}
		require.NoError(t, err)
		saved = append(saved, chunks...)
	}
	require.GreaterOrEqual(t, len(saved), memvolume.AreaBlocks)
	require.NoError(t, v.Disk.WriteAt([]byte("abandoned"), transport.failedOffset.Load()))
	_, err = chunkio.Read(v.Disk, saved)
	return err
}

func TestFailedWriteThatLandsLateDamagesNoChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.NoError(t, deliverFailedWrite(t, func(*membership.Incarnation) {})) })
}

func TestFailedWriteThatLandsAfterAnUnmountDamagesNoChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := deliverFailedWrite(t, func(writer *membership.Incarnation) { require.NoError(t, writer.Close(t.Context())) })
		knownbug.ExpectViolation(t, "L180", "checksum", err)
	})
}

func TestFreeSpaceExcludesTheAreaOfAFailedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 2)
		config := v.NewConfig(nil, nil)
		config.Fence = &delayingTransport{Method: config.Fence}
		member := v.Join(config)
		allocator := alloc.NewAllocator(member, v.Volume)
		abandoned, err := chunkio.NewWriter(member, allocator).Write(t.Context(), [][]byte{[]byte("abandoned")})
		require.NoError(t, err)
		allocator.FinishAllocation(abandoned)
		time.Sleep(time.Minute)
		require.NoError(t, alloc.NewMerger(member, v.Volume).MergeLogs(t.Context()))
		usage, err := alloc.ReadUsage(t.Context(), member.Client)
		require.NoError(t, err)
		var violation error
		if usage.RetainedBlocks == 0 {
			violation = errors.New("the blocks of the kept area count as free")
		}
		knownbug.ExpectViolation(t, "E223", "count as free", violation)
	})
}
