package vfs_test

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const fillerName = "filler"

var synchronousAppend = vfs.WriteOptions{IsAppend: true, IsSynchronous: true}

// fillVolume appends to the file fillerName until ENOSPC, and returns its open handle.
func fillVolume(t *testing.T, fs *vfs.FileSystem) *vfs.Handle {
	filler, _ := createFile(t, fs, fillerName)
	for {
		if err := filler.Write(t.Context(), 0, make([]byte, meta.ChunkSize), synchronousAppend); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			return filler
		}
	}
}

// stallHorizon adds a member that does not advance its read horizon, and leaves after duration.
func stallHorizon(t *testing.T, v *memvolume.Volume, duration time.Duration) {
	member := v.Join(v.NewConfig(nil, nil))
	time.AfterFunc(duration, func() { assert.NoError(t, member.Close(context.Background())) })
}

// startNodeWithStalledFrees returns a node on a full volume whose space was deleted, but is not reclaimed for duration.
func startNodeWithStalledFrees(t *testing.T, v *memvolume.Volume, duration time.Duration) *vfs.FileSystem {
	fs := startNode(t, v, nil)
	stallFrees(t, v, fs, duration)
	return fs
}

func stallFrees(t *testing.T, v *memvolume.Volume, fs *vfs.FileSystem, duration time.Duration) {
	fillAllSpace(t, fs)
	stallHorizon(t, v, duration)
	require.NoError(t, fs.Remove(t.Context(), meta.RootInode, fillerName, false))
}

// fillAllSpace is fillVolume that leaves no block.
func fillAllSpace(t *testing.T, fs *vfs.FileSystem) {
	filler := fillVolume(t, fs)
	number, _ := filler.Identify()
	filler.Close()
	filler = openFile(t, fs, number, writable)
	defer filler.Close()
	for index := uint64(0); ; index++ {
		if err := filler.Write(t.Context(), 1<<40+index*meta.ChunkSize, []byte("x"), synchronousWrite); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			return
		}
	}
}

// bufferUnreservedData stores data to a mapping of a file's first block, which is no hole. Unlike a write, the writeback leaves the
// wait for space to the publication.
func bufferUnreservedData(t *testing.T, handle *vfs.Handle, data []byte) {
	page := make([]byte, 4096)
	_, err := handle.ReadPages(t.Context(), 0, page)
	require.NoError(t, err)
	copy(page, data)
	require.NoError(t, handle.WritePages(t.Context(), 0, page))
}

func TestWriteWaitsForDeletedSpaceWhileAHorizonIsStalled(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		writer, other := startNode(t, v, nil), startNode(t, v, nil)
		output, inode := createFile(t, writer, "output")
		require.NoError(t, output.Write(ctx, 0, []byte("none"), synchronousWrite))
		stallFrees(t, v, other, 3*time.Minute)

		start := time.Now()
		bufferUnreservedData(t, output, []byte("data"))
		// The recall outlasts its deadline, which must not evict the writer.
		_, err := other.SetAttributes(ctx, inode, vfs.AttributeChange{Mode: new(uint32(0o600))})
		require.NoError(t, err)
		require.Greater(t, time.Since(start), time.Minute)
		require.NoError(t, output.Sync(ctx))
		requireContent(t, openFile(t, other, inode, vfs.OpenOptions{}), 0, []byte("data"))
	})
}

func TestWaitForSpaceIsInterruptedWithoutAnEffect(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		fs := startNode(t, v, nil)
		output, _ := createFile(t, fs, "output")
		require.NoError(t, output.Write(t.Context(), 0, []byte("none"), synchronousWrite))
		stallFrees(t, v, fs, 10*time.Minute)
		bufferUnreservedData(t, output, []byte("data"))

		for index, call := range []func(context.Context) error{
			func(ctx context.Context) error { return output.Write(ctx, 0, []byte("more"), synchronousAppend) },
			func(ctx context.Context) error { return output.Write(ctx, 4, []byte("more"), vfs.WriteOptions{}) },
			func(ctx context.Context) error {
				return fs.Rename(ctx, meta.RootInode, "output", meta.RootInode, "renamed", vfs.RenameReplace)
			},
			output.Sync,
		} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			require.ErrorIs(t, call(ctx), context.DeadlineExceeded, "call %d", index)
			cancel()
		}
		require.NoError(t, output.Sync(t.Context()))
		attributes, err := fs.Lookup(t.Context(), meta.RootInode, "output")
		require.NoError(t, err)
		require.EqualValues(t, len("data"), attributes.Size)
	})
}

func TestStreamOfSmallWritesIsInterruptedWhileItWaitsForSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		fs := startNodeWithStalledFrees(t, v, 2*time.Minute)
		output, _ := createFile(t, fs, "output")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var err error
		for ; err == nil; time.Sleep(100 * time.Microsecond) {
			err = output.Write(ctx, 0, make([]byte, 4096), vfs.WriteOptions{IsAppend: true})
		}
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 2, v.CountKeys(meta.ClassMember), "the write returned only after the stalled member had left")
		output.Close()
		time.Sleep(2 * time.Minute) // The stalled member must leave before the test ends.
	})
}

func TestFullVolumeFailsPromptlyBesideAnOpenOrphanAndAStalledHorizon(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		fs := startNode(t, v, nil)
		fillVolume(t, fs)
		require.NoError(t, fs.Remove(t.Context(), meta.RootInode, fillerName, false))
		time.Sleep(5 * time.Second)
		v.Join(v.NewConfig(nil, nil))

		output, _ := createFile(t, fs, "output")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, output.Write(ctx, 0, []byte("data"), synchronousAppend), syscall.ENOSPC)
	})
}
