package vfs_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// A store request takes 1 ms, so the delays start the fill before, during and after each commit of the Close.
func TestFillBesideTheLastMappableCloseLeavesNoMappedWriter(t *testing.T) {
	t.Parallel()
	for _, hasAppender := range []bool{false, true} {
		for fillDelay := -4 * time.Millisecond; fillDelay <= 4*time.Millisecond; fillDelay += 250 * time.Microsecond {
			t.Run(fmt.Sprintf("appender %t delay %s", hasAppender, fillDelay), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					v, ctx := memvolume.Format(t, 4), t.Context()
					fs := startNode(t, v, nil)
					mappable, inode := createFile(t, fs, "file")
					writeByte(t, mappable, false)
					reader := openFile(t, fs, inode, vfs.OpenOptions{})
					if hasAppender {
						openFile(t, fs, inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, IsAppend: true})
					}
					require.NoError(t, mappable.Flush(ctx, 0))

					var closing sync.WaitGroup
					closing.Go(func() { time.Sleep(-fillDelay); mappable.Close() })
					time.Sleep(fillDelay)
					_, err := reader.ReadPages(ctx, 0, make([]byte, 4096))
					closing.Wait()
					require.NoError(t, err)
					require.Zero(t, readRecord(t, v, inode).GetMappedWriter())
				})
			})
		}
	}
}

// The kernel sends the RELEASE 3 ms after the reply to the FLUSH. A crash in that time must not mark the file.
func TestFillBesideTheLastFlushAnnouncesNoPagesOfAClosedHandle(t *testing.T) {
	t.Parallel()
	for fillDelay := -4 * time.Millisecond; fillDelay <= 4*time.Millisecond; fillDelay += 250 * time.Microsecond {
		t.Run(fmt.Sprint("delay ", fillDelay), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx := memvolume.Format(t, 4), t.Context()
				fs := startNode(t, v, nil)
				mappable, inode := createFile(t, fs, "file")
				writeByte(t, mappable, false)
				reader := openFile(t, fs, inode, vfs.OpenOptions{})
				_, err := mappable.ReadPages(ctx, 0, make([]byte, 4096))
				require.NoError(t, err)
				require.NoError(t, mappable.Flush(ctx, 0))

				var filling sync.WaitGroup
				filling.Go(func() {
					time.Sleep(fillDelay)
					_, err = reader.ReadPages(ctx, 0, make([]byte, 4096))
				})
				time.Sleep(-fillDelay)
				require.NoError(t, mappable.EndWritablePages(ctx, func() bool { return false }))
				for range 3 {
					require.Zero(t, readRecord(t, v, inode).GetMappedWriter())
					time.Sleep(time.Millisecond)
				}
				mappable.NoteRelease()
				mappable.Close()
				filling.Wait()
				require.NoError(t, err)
				require.Zero(t, readRecord(t, v, inode).GetMappedWriter())
			})
		})
	}
}

// A mapping that the node has not seen keeps its handle, so another handle's pages are writable after all.
func TestFillAnnouncesThePagesOfAClosedHandleWithoutARelease(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		fs := startNode(t, v, nil)
		mappable, inode := createFile(t, fs, "file")
		writeByte(t, mappable, false)
		require.NoError(t, mappable.Flush(ctx, 0))
		require.NoError(t, mappable.EndWritablePages(ctx, func() bool { return false }))
		_, err := openFile(t, fs, inode, vfs.OpenOptions{}).ReadPages(ctx, 0, make([]byte, 4096))
		require.NoError(t, err)
		require.NotZero(t, readRecord(t, v, inode).GetMappedWriter())
	})
}
