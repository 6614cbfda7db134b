package childcall

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestChildrenReturnTheirResultsBesideGarbageCollections(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("data"), 0o600))
	var threads sync.WaitGroup
	for range 8 {
		threads.Go(func() {
			for index := range 100 {
				descriptor, err := Openat(unix.AT_FDCWD, path, unix.O_PATH, 0)
				assert.NoError(t, err)
				var status unix.Statx_t
				assert.NoError(t, Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_SIZE, &status))
				assert.EqualValues(t, 4, status.Size)
				assert.ErrorIs(t, SetEmptyXattr(fmt.Sprint("/proc/thread-self/fd/", descriptor), "system.unknown"), unix.EOPNOTSUPP)
				assert.NoError(t, unix.Close(descriptor))
				process, _ := Syscall(unix.SYS_GETPPID)
				assert.Equal(t, os.Getpid(), process)
				if index%20 == 0 {
					runtime.GC()
				}
			}
		})
	}
	threads.Wait()
	_, err := unix.Wait4(-1, nil, unix.WALL|unix.WNOHANG, nil)
	require.ErrorIs(t, err, unix.ECHILD, "all children are reaped")
	require.Empty(t, listCallers())
}

func TestBlockedWriteKeepsOneDescriptorAndSurvivesAKillOfItsChild(t *testing.T) {
	var pipe [2]int
	require.NoError(t, unix.Pipe(pipe[:]))
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	capacity, err := unix.FcntlInt(uintptr(pipe[1]), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	buffer := make([]byte, capacity)
	_, err = unix.Write(pipe[1], buffer)
	require.NoError(t, err)
	threads, result := make(chan int), make(chan unix.Errno)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threads <- unix.Gettid()
		result <- Write(uintptr(pipe[1]), []byte("last"))
	}()
	thread := <-threads
	var child uint32
	require.Eventually(t, func() bool {
		for _, c := range listCallers() {
			child = atomic.LoadUint32(&c.childID)
		}
		descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", child))
		return len(descriptors) == 1
	}, 10*time.Second, time.Millisecond)
	require.EqualValues(t, thread, ResolveThread(child))
	require.NoError(t, unix.Kill(int(child), unix.SIGKILL))
	require.Eventually(t, func() bool { return ResolveThread(child) == child }, 10*time.Second, time.Millisecond)
	_, err = unix.Read(pipe[0], buffer)
	require.NoError(t, err)
	require.Zero(t, <-result)
	length, err := unix.Read(pipe[0], buffer)
	require.NoError(t, err)
	require.Equal(t, "last", string(buffer[:length]))
}

func BenchmarkSyscall(b *testing.B) {
	for b.Loop() {
		_, _ = Syscall(unix.SYS_GETPPID)
	}
}
