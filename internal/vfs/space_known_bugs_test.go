package vfs_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestAcceptedWriteIsKeptWhenTheStoreIsFull(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		handle, number := createFile(t, startNode(t, v, nil), "output")
		require.NoError(t, handle.Write(ctx, 0, []byte("result"), vfs.WriteOptions{}))
		v.Store.SetFull(true)
		time.AfterFunc(time.Second, func() { v.Store.SetFull(false) })
		start := time.Now()
		require.NoError(t, handle.Flush(ctx, 0))
		require.GreaterOrEqual(t, time.Since(start), time.Second)
		require.Equal(t, "result", readFileContent(t, startNode(t, v, nil), number))
	})
}

// closeGateDuringAppend returns the result of the Flush of a shared append that fits the volume once, but not twice. It
// calls runWriter for another node, while the append's second copy is due.
func closeGateDuringAppend(t *testing.T, runWriter func(*vfs.FileSystem)) error {
	v, ctx := memvolume.Format(t, 8), t.Context()
	var latency atomic.Int64
	config := v.NewConfig(nil, func(memdisk.Request) memdisk.Plan { return memdisk.Plan{Latency: time.Duration(latency.Load())} })
	appender, err := vfs.Start(ctx, vfs.Config{Membership: config, Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
	require.NoError(t, err)
	defer func() { require.NoError(t, appender.Close(ctx)) }()
	creator := startNode(t, v, nil)
	filler, _ := createFile(t, creator, fillerName)
	require.NoError(t, filler.Write(ctx, 0, make([]byte, 4*areaBytes), synchronousWrite))
	time.Sleep(10 * time.Second) // The creator releases its areas.
	handle, number := bufferSharedAppend(t, v, creator, appender)
	data := testfs.GenerateBytes(1, 2*areaBytes)
	require.NoError(t, handle.Write(ctx, 0, data, vfs.WriteOptions{IsAppend: true}))
	latency.Store(int64(time.Second))
	result := make(chan error, 1)
	go func() { result <- handle.Flush(ctx, 0) }()
	synctest.Wait()
	_, err = creator.SetAttributes(ctx, number, vfs.AttributeChange{ModifyTime: new(int64(vfs.TimeNow))})
	require.NoError(t, err)
	runWriter(creator)
	if err = <-result; err != nil {
		require.ErrorIs(t, err, syscall.ENOSPC)
		return err
	}
	requireContent(t, openFile(t, creator, number, vfs.OpenOptions{}), 0, append([]byte("savedbuffered"), data...))
	checkVolume(t, v)
	return nil
}

func TestSharedAppendIsKeptWhenItsGateClosesOnAFullVolume(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, closeGateDuringAppend(t, func(*vfs.FileSystem) {}))
	})
}

func TestSharedAppendIsKeptWhenItsGateClosesBesideAnotherWriter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, closeGateDuringAppend(t, func(fs *vfs.FileSystem) { fillAllBlocks(t, fs, "competitor") }))
	})
}

// createOutputBesideSpareFile creates root's file "spare", and returns a write-only handle of a user's file "log".
func createOutputBesideSpareFile(t *testing.T, fs *vfs.FileSystem) *vfs.Handle {
	time.Sleep(time.Second)
	spare, _ := createFile(t, fs, "spare")
	require.NoError(t, spare.Write(t.Context(), 0, make([]byte, 8*areaBytes), synchronousWrite))
	spare.Close()
	handle, _, err := fs.Create(t.Context(), describeUserFile("log"), vfs.OpenOptions{IsWritable: true, IsWriteOnly: true})
	require.NoError(t, err)
	return handle
}

func TestWriteThatTheReserveRefusesMarksAWriteOnlyOutput(t *testing.T) {
	t.Parallel()
	const writerOwner, childOwner = 1, 2
	for name, writesAgain := range map[string]bool{"dropped error": false, "later write": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				v, ctx, options := memvolume.Format(t, 100), t.Context(), vfs.WriteOptions{Owner: writerOwner}
				fs, other := startNode(t, v, nil), startNode(t, v, nil)
				handle := createOutputBesideSpareFile(t, fs)
				size := writeUntilRefused(t, handle, meta.ChunkSize, options, syscall.ENOSPC)
				require.NoError(t, handle.FlushDuplicate(ctx, childOwner))
				if writesAgain {
					require.NoError(t, fs.Remove(ctx, meta.RootInode, "spare", false))
					time.Sleep(10 * time.Second)
					require.NoError(t, handle.Write(ctx, size, make([]byte, meta.ChunkSize), options))
				}
				require.ErrorIs(t, handle.Flush(ctx, writerOwner), syscall.ENOSPC)
				require.ErrorIs(t, renameLog(t, other), vfs.ErrIncompleteFile)
			})
		})
	}
}

// The Flush between the attempts is the exit of a child, or a shell's close of a duplicate descriptor.
func TestWriteThatIsRepeatedAfterAFlushLeavesNoMark(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx, options := memvolume.Format(t, 100), t.Context(), vfs.WriteOptions{Owner: 1}
		fs := startNode(t, v, nil)
		handle := createOutputBesideSpareFile(t, fs)
		size := writeUntilRefused(t, handle, meta.ChunkSize, options, syscall.ENOSPC)
		require.ErrorIs(t, handle.FlushDuplicate(ctx, options.Owner), syscall.ENOSPC)
		require.NoError(t, fs.Remove(ctx, meta.RootInode, "spare", false))
		time.Sleep(10 * time.Second)
		require.NoError(t, handle.Write(ctx, size, make([]byte, meta.ChunkSize), options))
		require.NoError(t, handle.Flush(ctx, options.Owner))
		err := renameLog(t, fs)
		if err != nil {
			require.ErrorIs(t, err, vfs.ErrIncompleteFile)
		}
		knownbug.ExpectViolation(t, "E26", "file is incomplete", err)
	})
}

// As on ext4, the error of the write is the only report. The descriptor is readable and has a lock, as that of a database.
func TestWriteThatTheReserveRefusesLeavesADatabaseUnmarked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := startNode(t, memvolume.Format(t, 100), nil)
		time.Sleep(time.Second)
		handle, _ := createUserFile(t, fs, "log")
		require.NoError(t, handle.Lock(t.Context(), meta.AdvisoryLock{Owner: 1, IsExclusive: true}, false))
		writeUntilRefused(t, handle, meta.ChunkSize, vfs.WriteOptions{}, syscall.ENOSPC)
		require.NoError(t, handle.Flush(t.Context(), 0))
		handle.Close()
		require.NoError(t, renameLog(t, fs))
	})
}
