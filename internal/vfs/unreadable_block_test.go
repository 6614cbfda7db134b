package vfs_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/simulation/model"
)

// unreadableOffset is inside the second segment of the readahead.
const unreadableOffset = 2<<20 - 4*meta.ChunkSize

// failureCountingDisk counts the failed reads of Disk, and gives them readErr.
type failureCountingDisk struct {
	chunkio.Disk
	readErr      error
	failureCount atomic.Int64
	isRepaired   atomic.Bool
}

func (d *failureCountingDisk) ReadAt(buffer []byte, offset int64) error {
	if d.Disk.ReadAt(buffer, offset) == nil || d.isRepaired.Load() {
		return nil
	}
	d.failureCount.Add(1)
	return d.readErr
}

// openFileWithReadError returns a handle on a node that cannot read the chunk at unreadableOffset.
func openFileWithReadError(t *testing.T, options vfs.OpenOptions, readErr error) (handle *vfs.Handle, content []byte, device *failureCountingDisk) {
	v, content, badContent := memvolume.Format(t, 64), bytes.Clone(model.GetData(1, 4<<20)), []byte("the unreadable block")
	copy(content[unreadableOffset:], badContent)
	output, inode := createFile(t, startNode(t, v, nil), "file")
	require.NoError(t, output.Write(t.Context(), 0, content, vfs.WriteOptions{}))
	require.NoError(t, output.Flush(t.Context(), 0))
	device = &failureCountingDisk{Disk: diskWithMediumError{v.Disk, badContent}, readErr: readErr}
	return openFile(t, startAdjustedNode(t, v, func(config *vfs.Config) { config.Disk = device }), inode, options), content, device
}

// A real disk takes seconds to report a medium error.
func TestReadsBeforeAnUnreadableBlockRarelyRequestIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const callSize = 4096
		input, content, device := openFileWithReadError(t, vfs.OpenOptions{}, syscall.ENODATA)
		// A stream that starts earlier has already cached the end of its readahead, and then plans no more.
		for offset := unreadableOffset - 8*meta.ChunkSize; offset < unreadableOffset; offset += callSize {
			requireContent(t, input, offset, content[offset:offset+callSize])
			synctest.Wait()
		}
		require.Less(t, device.failureCount.Load(), int64(8))
	})
}

// writeToUnreadableChunk returns the first error of a write to part of the chunk at unreadableOffset and of its close.
func writeToUnreadableChunk(t *testing.T, readErr error) error {
	writer, _, device := openFileWithReadError(t, writable, readErr)
	defer func() {
		device.isRepaired.Store(true)
		_ = writer.Flush(t.Context(), 0) // The stop of the node needs no retained write.
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := writer.Write(ctx, unreadableOffset+meta.ChunkSize/2, []byte("x"), vfs.WriteOptions{})
	if err == nil {
		err = writer.Flush(ctx, 0)
	}
	if ctx.Err() != nil {
		return errors.New("the close still waits after a minute")
	}
	return err
}

func TestCloseReturnsAfterAWriteToPartOfAChunkWithAMediumError(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.ErrorContains(t, writeToUnreadableChunk(t, syscall.ENODATA), syscall.ENODATA.Error())
	})
}

func TestCloseReturnsAfterAWriteToPartOfAChunkThatStaysUnreadable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		violation := writeToUnreadableChunk(t, syscall.EIO)
		if violation != nil && strings.Contains(violation.Error(), syscall.EIO.Error()) {
			violation = nil
		}
		knownbug.ExpectViolation(t, "E500", "still waits", violation)
	})
}
