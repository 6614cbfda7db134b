package vfs_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// slowRefreshKernel records its refreshes, each of which takes 10 ms, or until unblocked is closed for an inode of isBlocked.
type slowRefreshKernel struct {
	cachelessKernel
	unblocked chan struct{}

	mutex                         sync.Mutex
	isBlocked, isRefreshed        map[uint64]bool
	runningCount, maxRunningCount int
}

func (k *slowRefreshKernel) RefreshAttributes(_ context.Context, _ uint32, file *vfs.Attributes) bool {
	k.mutex.Lock()
	k.runningCount++
	k.maxRunningCount = max(k.maxRunningCount, k.runningCount)
	isBlocked := k.isBlocked[file.Inode]
	if k.mutex.Unlock(); isBlocked {
		<-k.unblocked
	}
	time.Sleep(10 * time.Millisecond)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.runningCount--
	k.isRefreshed[file.Inode] = true
	return true
}

func TestRefreshesOfManyOpenFilesAreBounded(t *testing.T) {
	const fileCount, maxSpareThreadCount = 400, 16
	for _, blockedCount := range []int{0, 40} {
		t.Run(fmt.Sprint(blockedCount, " blocked"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				kernel := &slowRefreshKernel{unblocked: make(chan struct{}), isBlocked: map[uint64]bool{}, isRefreshed: map[uint64]bool{}}
				defer close(kernel.unblocked)
				fs := startNodeWithKernel(t, memvolume.Format(t, 4), nil, kernel)
				var handles []*vfs.Handle
				for index := range fileCount {
					file, err := fs.Make(t.Context(), describeFile(fmt.Sprint(index)))
					require.NoError(t, err)
					handles = append(handles, openFile(t, fs, file.Inode, vfs.OpenOptions{}))
				}
				time.Sleep(5 * time.Second)
				kernel.mutex.Lock()
				clear(kernel.isRefreshed)
				for index, handle := range handles {
					inode, _ := handle.Identify()
					kernel.isBlocked[inode] = index < blockedCount
					handle.GetKernelCopy().NoteForeignRaise()
				}
				kernel.mutex.Unlock()
				time.Sleep(30 * time.Second)
				kernel.mutex.Lock()
				defer kernel.mutex.Unlock()
				require.Len(t, kernel.isRefreshed, fileCount-blockedCount)
				require.LessOrEqual(t, kernel.maxRunningCount, blockedCount+maxSpareThreadCount)
			})
		})
	}
}

// blockedDropKernel has only dirty pages, whose invalidation lasts until unblocked is closed.
type blockedDropKernel struct {
	cachelessKernel
	unblocked    chan struct{}
	startedCount *atomic.Int32
}

func (k blockedDropKernel) InvalidatePages(_, _, _ uint64) {
	k.startedCount.Add(1)
	<-k.unblocked
}

func TestDropsOfDirtyPagesDuringAnOutageAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, maxThreadCount = 200, 100
		var isPartitioned atomic.Bool
		kernel := blockedDropKernel{unblocked: make(chan struct{}), startedCount: new(atomic.Int32)}
		fs := startNodeWithKernel(t, memvolume.Format(t, 8), func() memstore.Delivery { return memstore.Delivery{DropsRequest: isPartitioned.Load()} }, kernel)
		for index := range fileCount {
			handle, _ := createFile(t, fs, fmt.Sprint(index))
			writeByte(t, handle, true)
			_, err := handle.ReadPages(t.Context(), 0, make([]byte, 4096))
			require.NoError(t, err)
		}
		isPartitioned.Store(true)
		time.Sleep(30 * time.Second)
		startedCount := int(kernel.startedCount.Load())
		close(kernel.unblocked)
		time.Sleep(time.Second)
		finalCount := int(kernel.startedCount.Load())
		isPartitioned.Store(false)
		time.Sleep(time.Minute)
		require.Less(t, startedCount, maxThreadCount)
		require.GreaterOrEqual(t, finalCount, 2*fileCount, "each file gets the invalidation of its slot and that of its drop")
	})
}

func TestReloadServesBeforeItHasPinnedEachOpenFile(t *testing.T) {
	const fileCount = 100
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		var states []vfs.HandleState
		retired := retireNode(t, v, func(fs *vfs.FileSystem) {
			for index := range fileCount {
				file, err := fs.Make(t.Context(), describeFile(fmt.Sprint(index)))
				require.NoError(t, err)
				handle, err := fs.Open(t.Context(), file.Inode, vfs.OpenOptions{})
				require.NoError(t, err)
				states = append(states, handle.Export())
			}
			time.Sleep(5 * time.Second)
		})
		successor, earlierPinCount := startSuccessor(t.Context(), t, v, retired, cachelessKernel{}), v.CountKeys(meta.ClassPin)
		for _, state := range states {
			successor.ImportHandle(state, false)
		}
		refreshKernel, err := successor.AdoptHandles(t.Context())
		require.NoError(t, err)
		require.Equal(t, earlierPinCount, v.CountKeys(meta.ClassPin))
		require.NoError(t, refreshKernel(t.Context()))
		require.Equal(t, earlierPinCount+fileCount, v.CountKeys(meta.ClassPin))
	})
}

// importOpenFiles returns the successor of a node that had fileCount files open for reading, and its handles before AdoptHandles.
func importOpenFiles(t *testing.T, v *memvolume.Volume, fileCount int, kernel vfs.Kernel) (successor *vfs.FileSystem, handles []*vfs.Handle) {
	var states []vfs.HandleState
	retired := retireNode(t, v, func(fs *vfs.FileSystem) {
		for index := range fileCount {
			handle := openFile(t, fs, publishSmallFile(t, fs, fmt.Sprint(index)), vfs.OpenOptions{})
			handle.GetKernelCopy().NoteForeignRaise()
			states = append(states, handle.Export())
		}
	})
	successor = startSuccessor(t.Context(), t, v, retired, kernel)
	for _, state := range states {
		handles = append(handles, successor.ImportHandle(state, false))
	}
	return successor, handles
}

// A reload that takes over 3 s has the watchdog raise the size of every file. The predecessor must leave within a timeout.
func TestPredecessorWaitsOnlyForTheRefreshesOfChangedFiles(t *testing.T) {
	for _, fileCount := range []int{100, 1000} {
		synctest.Test(t, func(t *testing.T) {
			v, kernel := memvolume.FormatWithAreaBlocks(t, 8, 1024), &slowRefreshKernel{isRefreshed: map[uint64]bool{}}
			other := startNode(t, v, nil)
			successor, handles := importOpenFiles(t, v, fileCount, kernel)
			changedInode, _ := handles[fileCount-1].Identify()

			go func() {
				_, _ = other.SetAttributes(t.Context(), changedInode, vfs.AttributeChange{Mode: new(uint32(0o600))}) // It waits for the predecessor.
			}()
			time.Sleep(time.Second)
			refreshKernel, err := successor.AdoptHandles(t.Context())
			require.NoError(t, err)
			for _, handle := range handles {
				handle.GetKernelCopy().NoteForeignRaise()
			}
			start := time.Now()
			require.NoError(t, refreshKernel(t.Context()))
			require.Less(t, time.Since(start), 100*time.Millisecond)
			kernel.mutex.Lock()
			isChangeApplied := kernel.isRefreshed[changedInode]
			kernel.mutex.Unlock()
			require.True(t, isChangeApplied)
			time.Sleep(10 * time.Second)
			kernel.mutex.Lock()
			defer kernel.mutex.Unlock()
			require.Len(t, kernel.isRefreshed, fileCount)
		})
	}
}

// The predecessor has had no time for a pin, so its read horizon protects the file until the successor has one.
func TestFileThatIsUnlinkedBeforeTheSuccessorsPinSurvives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		successor, handles := importOpenFiles(t, v, 1, cachelessKernel{})
		require.Zero(t, v.CountKeys(meta.ClassPin))
		refreshKernel, err := successor.AdoptHandles(t.Context())
		require.NoError(t, err)
		require.NoError(t, successor.Remove(t.Context(), meta.RootInode, "0", false))
		time.Sleep(time.Minute)
		require.NoError(t, refreshKernel(t.Context()))
		length, err := handles[0].Read(t.Context(), 0, make([]byte, 1))
		require.NoError(t, err)
		require.Equal(t, 1, length)
	})
}
