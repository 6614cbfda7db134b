package vfs_test

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestWriterEntryOutlastsEachFlushOfADuplicate(t *testing.T) {
	t.Parallel()
	type request struct {
		isWrite bool
		owner   uint64
	}
	write, flush, childWrite, childFlush := request{true, openerOwner}, request{false, openerOwner}, request{true, childOwner}, request{false, childOwner}
	for name, requests := range map[string][]request{
		"write and close":           {write, flush},
		"close-on-exec in a child":  {childFlush, write, flush},
		"child exits before close":  {write, childFlush, flush},
		"redirection":               {flush, write, flush},
		"writing child exits":       {childWrite, childFlush},
		"opener closes before exit": {childWrite, flush, childFlush},
	} {
		runWithOutputFixture(t, name, func(f *outputFixture) {
			f.create(writeOnly)
			for index, request := range requests {
				if request.isWrite {
					require.NoError(f.t, f.handle.Write(f.t.Context(), 0, []byte("x"), vfs.WriteOptions{Owner: request.owner}))
				} else {
					f.closeDuplicate(request.owner)
				}
				require.Len(f.t, readRecord(f.t, f.volume, f.inode).UnfinishedWriters, 1, "after request %d", index)
			}
			f.handle.Close()
			require.Empty(f.t, readRecord(f.t, f.volume, f.inode).UnfinishedWriters)
		})
	}
}

// A snapshot or a crash would otherwise mark a complete file under its final name.
func TestNewNameFollowsTheRemovalOfTheWriterEntry(t *testing.T) {
	t.Parallel()
	requireNoEntryAfterNewName(t, (*vfs.Handle).Flush, false)
}

// The node takes the last close for that of a duplicate if the process has the file open twice.
func TestNewNameFollowsTheRemovalOfTheEntryOfAReleasedHandle(t *testing.T) {
	t.Parallel()
	t.Run("same node", func(t *testing.T) { requireNoEntryAfterNewName(t, (*vfs.Handle).FlushDuplicate, false) })
	t.Run("other node", func(t *testing.T) { requireNoEntryAfterNewName(t, (*vfs.Handle).FlushDuplicate, true) })
}

func requireNoEntryAfterNewName(t *testing.T, flush func(*vfs.Handle, context.Context, uint64) error, isRemote bool) {
	for name, publishFile := range map[string]func(t *testing.T, fs *vfs.FileSystem, directory, file uint64) error{
		"rename": func(t *testing.T, fs *vfs.FileSystem, directory, _ uint64) error {
			return fs.Rename(t.Context(), directory, "output", directory, "published", vfs.RenameReplace)
		},
		"directory rename": func(t *testing.T, fs *vfs.FileSystem, _, _ uint64) error {
			return fs.Rename(t.Context(), meta.RootInode, "task", meta.RootInode, "published", vfs.RenameReplace)
		},
		"link": func(t *testing.T, fs *vfs.FileSystem, directory, file uint64) error {
			_, err := fs.Link(t.Context(), file, directory, "published")
			return err
		},
	} {
		for order, isCloseRunning := range map[string]bool{" before Close": false, " during Close": true} {
			t.Run(name+order, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					v, delays := memvolume.Format(t, 8), make(chan time.Duration, 1)
					fs := startNode(t, v, func() (delivery memstore.Delivery) {
						select {
						case delivery.RequestDelay = <-delays:
						default:
						}
						return delivery
					})
					directory, err := fs.Make(t.Context(), vfs.NewInode{Parent: meta.RootInode, Name: "task", Mode: syscall.S_IFDIR | 0o755})
					require.NoError(t, err)
					handle, file, err := fs.Create(t.Context(), vfs.NewInode{Parent: directory.Inode, Name: "output", Mode: syscall.S_IFREG | 0o644}, writeOnly)
					require.NoError(t, err)
					require.NoError(t, handle.Write(t.Context(), 0, []byte("x"), vfs.WriteOptions{Owner: childOwner}))
					require.Len(t, readRecord(t, v, file.Inode).UnfinishedWriters, 1)
					require.NoError(t, flush(handle, t.Context(), childOwner))
					if isRemote {
						fs = startNode(t, v, func() memstore.Delivery { return memstore.Delivery{} })
					}
					closeHandle := sync.OnceFunc(handle.Close)
					defer closeHandle()
					if handle.NoteRelease(); isCloseRunning {
						delays <- 50 * time.Millisecond
						go closeHandle()
						synctest.Wait()
					}
					require.NoError(t, publishFile(t, fs, directory.Inode, file.Inode))
					entries := readRecord(t, v, file.Inode).UnfinishedWriters
					time.Sleep(time.Second) // Close returns.
					require.Empty(t, entries)
				})
			})
		}
	}
}
