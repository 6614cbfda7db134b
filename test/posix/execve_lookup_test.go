package posix

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel looks an interpreter up under the mutex that PTRACE_SEIZE needs. The broadcast is blocked, so that lookup finds a stale dentry.
func TestScriptStartsDuringTheRenameOfItsInterpretersDirectory(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster, resume := delayBroadcasts(t)
	a, b, scriptDirectory := cluster.GetMount(0), cluster.GetMount(1), t.TempDir()
	testfs.RunScript(t, a, `mkdir old; cp /bin/sh old/sh; printf '#!%s/new/sh\necho started\n' "$PWD" >"$1/script"; chmod +x "$1/script"`, scriptDirectory)
	readPath, readRenamerPath, renamed := openDentry(t, a+"/old"), openDentry(t, b+"/old"), make(chan error, 1)
	go func() { renamed <- unix.Rename(b+"/old", b+"/new") }()
	require.Eventually(t, func() bool { return readRenamerPath() == b+"/new" }, 20*time.Second, time.Millisecond)
	require.Equal(t, a+"/old", readPath(), "path before the execve")
	require.Equal(t, "started", testfs.StartShell(t, scriptDirectory).Execute(`"$1/script"`))
	require.Equal(t, a+"/new", readPath(), "path after the execve")
	resume()
	require.NoError(t, <-renamed)
}
