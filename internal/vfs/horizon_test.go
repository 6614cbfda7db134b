package vfs_test

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func assertHorizonsAdvance(t *testing.T, v *memvolume.Volume) {
	before, err := v.Client.Read(t.Context(), kv.Get(meta.ClassVolume.Key()))
	require.NoError(t, err)
	time.Sleep(5 * time.Second)
	safeRevision, _, err := alloc.ReadSafeRevision(t.Context(), v.Client)
	require.NoError(t, err)
	assert.Greater(t, safeRevision, before.Revision)
}

// The kernel releases the handle of a failed create only when its open(2) returns. That call retries with
// the winner's file and waits for its lock, whose release waits for space.
func TestOpenAfterAFailedCreateDoesNotDeadlockWithAWaitForSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		winner, loser := startNode(t, v, nil), startNode(t, v, nil)
		fillVolume(t, winner).Close()
		output, inode := createFile(t, winner, "output")
		failed, attributes, err := loser.StartCreate(ctx, describeFile("output"), writable, func() {})
		require.NoError(t, err)
		defer failed.Close()
		_, err = loser.GetAttributes(ctx, attributes.Inode)
		require.Equal(t, syscall.ESTALE, err)

		require.NoError(t, winner.Remove(ctx, meta.RootInode, fillerName, false))
		require.NoError(t, output.Write(ctx, 0, []byte("data"), vfs.WriteOptions{}))
		_, err = loser.Open(ctx, inode, vfs.OpenOptions{IsWritable: true, Truncates: true})
		require.NoError(t, err)
		require.NoError(t, output.Sync(ctx))
	})
}

func TestOpenFileWithACorruptRecordDoesNotStallTheHorizon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		_, inode := createFile(t, startNode(t, v, nil), "file")
		var operation kv.Operation
		operation.Put(meta.ClassInode.Key(inode), []byte{0xff})
		_, err := v.Client.Apply(t.Context(), &operation)
		require.NoError(t, err)
		assertHorizonsAdvance(t, v)
	})
}

func TestOpenOrphanThatKeepsChangingDoesNotStallTheHorizon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		startNodeWithDelay := func(delay time.Duration) *vfs.FileSystem {
			return startNode(t, v, func() memstore.Delivery { return memstore.Delivery{RequestDelay: delay} })
		}
		writer, reader := startNodeWithDelay(5*time.Millisecond), startNodeWithDelay(20*time.Millisecond)
		_, inode := createFile(t, writer, "file")
		openFile(t, reader, inode, vfs.OpenOptions{})
		require.NoError(t, writer.Remove(t.Context(), meta.RootInode, "file", false))

		var changes sync.WaitGroup
		changes.Go(func() {
			for start := time.Now(); time.Since(start) < 6*time.Second; {
				_, err := writer.SetAttributes(t.Context(), inode, vfs.AttributeChange{Size: new(uint64)})
				assert.NoError(t, err)
			}
		})
		assertHorizonsAdvance(t, v)
		changes.Wait()
	})
}
