package vfs_test

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func writeByte(t *testing.T, handle *vfs.Handle, isSynchronous bool) {
	require.NoError(t, handle.Write(t.Context(), 0, []byte("x"), vfs.WriteOptions{IsSynchronous: isSynchronous}))
}

func readRecord(t *testing.T, v *memvolume.Volume, inode uint64) *meta.Inode {
	pair, err := v.Client.ReadKey(t.Context(), meta.ClassInode.Key(inode))
	require.NoError(t, err)
	record, err := meta.DecodeInode(pair)
	require.NoError(t, err)
	return record
}

func TestDeathMarksOnlyAFileWithBufferedWrites(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		afterSync func(t *testing.T, handle *vfs.Handle)
		expected  error
	}{
		"synced":            {func(*testing.T, *vfs.Handle) {}, nil},
		"synchronous write": {func(t *testing.T, h *vfs.Handle) { writeByte(t, h, true) }, nil},
		"published by age":  {func(t *testing.T, h *vfs.Handle) { writeByte(t, h, false); time.Sleep(6 * time.Second) }, vfs.ErrIncompleteFile},
		"synced after its publication": {func(t *testing.T, h *vfs.Handle) {
			writeByte(t, h, false)
			time.Sleep(6 * time.Second)
			require.NoError(t, h.Sync(t.Context()))
		}, nil},
		"buffered write": {func(t *testing.T, h *vfs.Handle) { writeByte(t, h, false) }, vfs.ErrIncompleteFile},
		"page fill": {func(t *testing.T, h *vfs.Handle) {
			_, err := h.ReadPages(t.Context(), 0, make([]byte, 4096))
			require.NoError(t, err)
		}, vfs.ErrIncompleteFile},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 8)
				renamer := startNode(t, v, nil)
				writer, partition := startPartitionableNode(t, v)
				handle, _ := createFile(t, writer, "log")
				writeByte(t, handle, false)
				require.NoError(t, handle.Sync(t.Context()))
				testCase.afterSync(t, handle)
				partition()
				require.ErrorIs(t, renameLog(t, renamer), testCase.expected)
			})
		})
	}
}

func TestDeathMarksOnlyAFileWhoseLastWriteIsUnsynced(t *testing.T) {
	t.Parallel()
	type step func(f *fencedWriter)
	write := func(f *fencedWriter) { writeByte(f.t, f.handle, false) }
	syncReader := func(f *fencedWriter) {
		require.NoError(f.t, openFile(f.t, f.writer, f.inode, vfs.OpenOptions{}).Sync(f.t.Context()))
	}
	flushReader := func(f *fencedWriter) {
		require.NoError(f.t, openFile(f.t, f.writer, f.inode, vfs.OpenOptions{}).Flush(f.t.Context(), 0))
	}
	writeAndChangeMode := func(f *fencedWriter) {
		const pid = 1
		f.handle.Close()
		f.handle = openFile(f.t, f.writer, f.inode, vfs.OpenOptions{IsWritable: true, PID: pid})
		write(f)
		_, err := f.writer.SetAttributes(f.t.Context(), f.inode, vfs.AttributeChange{Caller: vfs.Caller{PID: pid}, Mode: new(uint32)})
		require.NoError(f.t, err)
	}
	flushWriter := func(f *fencedWriter) { require.NoError(f.t, f.handle.Flush(f.t.Context(), 0)) }
	for name, testCase := range map[string]struct {
		steps    []step
		expected error
	}{
		"writer's chmod":                     {[]step{writeAndChangeMode}, vfs.ErrIncompleteFile},
		"close after the writer's chmod":     {[]step{writeAndChangeMode, flushWriter}, nil},
		"reader's sync of a published write": {[]step{syncReader}, nil},
		"reader's sync of a buffered write":  {[]step{write, syncReader}, nil},
		"write after a reader's sync":        {[]step{syncReader, write}, vfs.ErrIncompleteFile},
		"reader's close":                     {[]step{flushReader}, vfs.ErrIncompleteFile},
	} {
		runWithFencedWriter(t, name, func(f *fencedWriter) {
			for _, runStep := range testCase.steps {
				runStep(f)
			}
			f.partition()
			require.ErrorIs(f.t, renameLog(f.t, f.renamer), testCase.expected)
		})
	}
}

// The node dies before the kernel's RELEASE, which Handle.Close serves.
func TestDeathMarksNoFileThatWasClosedOrSyncedWithoutAWrite(t *testing.T) {
	t.Parallel()
	flush := func(t *testing.T, _ *vfs.FileSystem, h *vfs.Handle) { require.NoError(t, h.Flush(t.Context(), 0)) }
	for name, testCase := range map[string]struct {
		afterCreate func(t *testing.T, fs *vfs.FileSystem, handle *vfs.Handle)
		expected    error
	}{
		"closed": {flush, nil},
		"synced": {func(t *testing.T, _ *vfs.FileSystem, h *vfs.Handle) { require.NoError(t, h.Sync(t.Context())) }, nil},
		"closed after an allocation": {func(t *testing.T, fs *vfs.FileSystem, h *vfs.Handle) {
			require.NoError(t, h.Allocate(t.Context(), 0, 4096, vfs.AllocateOptions{}))
			flush(t, fs, h)
		}, nil},
		"closed beside another writer": {func(t *testing.T, fs *vfs.FileSystem, h *vfs.Handle) {
			inode, _ := h.Identify()
			_, err := fs.Open(t.Context(), inode, writeOnly)
			require.NoError(t, err)
			flush(t, fs, h)
		}, nil},
		"written through a duplicate": {func(t *testing.T, fs *vfs.FileSystem, h *vfs.Handle) {
			flush(t, fs, h)
			writeByte(t, h, false)
		}, vfs.ErrIncompleteFile},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 8)
				renamer := startNode(t, v, nil)
				writer, partition := startPartitionableNode(t, v)
				handle, _ := createFile(t, writer, "log")
				testCase.afterCreate(t, writer, handle)
				partition()
				require.ErrorIs(t, renameLog(t, renamer), testCase.expected)
			})
		})
	}
}

// Each case starts with a closed file, and ends with the exclusive lock.
func TestDeathMarksNoFileThatWasOnlyCopiedOrTruncatedByPath(t *testing.T) {
	t.Parallel()
	type step func(t *testing.T, fs *vfs.FileSystem, inode uint64)
	open := func(options vfs.OpenOptions) step {
		return func(t *testing.T, fs *vfs.FileSystem, inode uint64) { openFile(t, fs, inode, options) }
	}
	write := func(isSynchronous bool) step {
		return func(t *testing.T, fs *vfs.FileSystem, inode uint64) {
			options := vfs.WriteOptions{IsSynchronous: isSynchronous}
			require.NoError(t, openFile(t, fs, inode, writeOnly).Write(t.Context(), 0, []byte("x"), options))
		}
	}
	fill := func(t *testing.T, fs *vfs.FileSystem, inode uint64) {
		_, err := openFile(t, fs, inode, vfs.OpenOptions{}).ReadPages(t.Context(), 0, make([]byte, 4096))
		require.NoError(t, err)
	}
	truncate := func(t *testing.T, fs *vfs.FileSystem, inode uint64) {
		_, err := fs.SetAttributes(t.Context(), inode, vfs.AttributeChange{Size: new(uint64), Caller: vfs.Caller{PID: 1}})
		require.NoError(t, err)
	}
	for name, testCase := range map[string]struct {
		steps    []step
		expected error
	}{
		"fill after a synchronous write":       {[]step{write(true), fill}, nil},
		"fill beside an idle writer":           {[]step{open(writeOnly), fill}, nil},
		"truncation with read-only pages":      {[]step{fill, truncate}, nil},
		"truncation beside an idle writer":     {[]step{open(writeOnly), truncate}, nil},
		"truncation after a synchronous write": {[]step{write(true), truncate}, nil},
		"buffered write before a truncation":   {[]step{write(false), truncate}, vfs.ErrIncompleteFile},
		"buffered write before a fill":         {[]step{write(false), fill}, vfs.ErrIncompleteFile},
		"buffered write after a fill":          {[]step{open(writeOnly), fill, write(false)}, vfs.ErrIncompleteFile},
		"buffered write after a truncation":    {[]step{fill, truncate, write(false)}, vfs.ErrIncompleteFile},
		"O_RDWR after a fill":                  {[]step{write(true), fill, open(writable)}, vfs.ErrIncompleteFile},
		"O_RDWR after a fill and truncation":   {[]step{fill, truncate, open(writable)}, vfs.ErrIncompleteFile},
		"O_TRUNC as a truncation by its path":  {[]step{open(vfs.OpenOptions{IsWritable: true, PID: 1}), truncate}, vfs.ErrIncompleteFile},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 8)
				renamer := startNode(t, v, nil)
				writer, partition := startPartitionableNode(t, v)
				inode := publishSmallFile(t, writer, "log")
				for _, runStep := range testCase.steps {
					runStep(t, writer, inode)
				}
				require.NotZero(t, readRecord(t, v, inode).Writer)
				partition()
				require.ErrorIs(t, renameLog(t, renamer), testCase.expected)
			})
		})
	}
}

func TestFenceKeepsAWriteOnlyHandleWhoseFileHasPages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		fs := startNode(t, v, nil)
		writer, file, err := fs.Create(t.Context(), describeFile("log"), writeOnly)
		require.NoError(t, err)
		writeByte(t, writer, true)
		reader, err := fs.Open(t.Context(), file.Inode, vfs.OpenOptions{})
		require.NoError(t, err)
		_, err = reader.ReadPages(t.Context(), 0, make([]byte, 4096))
		require.NoError(t, err)
		revokeAllLeases(t, v)
		time.Sleep(time.Minute)
		writeByte(t, writer, true)
		require.NoError(t, renameLog(t, fs))
	})
}

func TestLockEndsOnceSplicedPagesHaveExpired(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		handle, inode := createFile(t, startNode(t, v, nil), "log")
		writeByte(t, handle, true)
		_, err := handle.ReadPages(t.Context(), 0, make([]byte, 4096))
		require.NoError(t, err)
		handle.GetKernelCopy().NoteExpiredPages()
		time.Sleep(time.Second)
		require.Zero(t, readRecord(t, v, inode).Writer)
	})
}

func TestTruncationByPathReleasesItsLock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		fs := startNode(t, v, nil)
		handle, inode := createFile(t, fs, "log")
		require.NoError(t, handle.Write(t.Context(), 2*meta.ExtentBlockSize, []byte("x"), vfs.WriteOptions{}))
		handle.Close()
		_, err := fs.SetAttributes(t.Context(), inode, vfs.AttributeChange{Size: new(uint64)})
		require.NoError(t, err)
		require.Zero(t, readRecord(t, v, inode).Writer)
	})
}

// A restore marks each file that has an exclusive lock in the snapshot.
func TestTruncationByPathBesideAMappingReleasesItsLock(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		fs := startNode(t, v, nil)
		inode := publishSmallFile(t, fs, "log")
		_, err := openFile(t, fs, inode, vfs.OpenOptions{}).ReadPages(t.Context(), 0, make([]byte, 4096))
		require.NoError(t, err)
		_, err = fs.SetAttributes(t.Context(), inode, vfs.AttributeChange{Size: new(uint64)})
		require.NoError(t, err)
		if readRecord(t, v, inode).Writer != 0 {
			violation = errors.New("the file has an exclusive lock after the truncation has returned")
		}
		time.Sleep(600 * time.Millisecond)
		require.Zero(t, readRecord(t, v, inode).Writer, "after a maintenance pass")
	})
	knownbug.ExpectViolation(t, "E39", "has an exclusive lock", violation)
}

func TestConcurrentClosesReleaseTheLock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		fs := startNode(t, v, nil)
		first, inode := createFile(t, fs, "log")
		second, err := fs.Open(t.Context(), inode, writable)
		require.NoError(t, err)
		writeByte(t, first, true)
		unblock := first.BlockCloses()
		var closes sync.WaitGroup
		closes.Go(first.Close)
		closes.Go(second.Close)
		_ = syscall.Nanosleep(&syscall.Timespec{Nsec: 100e6}, nil) // The simulated clock stops during a wait for a mutex.
		unblock()
		closes.Wait()
		require.Zero(t, readRecord(t, v, inode).Writer)
	})
}

func TestListingHasTheFileOfARevokedAppender(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const revokedIncarnation = 99
		v := memvolume.Format(t, 8)
		fs := startNode(t, v, nil)
		file, err := fs.Make(t.Context(), describeFile("log"))
		require.NoError(t, err)
		var operation kv.Operation
		operation.Put(meta.ClassAppender.Key(file.Inode, revokedIncarnation), nil)
		_, err = v.Client.Apply(t.Context(), &operation)
		require.NoError(t, err)
		files, err := admin.ListIncompleteFiles(t.Context(), v.Client)
		require.NoError(t, err)
		require.Len(t, files, 1)
		require.Equal(t, []string{"/log"}, files[0].Paths)
	})
}

func TestInterruptedChangeFailsUntilOtherKernelsHaveIt(t *testing.T) {
	t.Parallel()
	size, mode := uint64(1), uint32(0o600)
	for name, change := range map[string]vfs.AttributeChange{"truncate": {Size: &size}, "chmod": {Mode: &mode}} {
		runWithSubscriptionFixture(t, name, func(f *subscriptionFixture) {
			f.openFile(f.reader, vfs.OpenOptions{})
			f.isReaderCutOff.Store(true)
			defer f.isReaderCutOff.Store(false)
			ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
			defer cancel()
			_, err := f.writer.SetAttributes(ctx, f.inode, change)
			require.Error(f.t, err)
			require.NotErrorIs(f.t, err, ctx.Err(), "the error of a call without an effect")
		})
	}
}
