package vfs_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// logOnFullVolume is a shared log of one byte and one append record, whose compaction owner is the node of appender.
type logOnFullVolume struct {
	volume   *memvolume.Volume
	creator  *vfs.FileSystem
	appender *vfs.Handle
	inode    uint64
}

// createLogOnFullVolume returns before the background compaction starts. The volume has 14 free blocks more than the compaction needs.
func createLogOnFullVolume(t *testing.T, appendChunkCount int) logOnFullVolume {
	const volumeChunkCount = 48
	v := memvolume.Format(t, volumeChunkCount*meta.ChunkSize/areaBytes)
	creator := startNode(t, v, nil)
	filler, _ := createFile(t, creator, "filler")
	require.NoError(t, filler.Write(t.Context(), 0, make([]byte, (volumeChunkCount-2*appendChunkCount-1)*meta.ChunkSize), synchronousWrite))
	first, inode := createFile(t, creator, "log")
	require.NoError(t, first.Write(t.Context(), 0, []byte("1"), synchronousAppend))
	appender := openFile(t, startNode(t, v, nil), inode, writable)
	require.NoError(t, appender.Write(t.Context(), 0, make([]byte, appendChunkCount*meta.ChunkSize), synchronousAppend))
	first.Close()
	require.Equal(t, 1, v.CountKeys(meta.ClassAppend))
	return logOnFullVolume{v, creator, appender, inode}
}

// The compaction for a lock needs the blocks that an appender has reserved, and the appender is queued behind that lock request.
func TestCompactionLetsAQueuedAppenderPublish(t *testing.T) {
	t.Parallel()
	const appendChunkCount, maxDuration = 8, 20 * time.Second
	for name, isExclusive := range map[string]bool{"exclusive lock": true, "shared lock": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := createLogOnFullVolume(t, appendChunkCount)
				requester := openFile(t, log.creator, log.inode, vfs.OpenOptions{IsWritable: isExclusive})
				start, lockResult := time.Now(), make(chan error, 1)
				go func() {
					var err error
					if isExclusive {
						err = requester.Write(t.Context(), 0, []byte("x"), synchronousWrite)
					} else {
						_, err = requester.ReadPages(t.Context(), 0, make([]byte, 4096))
					}
					lockResult <- err
				}()
				time.Sleep(10 * time.Millisecond)
				require.Zero(t, log.volume.CountKeys(meta.ClassAppendGate))
				require.Equal(t, 1, log.volume.CountKeys(meta.ClassAppend))

				require.NoError(t, log.appender.Write(t.Context(), 0, []byte("last"), vfs.WriteOptions{IsAppend: true}))
				require.NoError(t, log.appender.Flush(t.Context(), 0))
				flushDuration := time.Since(start)
				require.NoError(t, <-lockResult)
				require.Less(t, flushDuration, maxDuration)
				requireContent(t, log.appender, 1+appendChunkCount*meta.ChunkSize, []byte("last"))
				checkVolume(t, log.volume)
			})
		})
	}
}

// The append needs two disk requests. The free blocks suffice for the compaction of one node, but not beside a request of another.
func TestConcurrentCompactionsDoNotSplitTheFreeBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		log := createLogOnFullVolume(t, 18)
		require.NoError(t, openFile(t, log.creator, log.inode, writable).Write(t.Context(), 0, []byte("x"), synchronousWrite))
		checkVolume(t, log.volume)
	})
}
