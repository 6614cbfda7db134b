package procinfo

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSharedScansBeginAfterEachOfTheirCalls(t *testing.T) {
	directory := t.TempDir()
	var group sync.WaitGroup
	for index := range 16 {
		group.Go(func() {
			for range 100 {
				descriptor, err := unix.Open(fmt.Sprint(directory, "/", index), unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
				var stat unix.Stat_t
				if !assert.NoError(t, err) || !assert.NoError(t, unix.Fstat(descriptor, &stat)) {
					return
				}
				whileOpen, err := Host.FindCallersWritableDescriptors(uint32(os.Getpid()), uint32(os.Getpid()), stat.Ino)
				assert.NoError(t, err)
				assert.Len(t, whileOpen, 1)
				assert.NoError(t, unix.Close(descriptor))
				afterClose, err := Host.FindCallersWritableDescriptors(uint32(os.Getpid()), uint32(os.Getpid()), stat.Ino)
				assert.NoError(t, err)
				assert.Empty(t, afterClose)
			}
		})
	}
	group.Wait()
	require.Empty(t, Host.scans.queues)
}

func TestSharedScanIsNotUsedForAnotherDescriptorTable(t *testing.T) {
	directory := t.TempDir()
	var group sync.WaitGroup
	for index := range 8 {
		group.Go(func() {
			runtime.LockOSThread() // The thread ends with the goroutine.
			if unix.Gettid() == os.Getpid() || !assert.NoError(t, unix.Unshare(unix.CLONE_FILES)) {
				return
			}
			descriptor, err := unix.Open(fmt.Sprint(directory, "/", index), unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
			var stat unix.Stat_t
			if !assert.NoError(t, err) || !assert.NoError(t, unix.Fstat(descriptor, &stat)) {
				return
			}
			for range 200 {
				found, err := Host.FindCallersWritableDescriptors(uint32(os.Getpid()), uint32(unix.Gettid()), stat.Ino)
				if !assert.NoError(t, err) || !assert.Len(t, found, 1) {
					return
				}
			}
		})
	}
	group.Wait()
}
