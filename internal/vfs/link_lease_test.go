package vfs_test

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// readLikePython makes the requests of a stat, an open and a read of the whole file.
func readLikePython(t *testing.T, fs *vfs.FileSystem, name string) {
	var inode uint64
	for range 2 {
		attributes, err := fs.Lookup(t.Context(), meta.RootInode, name)
		require.NoError(t, err)
		inode = attributes.Inode
		_, err = fs.GetAttributes(t.Context(), inode)
		require.NoError(t, err)
	}
	handle, err := fs.Open(t.Context(), inode, vfs.OpenOptions{})
	require.NoError(t, err)
	defer handle.Close()
	for range 2 {
		_, err = fs.GetAttributes(t.Context(), inode)
		require.NoError(t, err)
		_, err = handle.Read(t.Context(), 0, make([]byte, 100))
		require.NoError(t, err)
	}
}

func TestReadOfALinkedFileTakesTwoRequestsAndNoCommit(t *testing.T) {
	t.Parallel()
	for _, fileCount := range []int{20, 200} {
		for _, removesLink := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.FormatWithAreaBlocks(t, 8, 1024)
				var requestCount, keyCount atomic.Int64
				v.Store.OnCommit = func(_ int64, changes []memstore.Change) {
					for _, change := range changes {
						if class := meta.Class(change.Key[:1]); class == meta.ClassSubscription || class == meta.ClassPin || class == meta.ClassLock {
							keyCount.Add(1)
						}
					}
				}
				writer, reader := startNode(t, v, nil), startNode(t, v, func() memstore.Delivery {
					requestCount.Add(1)
					return memstore.Delivery{RequestDelay: 100 * time.Microsecond}
				})
				for index := range fileCount {
					_, err := writer.Link(t.Context(), publishSmallFile(t, writer, fmt.Sprint(index)), meta.RootInode, fmt.Sprint("link", index))
					if require.NoError(t, err); removesLink {
						require.NoError(t, writer.Remove(t.Context(), meta.RootInode, fmt.Sprint(index), false))
					}
				}
				time.Sleep(20*time.Second + 100*time.Millisecond)
				requestCount.Store(0)
				keyCount.Store(0)
				for index := range fileCount {
					readLikePython(t, reader, fmt.Sprint("link", index))
				}
				require.Zero(t, keyCount.Load())
				require.LessOrEqual(t, requestCount.Load(), int64(2*fileCount+10))
			})
		}
	}
}

// runWithLinkedFile calls test once the file has had the second name "link" for so long that the store reports no unknown lease.
func runWithLinkedFile(t *testing.T, name string, test func(f *subscriptionFixture)) {
	runWithSubscriptionFixture(t, name, func(f *subscriptionFixture) {
		_, err := f.writer.Link(f.t.Context(), f.inode, meta.RootInode, "link")
		require.NoError(f.t, err)
		f.appendAndFlush(f.openFile(f.writer, writeOnly)) // The writer's next query selects only leases on later versions than the entries.
		time.Sleep(20*time.Second + 100*time.Millisecond)
		test(f)
	})
}

func TestChangeOfALinkedFileWaitsForAReaderWithoutAKey(t *testing.T) {
	t.Parallel()
	for _, changeDelay := range []time.Duration{0, 2500 * time.Millisecond, time.Minute} {
		for _, dropsReads := range []bool{false, true} {
			runWithLinkedFile(t, fmt.Sprintf("after %v, dropsReads=%t", changeDelay, dropsReads), func(f *subscriptionFixture) {
				var connection *droppingConnection
				f.reader, connection = f.startDroppingNode(&f.kernel)
				f.lookUpFile()
				f.openFile(f.reader, vfs.OpenOptions{})
				connection.dropsCommits.Store(true)
				connection.dropsReads.Store(dropsReads)
				time.Sleep(changeDelay)
				f.requireNoSubscription()
				time.AfterFunc(20*time.Second, connection.stopDropping)
				for range 3 {
					f.requireAppendReachesKernel()
				}
			})
		}
	}
}

func TestLeasesOfALinkedFileEndBeforeEachChange(t *testing.T) {
	t.Parallel()
	for _, isOwnChange := range []bool{false, true} {
		run := func(name string, change func(f *subscriptionFixture, changer *vfs.FileSystem)) {
			runWithLinkedFile(t, fmt.Sprintf("%s, isOwnChange=%t", name, isOwnChange), func(f *subscriptionFixture) {
				if f.lookUpFile(); isOwnChange {
					change(f, f.reader)
				} else {
					change(f, f.writer)
				}
				for _, name := range []string{"file", "link"} {
					actual, actualErr := f.reader.Lookup(f.t.Context(), meta.RootInode, name)
					expected, expectedErr := startNode(f.t, f.volume, nil).Lookup(f.t.Context(), meta.RootInode, name)
					require.Equal(f.t, expectedErr, actualErr, name)
					require.Equal(f.t, expected, actual, name)
				}
			})
		}
		for _, name := range []string{"file", "link"} {
			run("unlink of "+name, func(f *subscriptionFixture, changer *vfs.FileSystem) {
				require.NoError(f.t, changer.Remove(f.t.Context(), meta.RootInode, name, false))
			})
			run("rename of "+name, func(f *subscriptionFixture, changer *vfs.FileSystem) {
				require.NoError(f.t, changer.Rename(f.t.Context(), meta.RootInode, name, meta.RootInode, "renamed", vfs.RenameReplace))
			})
		}
		run("append", func(f *subscriptionFixture, changer *vfs.FileSystem) {
			handle := f.openFile(changer, writeOnly)
			f.appendAndFlush(handle)
			handle.Close()
		})
	}
}

func TestFileThatWasOpenedByALinkSurvivesItsLastUnlink(t *testing.T) {
	t.Parallel()
	runWithLinkedFile(t, "", func(f *subscriptionFixture) {
		f.lookUpFile()
		handle := f.openFile(f.reader, vfs.OpenOptions{})
		for _, name := range []string{"file", "link"} {
			require.NoError(f.t, f.writer.Remove(f.t.Context(), meta.RootInode, name, false))
		}
		time.Sleep(time.Minute)
		_, err := f.reader.Lookup(f.t.Context(), meta.RootInode, "file")
		require.Equal(f.t, syscall.ENOENT, err)
		content := make([]byte, 2)
		length, err := handle.Read(f.t.Context(), 0, content)
		require.NoError(f.t, err)
		require.Equal(f.t, "x", string(content[:length]))
	})
}

func TestLookupOfAFileThatIsBeingLinkedDelaysNoLink(t *testing.T) {
	t.Parallel()
	runWithLinkedFile(t, "", func(f *subscriptionFixture) {
		_, err := f.reader.Link(f.t.Context(), f.inode, meta.RootInode, "third")
		require.NoError(f.t, err)
		f.lookUpFile()
		start := time.Now()
		_, err = f.writer.Link(f.t.Context(), f.inode, meta.RootInode, "fourth")
		require.NoError(f.t, err)
		require.Less(f.t, time.Since(start), readlease.MinDuration/2)
	})
}

// The lease on the entry expires before its reply, so the unlink precedes the read of the record.
func TestLeaseOnTheRecordDoesNotConfirmAName(t *testing.T) {
	t.Parallel()
	runWithLinkedFile(t, "", func(f *subscriptionFixture) {
		f.readerReplyDelay.Store(int64(200 * time.Millisecond))
		time.AfterFunc(100*time.Millisecond, func() {
			f.readerReplyDelay.Store(0)
			assert.NoError(f.t, f.writer.Remove(f.t.Context(), meta.RootInode, "file", false))
		})
		f.lookUpFile()
		_, err := f.reader.Lookup(f.t.Context(), meta.RootInode, "file")
		require.Equal(f.t, syscall.ENOENT, err)
	})
}
