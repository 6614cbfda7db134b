package vfs_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// The removal of the entry is a put, which a full store refuses, and no caller waits for a release. A reader's probe is a put too.
func TestReleaseOnAFullStoreRemovesItsEntryOnceThereIsSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		handle, inode := createFile(t, startNode(t, v, nil), "output")
		other := startNode(t, v, nil)
		require.NoError(t, handle.Write(t.Context(), 0, []byte("complete"), vfs.WriteOptions{}))
		require.NoError(t, handle.FlushDuplicate(t.Context(), childOwner))
		time.Sleep(time.Minute) // The release of the idle lock would also remove the entry.
		v.Store.SetFull(true)
		go handle.Close()
		time.Sleep(3 * time.Second)
		entries := readRecord(t, v, inode).UnfinishedWriters
		reader, violation := other.Open(t.Context(), inode, vfs.OpenOptions{})
		if violation == nil {
			_, violation = reader.Read(t.Context(), 0, make([]byte, 16))
		}
		v.Store.SetFull(false)
		require.NotEmpty(t, entries)
		knownbug.ExpectViolation(t, "E40", "size quota", violation)
		time.Sleep(10 * time.Second)
		require.Empty(t, readRecord(t, v, inode).UnfinishedWriters)
		require.False(t, completeness.IsMarked(readRecord(t, v, inode)))
		require.Equal(t, "complete", string(readLog(t, openFile(t, other, inode, vfs.OpenOptions{}))))
	})
}
