package vfs_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const openerOwner, childOwner = 1, 2

var (
	appendOnly = vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, IsAppend: true}
	truncating = vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, Truncates: true}
)

func flushAsOwner(t *testing.T, handle *vfs.Handle, owner uint64) {
	require.NoError(t, handle.Flush(t.Context(), owner))
}

// outputFixture has a producer, whose requests can be dropped, and a consumer of the file "log".
type outputFixture struct {
	t                  *testing.T
	volume             *memvolume.Volume
	producer, consumer *vfs.FileSystem
	isPartitioned      atomic.Bool
	handle             *vfs.Handle
	inode              uint64
}

func runWithOutputFixture(t *testing.T, name string, run func(f *outputFixture)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := &outputFixture{t: t, volume: memvolume.Format(t, 8)}
			f.consumer = startNode(t, f.volume, nil)
			f.producer = startNode(t, f.volume, func() memstore.Delivery { return memstore.Delivery{DropsRequest: f.isPartitioned.Load()} })
			t.Cleanup(f.rejoin)
			run(f)
		})
	})
}

func (f *outputFixture) rejoin() {
	f.isPartitioned.Store(false)
	time.Sleep(time.Minute)
}

func (f *outputFixture) create(options vfs.OpenOptions) {
	handle, attributes, err := f.producer.Create(f.t.Context(), describeFile("log"), options)
	require.NoError(f.t, err)
	f.handle, f.inode = handle, attributes.Inode
}

// reopen publishes the content "saved", and opens the file again.
func (f *outputFixture) reopen(options vfs.OpenOptions) {
	f.create(writeOnly)
	f.append("saved")
	f.close()
	f.handle = openFile(f.t, f.producer, f.inode, options)
}

func (f *outputFixture) append(content string) {
	require.NoError(f.t, f.handle.Write(f.t.Context(), 0, []byte(content), vfs.WriteOptions{IsAppend: true, Owner: childOwner}))
}

func (f *outputFixture) closeDuplicate(owner uint64) {
	require.NoError(f.t, f.handle.FlushDuplicate(f.t.Context(), owner))
}

func (f *outputFixture) close() {
	flushAsOwner(f.t, f.handle, childOwner)
	f.handle.Close()
}

// appendFromConsumer adds content through a descriptor of its own.
func (f *outputFixture) appendFromConsumer(content string) {
	handle := openFile(f.t, f.consumer, f.inode, appendOnly)
	defer handle.Close()
	require.NoError(f.t, handle.Write(f.t.Context(), 0, []byte(content), vfs.WriteOptions{IsAppend: true}))
	flushAsOwner(f.t, handle, 0)
}

// readToEnd returns what the consumer reads until the end of the file or an error.
func (f *outputFixture) readToEnd(options vfs.OpenOptions) (content string, _ error) {
	_, err := f.consumer.Lookup(f.t.Context(), meta.RootInode, "log")
	require.NoError(f.t, err)
	handle, err := f.consumer.Open(f.t.Context(), f.inode, options)
	if err != nil {
		return "", err
	}
	defer handle.Close()
	for buffer := make([]byte, 100); ; {
		length, err := handle.Read(f.t.Context(), uint64(len(content)), buffer)
		if content += string(buffer[:length]); length == 0 || err != nil {
			return content, err
		}
	}
}

func (f *outputFixture) requireContent(expected string, expectedErr error) {
	f.t.Helper()
	content, err := f.readToEnd(vfs.OpenOptions{})
	require.ErrorIs(f.t, err, expectedErr)
	require.Equal(f.t, expected, content)
}

func TestEachEndOfANodeLeavesTheSameOutputsIncomplete(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	t.Parallel()
	const publicationTime = 20 * time.Second // It also outlasts an idle lock and an appender key.
	incomplete := vfs.ErrIncompleteFile
	for name, testCase := range map[string]struct {
		produce            func(f *outputFixture)
		content            string
		readErr, renameErr error
	}{
		"created":   {func(f *outputFixture) { f.create(writeOnly) }, "", incomplete, incomplete},
		"truncated": {func(f *outputFixture) { f.reopen(truncating) }, "", incomplete, incomplete},
		"redirected and idle": {func(f *outputFixture) {
			f.create(writeOnly)
			f.closeDuplicate(openerOwner)
			time.Sleep(publicationTime)
			require.Zero(f.t, readRecord(f.t, f.volume, f.inode).Writer, "the idle lock is still held")
		}, "", incomplete, incomplete},
		"published by age": {func(f *outputFixture) { f.create(writeOnly); f.append("unsaved"); time.Sleep(publicationTime) }, "", incomplete, incomplete},
		"closed by a process that has not written": {func(f *outputFixture) {
			f.create(writeOnly)
			f.append("unsaved")
			f.closeDuplicate(openerOwner)
		}, "", incomplete, incomplete},
		"continued after a writer's exit": {func(f *outputFixture) {
			f.create(writeOnly)
			f.append("saved")
			f.closeDuplicate(childOwner)
			f.append("unsaved")
			time.Sleep(publicationTime)
		}, "saved", incomplete, incomplete},
		"opened for appending": {func(f *outputFixture) { f.reopen(appendOnly) }, "saved", incomplete, incomplete},
		"appended":             {func(f *outputFixture) { f.reopen(appendOnly); f.append("unsaved"); time.Sleep(publicationTime) }, "saved", incomplete, incomplete},
		"synced by another node": {func(f *outputFixture) {
			f.create(writeOnly)
			f.append("saved")
			require.NoError(f.t, openFile(f.t, f.consumer, f.inode, vfs.OpenOptions{}).Sync(f.t.Context()))
		}, "saved", incomplete, incomplete},
		"not released after its presumed last close": {func(f *outputFixture) {
			f.create(writeOnly)
			f.append("saved")
			flushAsOwner(f.t, f.handle, childOwner)
			time.Sleep(2 * time.Second)
		}, "saved", incomplete, incomplete},
		"updated": {func(f *outputFixture) { f.reopen(writable); f.append("!"); time.Sleep(publicationTime) }, "saved!", nil, incomplete},
		"written after a sync": {func(f *outputFixture) {
			f.create(writeOnly)
			require.NoError(f.t, f.handle.Sync(f.t.Context()))
			f.append("!")
			time.Sleep(publicationTime)
		}, "!", nil, incomplete},
		"shared log": {func(f *outputFixture) {
			f.reopen(appendOnly)
			f.appendFromConsumer(",")
			f.append("!")
			time.Sleep(publicationTime)
			require.Zero(f.t, f.volume.CountKeys(meta.ClassAppender), "an idle appender still renews its key")
		}, "saved,!", nil, incomplete},
		"shared log, just opened": {func(f *outputFixture) {
			f.reopen(appendOnly)
			f.appendFromConsumer(",")
			f.close()
			f.handle = openFile(f.t, f.producer, f.inode, appendOnly)
			require.Equal(f.t, 1, f.volume.CountKeys(meta.ClassAppender))
		}, "saved,", nil, incomplete},
		"shared log, closed":   {func(f *outputFixture) { f.reopen(appendOnly); f.appendFromConsumer(","); f.append("!"); f.close() }, "saved,!", nil, nil},
		"opened for an update": {func(f *outputFixture) { f.reopen(writable) }, "saved", nil, nil},
		"closed and not yet released": {func(f *outputFixture) {
			f.create(writeOnly)
			f.append("saved")
			flushAsOwner(f.t, f.handle, childOwner)
		}, "saved", nil, nil},
		"synced": {func(f *outputFixture) {
			f.create(writeOnly)
			f.append("saved")
			require.NoError(f.t, f.handle.Sync(f.t.Context()))
		}, "saved", nil, nil},
		"lock file": {func(f *outputFixture) {
			f.create(truncating)
			require.NoError(f.t, f.handle.Lock(f.t.Context(), meta.AdvisoryLock{Owner: 1, IsFlock: true, IsExclusive: true}, false))
		}, "", nil, nil},
	} {
		for endName, endNode := range map[string]func(f *outputFixture){
			"before the fence": func(f *outputFixture) { f.isPartitioned.Store(true) },
			"after the rejoin": func(f *outputFixture) { f.isPartitioned.Store(true); time.Sleep(20 * time.Second); f.rejoin() },
			"clean stop":       func(f *outputFixture) { require.NoError(f.t, f.producer.Close(f.t.Context())) },
		} {
			runWithOutputFixture(t, name+"/"+endName+"/read", func(f *outputFixture) {
				testCase.produce(f)
				endNode(f)
				f.requireContent(testCase.content, testCase.readErr)
			})
			runWithOutputFixture(t, name+"/"+endName+"/rename", func(f *outputFixture) {
				testCase.produce(f)
				endNode(f)
				require.ErrorIs(f.t, renameLog(f.t, f.consumer), testCase.renameErr)
			})
		}
	}
}

// A maintenance pass stores the entry again, because no release has followed the close.
func TestReleaseDuringTheCommitOfAnEntryRemovesIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var replyDelay atomic.Int64
		v := memvolume.Format(t, 8)
		fs := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{ReplyDelay: time.Duration(replyDelay.Load())} })
		handle, file, err := fs.Create(t.Context(), describeFile("log"), writeOnly)
		require.NoError(t, err)
		flushAsOwner(t, handle, openerOwner)
		replyDelay.Store(int64(100 * time.Millisecond))
		for start := time.Now(); len(readRecord(t, v, file.Inode).UnfinishedWriters) == 0; time.Sleep(time.Millisecond) {
			require.Less(t, time.Since(start), 2*time.Second, "the entry was not stored again")
		}
		handle.Close()
		require.Empty(t, readRecord(t, v, file.Inode).UnfinishedWriters)
	})
}

func TestOutputOfARunningWriterIsReadable(t *testing.T) {
	t.Parallel()
	runWithOutputFixture(t, "", func(f *outputFixture) {
		f.create(writeOnly)
		f.append("unsaved")
		time.Sleep(6 * time.Second)
		f.requireContent("unsaved", nil)
		require.NoError(f.t, renameLog(f.t, f.consumer))
	})
}

func TestReaderThatPrecedesTheDeathOfTheWriterFailsAtTheEnd(t *testing.T) {
	t.Parallel()
	runWithOutputFixture(t, "", func(f *outputFixture) {
		f.reopen(appendOnly)
		reader, buffer := openFile(f.t, f.consumer, f.inode, vfs.OpenOptions{}), make([]byte, 4096)
		f.isPartitioned.Store(true)
		_, err := reader.Read(f.t.Context(), uint64(len("saved")), buffer)
		require.ErrorIs(f.t, err, vfs.ErrIncompleteFile)
		_, err = reader.ReadPages(f.t.Context(), 0, buffer)
		require.ErrorIs(f.t, err, vfs.ErrIncompleteFile, "a fill of the last page")
		require.ErrorIs(f.t, reader.Flush(f.t.Context(), 0), vfs.ErrIncompleteFile)
	})
}

// pageDropCounter counts the calls of InvalidatePages.
type pageDropCounter struct {
	cachelessKernel
	count *atomic.Int32
}

func (k pageDropCounter) InvalidatePages(_, _, _ uint64) { k.count.Add(1) }

func TestOpenOfAnIncompleteOutputDropsItsCachedPages(t *testing.T) {
	t.Parallel()
	runWithOutputFixture(t, "", func(f *outputFixture) {
		kernel := pageDropCounter{count: new(atomic.Int32)}
		copier := startNodeWithKernel(f.t, f.volume, nil, kernel)
		f.reopen(appendOnly)
		_, err := openFile(f.t, copier, f.inode, vfs.OpenOptions{}).ReadPages(f.t.Context(), 0, make([]byte, 4096))
		require.NoError(f.t, err)
		f.isPartitioned.Store(true)
		openFile(f.t, copier, f.inode, vfs.OpenOptions{})
		require.NotZero(f.t, kernel.count.Load())
	})
}

// Each case begins before the fence of the producer, whose lock has ended.
func TestIncompleteOutputAfterALaterCall(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		call               func(f *outputFixture)
		content            string
		readErr, renameErr error
	}{
		"accept": {func(f *outputFixture) {
			require.NoError(f.t, f.consumer.RemoveXattr(f.t.Context(), f.inode, meta.LostWritesXattr, nil))
		}, "savedunsaved", nil, nil},
		"truncating open": {func(f *outputFixture) { openFile(f.t, f.consumer, f.inode, truncating).Close() }, "", nil, nil},
		"append":          {func(f *outputFixture) { f.appendFromConsumer("!") }, "savedunsaved!", vfs.ErrIncompleteFile, vfs.ErrIncompleteFile},
		"failed sync": {func(f *outputFixture) {
			for _, options := range []vfs.OpenOptions{{}, writable, writeOnly} {
				require.ErrorIs(f.t, openFile(f.t, f.consumer, f.inode, options).Sync(f.t.Context()), vfs.ErrIncompleteFile)
			}
		}, "saved", vfs.ErrIncompleteFile, vfs.ErrIncompleteFile},
	} {
		runWithOutputFixture(t, name, func(f *outputFixture) {
			f.reopen(appendOnly)
			f.append("unsaved")
			_, err := f.consumer.SetAttributes(f.t.Context(), f.inode, vfs.AttributeChange{Mode: new(uint32(0o600))})
			require.NoError(f.t, err)
			f.isPartitioned.Store(true)
			testCase.call(f)
			time.Sleep(20 * time.Second)
			f.rejoin()
			require.ErrorIs(f.t, f.handle.Write(f.t.Context(), 0, []byte("late"), vfs.WriteOptions{IsAppend: true}), kv.ErrFenced)
			time.Sleep(time.Second)
			f.requireContent(testCase.content, testCase.readErr)
			require.ErrorIs(f.t, renameLog(f.t, f.consumer), testCase.renameErr)
		})
	}
}

// PostgreSQL creates a table with O_RDWR|O_CREAT|O_EXCL, and syncs every file through O_RDWR when it recovers.
func TestNewFileIsReadableAfterItsRecovery(t *testing.T) {
	t.Parallel()
	runWithOutputFixture(t, "", func(f *outputFixture) {
		f.create(writable)
		f.append("page")
		time.Sleep(6 * time.Second)
		f.isPartitioned.Store(true)
		f.requireContent("", vfs.ErrIncompleteFile)
		content, err := f.readToEnd(writable)
		require.NoError(f.t, err)
		require.Equal(f.t, "page", content)
		recovery := openFile(f.t, f.consumer, f.inode, writable)
		require.ErrorIs(f.t, recovery.Sync(f.t.Context()), vfs.ErrIncompleteFile, "the writer's process runs, and has seen no error")
		require.NoError(f.t, recovery.Sync(f.t.Context()))
		f.requireContent("page", nil)
	})
}

func TestUnlinkedTemporaryFileOutlastsAFence(t *testing.T) {
	t.Parallel()
	runWithOutputFixture(t, "", func(f *outputFixture) {
		f.create(vfs.OpenOptions{IsWritable: true, Truncates: true})
		f.append("data")
		require.NoError(f.t, f.producer.Remove(f.t.Context(), meta.RootInode, "log", false))
		time.Sleep(6 * time.Second)
		revokeAllLeases(f.t, f.volume)
		time.Sleep(2 * time.Second)
		f.append("!")
		require.Equal(f.t, "data!", string(readLog(f.t, f.handle)))
	})
}

func TestExecutionFailsWhileAnotherNodeHasAnUnfinishedHandle(t *testing.T) {
	t.Parallel()
	runWithOutputFixture(t, "", func(f *outputFixture) {
		f.create(writeOnly)
		program := openFile(f.t, f.consumer, f.inode, vfs.OpenOptions{})
		require.ErrorIs(f.t, program.CheckNoOtherWriter(f.t.Context()), syscall.ETXTBSY)
		f.close()
		require.NoError(f.t, program.CheckNoOtherWriter(f.t.Context()))
	})
}

func TestLastCloseWaitsUntilAFullStoreHasRemovedTheEntry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		handle, inode := createFile(t, startNode(t, v, nil), "empty")
		v.Store.SetFull(true)
		result := make(chan error, 1)
		go func() { result <- handle.Flush(t.Context(), 0) }()
		time.Sleep(3 * time.Second)
		hasReturned := len(result) > 0
		v.Store.SetFull(false)
		require.False(t, hasReturned)
		require.NoError(t, <-result)
		require.Empty(t, readRecord(t, v, inode).UnfinishedWriters)
	})
}
