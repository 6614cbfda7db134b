package vfs_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// isRecordedAsOpen reports whether a snapshot of the store would have an entry or an appender key for the file inode.
func isRecordedAsOpen(t *testing.T, v *memvolume.Volume, inode uint64) bool {
	synctest.Wait()
	return len(readRecord(t, v, inode).UnfinishedWriters) > 0 || v.CountKeys(meta.ClassAppender) > 0
}

// requireRecordedUntilClose checks isRecordedAsOpen throughout a minute, which outlasts an idle lock and an appender key.
func requireRecordedUntilClose(t *testing.T, v *memvolume.Volume, handle *vfs.Handle) {
	inode, _ := handle.Identify()
	for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(100 * time.Millisecond) {
		require.True(t, isRecordedAsOpen(t, v, inode), "no entry and no appender key after %v", time.Since(start))
	}
	require.Zero(t, readRecord(t, v, inode).Writer, "the idle lock is still held")
	handle.Close()
	require.False(t, isRecordedAsOpen(t, v, inode), "after the release")
}

// A shell's redirection closes a duplicate long before a slow job's first write.
func TestUnwrittenOutputStaysRecordedAsOpenAfterItsLockIsIdle(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]func(f *outputFixture){
		"created":                func(f *outputFixture) { f.create(writeOnly) },
		"created and readable":   func(f *outputFixture) { f.create(writable) },
		"truncated":              func(f *outputFixture) { f.reopen(truncating) },
		"truncated and readable": func(f *outputFixture) { f.reopen(vfs.OpenOptions{IsWritable: true, Truncates: true}) },
	} {
		runWithOutputFixture(t, name, func(f *outputFixture) {
			open(f)
			f.closeDuplicate(openerOwner)
			requireRecordedUntilClose(f.t, f.volume, f.handle)
		})
	}
}

func TestSharedChangeIsRecordedAsOpenUntilClose(t *testing.T) {
	t.Parallel()
	appendAndFlush := func(t *testing.T, _ *vfs.FileSystem, handle *vfs.Handle) {
		require.NoError(t, handle.Write(t.Context(), 0, []byte("x"), vfs.WriteOptions{IsAppend: true, Owner: openerOwner}))
		require.NoError(t, handle.FlushDuplicate(t.Context(), openerOwner))
	}
	truncateTo := func(size uint64) func(*testing.T, *vfs.FileSystem, *vfs.Handle) {
		return func(t *testing.T, fs *vfs.FileSystem, handle *vfs.Handle) {
			inode, _ := handle.Identify()
			_, err := fs.SetAttributes(t.Context(), inode, vfs.AttributeChange{Size: &size, Handle: handle})
			require.NoError(t, err)
		}
	}
	for name, testCase := range map[string]struct {
		options    vfs.OpenOptions
		changeFile func(*testing.T, *vfs.FileSystem, *vfs.Handle)
	}{
		"append and flush":          {writeOnly, appendAndFlush},
		"O_APPEND and flush":        {appendOnly, appendAndFlush},
		"truncation to size 0":      {writeOnly, truncateTo(0)},
		"truncation by an appender": {appendOnly, truncateTo(1)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 8)
				creator, fs := startNode(t, v, nil), startNode(t, v, nil)
				first, inode := bufferSharedAppend(t, v, creator, fs)
				first.Close()
				require.False(t, isRecordedAsOpen(t, v, inode), "before the open")
				handle := openFile(t, fs, inode, testCase.options)
				testCase.changeFile(t, fs, handle)
				requireRecordedUntilClose(t, v, handle)
			})
		})
	}
}

// Neither handle gets its Close before the stop, and the delay lets the node revise a presumed last close.
func TestStopMarksNoOutputOfAReleasedHandle(t *testing.T) {
	t.Parallel()
	for name, expectedErr := range map[string]error{"released": nil, "open": vfs.ErrIncompleteFile} {
		runWithOutputFixture(t, name, func(f *outputFixture) {
			f.create(writeOnly)
			f.append("saved")
			if flushAsOwner(f.t, f.handle, childOwner); expectedErr == nil {
				f.handle.NoteRelease()
			}
			time.Sleep(2 * time.Second)
			require.NoError(f.t, f.producer.Close(f.t.Context()))
			require.ErrorIs(f.t, renameLog(f.t, f.consumer), expectedErr)
		})
	}
}

// The end of a connection drops its queued RELEASE requests.
func TestStopAfterTheEndOfTheConnectionMarksOnlyAnOutputWithoutAFlush(t *testing.T) {
	t.Parallel()
	runWithFencedWriter(t, "no flush", func(f *fencedWriter) {
		f.stop()
		require.ErrorIs(f.t, renameLog(f.t, f.renamer), vfs.ErrIncompleteFile)
	})
	runWithFencedWriter(t, "flush by another process", func(f *fencedWriter) {
		flushAsOwner(f.t, f.handle, openerOwner)
		f.stop()
		require.NoError(f.t, renameLog(f.t, f.renamer))
	})
}

// The descriptor is also readable, but unlike that of a database it has neither a lock nor an fsync.
func TestWriteThatTheReserveRefusesMarksTheFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := startNode(t, memvolume.Format(t, 100), nil)
		time.Sleep(time.Second)
		handle, _ := createUserFile(t, fs, "log")
		var err error
		for offset, data := uint64(0), make([]byte, meta.ChunkSize); err == nil; offset += meta.ChunkSize {
			err = handle.Write(t.Context(), offset, data, vfs.WriteOptions{})
		}
		require.Equal(t, syscall.ENOSPC, err)
		require.NoError(t, handle.FlushDuplicate(t.Context(), childOwner), "a full volume would have failed the handle")
		require.ErrorIs(t, handle.Flush(t.Context(), 0), syscall.ENOSPC)
		handle.Close()
		require.ErrorIs(t, renameLog(t, fs), vfs.ErrIncompleteFile)
	})
}
