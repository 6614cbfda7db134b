package vfs_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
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
