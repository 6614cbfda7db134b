package fence

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// exitMainThreadVariable makes a victim run without its main thread, like a killed node with a thread in the kernel.
const exitMainThreadVariable = "FENCE_TEST_EXIT_MAIN_THREAD"

func init() {
	if os.Getenv(exitMainThreadVariable) == "" {
		return
	}
	runtime.LockOSThread()
	isAttached := make(chan struct{})
	onVictimAttach = func() { close(isAttached) }
	go func() {
		fmt.Println(runVictim(waitBeforeSystemCall, os.Args[1]))
		os.Exit(0)
	}()
	<-isAttached
	_, _, _ = unix.Syscall(unix.SYS_EXIT, 0, 0, 0)
}

func TestFileFenceReachesProcessWithoutMainThread(t *testing.T) {
	device := createDisk(t, t.TempDir())
	victim := startVictim(t, waitBeforeSystemCall, device, "env", exitMainThreadVariable+"=1")
	require.Eventually(t, func() bool {
		_, err := os.Stat(fmt.Sprintf("/proc/%d/fd/0", victim.command.Process.Pid))
		return err != nil
	}, time.Minute, time.Millisecond)
	require.NoError(t, createMethod(t, Config{}, device).Fence(t.Context(), victim.identity))
	require.Contains(t, victim.resumeAndWait(t), unix.EFAULT.Error())
}
