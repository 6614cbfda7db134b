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
	fillVolume(t, fs).Close()
	stallHorizon(t, v, duration)
	require.NoError(t, fs.Remove(t.Context(), meta.RootInode, fillerName, false))
	return fs
}

// bufferUnreservedData stores data to a mapping of an empty file. Unlike a write, the writeback leaves the wait for space to the publication.
func bufferUnreservedData(t *testing.T, fs *vfs.FileSystem, handle *vfs.Handle, number uint64, data []byte) {
	_, err := fs.SetAttributes(t.Context(), number, vfs.AttributeChange{Size: new(uint64(len(data)))})
	require.NoError(t, err)
	page := make([]byte, 4096)
	_, err = handle.ReadPages(t.Context(), 0, page)
	require.NoError(t, err)
	copy(page, data)
	require.NoError(t, handle.WritePages(t.Context(), 0, page))
}

func TestWriteWaitsForDeletedSpaceWhileAHorizonIsStalled(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		writer, other := startNode(t, v, nil), startNode(t, v, nil)
		fillVolume(t, other).Close()
		stallHorizon(t, v, 3*time.Minute)
		require.NoError(t, other.Remove(ctx, meta.RootInode, fillerName, false))

		output, inode := createFile(t, writer, "output")
		bufferUnreservedData(t, writer, output, inode, []byte("data"))
		// The recall outlasts its deadline, which must not evict the writer.
		_, err := other.SetAttributes(ctx, inode, vfs.AttributeChange{Mode: new(uint32(0o600))})
		require.NoError(t, err)
		require.NoError(t, output.Sync(ctx))
		requireContent(t, openFile(t, other, inode, vfs.OpenOptions{}), 0, []byte("data"))
	})
}

func TestWaitForSpaceIsInterruptedWithoutAnEffect(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		fs := startNodeWithStalledFrees(t, v, 10*time.Minute)
		output, number := createFile(t, fs, "output")
		bufferUnreservedData(t, fs, output, number, []byte("data"))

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
