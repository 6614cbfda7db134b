package calltrace_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/calltrace"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

const scriptVariable = "LEASEFS_TEST_CALLTRACE_SCRIPT"

// Another thread of the caller waits in execve for a lease of the interpreter, as it would for a reply.
func TestStopFailsWhileAnExecveBlocksTheAttach(t *testing.T) {
	interpreter, script := t.TempDir()+"/interpreter", t.TempDir()+"/script"
	require.NoError(t, os.WriteFile(interpreter, []byte("no program"), 0o700))
	require.NoError(t, os.WriteFile(script, []byte("#!"+interpreter+"\n"), 0o700))
	leased, err := os.Open(interpreter)
	require.NoError(t, err)
	defer leased.Close()
	_, err = unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, err)
	t.Setenv(scriptVariable, script)
	c := startCaller(t)
	require.Eventually(t, func() bool {
		lease, _ := unix.FcntlInt(leased.Fd(), unix.F_GETLEASE, 0)
		return lease != unix.F_WRLCK
	}, 10*time.Second, time.Millisecond)

	require.ErrorIs(t, calltrace.Stop(c.call, nil), procinfo.ErrBlocked)
	require.ErrorContains(t, startDelegate(t.Context(), t).Stop(c.call, nil), procinfo.ErrBlocked.Error())
	require.NoError(t, leased.Close())
	require.Equal(t, fmt.Sprint(-1, " ", unix.EINTR), <-c.results, "result after the late attach")
}
