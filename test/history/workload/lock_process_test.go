package workload

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

func TestCallThatFindsAKilledWorkerStartsAtItsDeath(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	c := &client{Config: Config{Directory: t.TempDir()}}
	require.NoError(t, os.WriteFile(c.Directory+"/file", nil, 0o600))
	require.NoError(t, c.openRoot())
	defer unix.Close(c.root)
	require.NoError(t, c.locks.start())
	openFile := func() (result operation, err error) {
		result.Call, _ = history.ReadMonotonicClock()
		_, err = c.openLockedFile("file", unix.O_RDONLY, &result)
		return result, err
	}
	_, err := openFile()
	require.NoError(t, err)
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", c.locks.supervisor.Process.Pid))
	require.NoError(t, err)
	var children []byte
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A thread can exit.
		children = append(children, content...)
	}
	worker, err := strconv.Atoi(strings.TrimSpace(string(children)))
	require.NoError(t, err)

	beforeKill, _ := history.ReadMonotonicClock()
	require.NoError(t, unix.Kill(worker, unix.SIGKILL))
	for readyCount := 0; readyCount <= 0; {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(c.locks.socket.Fd()), Events: unix.POLLIN}}, -1)
	}
	afterDeath, _ := history.ReadMonotonicClock()
	time.Sleep(50 * time.Millisecond)
	result, err := openFile()
	require.ErrorIs(t, err, errHolderKilled)
	require.LessOrEqual(t, result.GetStart(), afterDeath)
	require.Greater(t, result.GetStart(), beforeKill-int64(time.Second))
	result, err = openFile()
	require.NoError(t, err)
	require.Zero(t, result.OpenedAt)
	require.NoError(t, c.locks.stop())
}
