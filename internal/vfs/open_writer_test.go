package vfs_test

import (
	"sync"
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

func writeAsOwner(t *testing.T, handle *vfs.Handle, owner uint64) {
	require.NoError(t, handle.Write(t.Context(), 0, []byte("x"), vfs.WriteOptions{Owner: owner}))
}

func flushAsOwner(t *testing.T, handle *vfs.Handle, owner uint64) {
	require.NoError(t, handle.Flush(t.Context(), owner))
}

func TestOpenWriterKeyOutlastsEachFlush(t *testing.T) {
	t.Parallel()
	type request struct {
		send  func(*testing.T, *vfs.Handle, uint64)
		owner uint64
	}
	write, flush := request{writeAsOwner, openerOwner}, request{flushAsOwner, openerOwner}
	childWrite, childFlush := request{writeAsOwner, childOwner}, request{flushAsOwner, childOwner}
	for name, requests := range map[string][]request{
		"write and close":           {write, flush},
		"close-on-exec in a child":  {childFlush, write, flush},
		"child exits before close":  {write, childFlush, flush},
		"redirection":               {flush, write, flush},
		"writing child exits":       {childWrite, childFlush},
		"opener closes before exit": {childWrite, flush, childFlush},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 8)
				handle, _ := createFile(t, startNode(t, v, nil), "output")
				for _, request := range requests {
					request.send(t, handle, request.owner)
				}
				require.Equal(t, 1, v.CountKeys(meta.ClassOpenWriter))
				handle.Close()
				require.Zero(t, v.CountKeys(meta.ClassOpenWriter))
			})
		})
	}
}

func TestNewNameFollowsTheDeletionOfTheOpenWriterKey(t *testing.T) {
	t.Parallel()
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
					handle, file, err := fs.Create(t.Context(), vfs.NewInode{Parent: directory.Inode, Name: "output", Mode: syscall.S_IFREG | 0o644}, writable)
					require.NoError(t, err)
					writeAsOwner(t, handle, childOwner)
					flushAsOwner(t, handle, childOwner)
					closeHandle := sync.OnceFunc(handle.Close)
					defer closeHandle()
					if handle.NoteRelease(); isCloseRunning {
						delays <- 50 * time.Millisecond
						go closeHandle()
						synctest.Wait()
					}
					require.NoError(t, publishFile(t, fs, directory.Inode, file.Inode))
					keyCount := v.CountKeys(meta.ClassOpenWriter)
					time.Sleep(time.Second) // Close returns.
					require.Zero(t, keyCount)
				})
			})
		}
	}
}

// A shell's redirection closes a duplicate long before a slow job's first write. Either the exclusive lock or the key
// must record the file as open at all times.
func TestUnwrittenOutputStaysRecordedAsOpenAfterItsLockIsIdle(t *testing.T) {
	t.Parallel()
	for name, truncates := range map[string]bool{"created": false, "truncated": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 8)
				fs := startNode(t, v, nil)
				handle, file := createFile(t, fs, "output")
				if truncates {
					writeAsOwner(t, handle, openerOwner)
					handle.Close()
					var err error
					handle, err = fs.Open(t.Context(), file, vfs.OpenOptions{IsWritable: true, Truncates: true})
					require.NoError(t, err)
				}
				flushAsOwner(t, handle, openerOwner)
				for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(100 * time.Millisecond) {
					synctest.Wait()
					require.True(t, v.CountKeys(meta.ClassOpenWriter) == 1 || readRecord(t, v, file).Writer != 0, "no key and no exclusive lock after %v", time.Since(start))
				}
				require.Zero(t, readRecord(t, v, file).Writer, "the idle lock is still held")
				handle.Close()
				require.Zero(t, v.CountKeys(meta.ClassOpenWriter))
			})
		})
	}
}

func TestSharedChangeHasTheOpenWriterKeyUntilClose(t *testing.T) {
	t.Parallel()
	for name, changeFile := range map[string]func(*testing.T, *vfs.FileSystem, *vfs.Handle){
		"append and flush": func(t *testing.T, _ *vfs.FileSystem, handle *vfs.Handle) {
			require.NoError(t, handle.Write(t.Context(), 0, []byte("x"), vfs.WriteOptions{IsAppend: true, Owner: openerOwner}))
			flushAsOwner(t, handle, openerOwner)
		},
		"truncation": func(t *testing.T, fs *vfs.FileSystem, handle *vfs.Handle) {
			inode, _ := handle.Identify()
			_, err := fs.SetAttributes(t.Context(), inode, vfs.AttributeChange{Size: new(uint64(1)), Handle: handle})
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 8)
				creator, fs := startNode(t, v, nil), startNode(t, v, nil)
				first, inode := bufferSharedAppend(t, v, creator, fs)
				first.Close()
				otherKeyCount := v.CountKeys(meta.ClassOpenWriter)
				handle := openFile(t, fs, inode, writeOnly)
				changeFile(t, fs, handle)
				require.Equal(t, otherKeyCount+1, v.CountKeys(meta.ClassOpenWriter))
				handle.Close()
				require.Equal(t, otherKeyCount, v.CountKeys(meta.ClassOpenWriter))
			})
		})
	}
}

func TestCloseDeletesTheOpenWriterKeyFromAFullStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		handle, _ := createFile(t, startNode(t, v, nil), "output")
		writeAsOwner(t, handle, childOwner)
		flushAsOwner(t, handle, childOwner)
		v.Store.SetFull(true)
		defer v.Store.SetFull(false)
		handle.Close()
		require.Zero(t, v.CountKeys(meta.ClassOpenWriter))
	})
}

func TestStopDeletesOnlyTheOpenWriterKeyOfAReleasedHandle(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		fs, err := vfs.Start(t.Context(), vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
		require.NoError(t, err)
		released, _ := createFile(t, fs, "released")
		open, openInode := createFile(t, fs, "open")
		for _, handle := range []*vfs.Handle{released, open} {
			writeAsOwner(t, handle, childOwner)
			flushAsOwner(t, handle, childOwner)
		}
		released.NoteRelease()
		require.NoError(t, fs.Close(t.Context()))
		keys, err := v.Client.Read(t.Context(), kv.List(meta.ClassOpenWriter.Key()))
		require.NoError(t, err)
		require.Len(t, keys.Results[0].Pairs, 1)
		require.Equal(t, openInode, meta.GetKeyNumber(keys.Results[0].Pairs[0].Key, 0))
	})
}

func TestFlushFailsIfAFullStoreKeepsTheWriterUnclean(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		handle, inode := createFile(t, startNode(t, v, nil), "empty")
		v.Store.SetFull(true)
		err := handle.Flush(t.Context(), 0)
		v.Store.SetFull(false)
		require.ErrorIs(t, err, kv.ErrStoreFull)
		require.NoError(t, handle.Flush(t.Context(), 0))
		require.True(t, readRecord(t, v, inode).WriterIsClean)
	})
}
