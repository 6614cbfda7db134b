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
	"github.com/leasefs/leasefs/test/knownbug"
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
	var violation error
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
		if pinCount := v.CountKeys(meta.ClassPin) - earlierPinCount; pinCount >= fileCount {
			violation = fmt.Errorf("calls have waited for %d pins", pinCount)
		}
		require.NoError(t, refreshKernel(t.Context()))
	})
	knownbug.ExpectViolation(t, "E161", "calls have waited", violation)
}
