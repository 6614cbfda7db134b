package faults

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The broadcast of a rename arrives while the first lookup of the old name has yet to register its result, or to send it.
func TestRenameThatOvertakesALookupLeavesNoOldPath(t *testing.T) {
	for _, point := range []hook.Name{hook.AfterLookupRead, hook.BeforeLookupReply} {
		t.Run(string(point), func(t *testing.T) {
			if runInOwnProcess(t) {
				return
			}
			c := startCluster(t, clusterOptions{nodeCount: 2})
			renamer, opener := c.nodes[0], c.nodes[1]
			require.NoError(t, os.Mkdir(renamer.getPath("old"), 0o755))
			resume, err := c.setHook(opener, point, blockCaller)
			require.NoError(t, err)
			var descriptor int
			open := startCall(func() (err error) {
				descriptor, err = unix.Open(opener.getPath("old"), unix.O_PATH|unix.O_CLOEXEC, 0)
				return err
			})
			require.NotNil(t, c.waitForPause(point, waitTimeout, opener))
			rename := startCall(func() error { return unix.Rename(renamer.getPath("old"), renamer.getPath("new")) })
			rename.hasReturned(2 * time.Second)
			resume()
			require.NoError(t, rename.wait())
			if err := open.wait(); !errors.Is(err, unix.ENOENT) {
				require.NoError(t, err)
				defer unix.Close(descriptor)
				path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
				require.NoError(t, err)
				require.Equal(t, opener.getPath("new"), path)
			}
		})
	}
}

// After the lookup of its failed mkdir, the holder sends no request, does not block, and spends almost no time in user mode.
func TestRenameDoesNotWaitForABusyHolder(t *testing.T) {
	testfs.SkipWithoutPrograms(t, "perl")
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	renamer, holder := c.nodes[0], c.nodes[1]
	require.NoError(t, os.Mkdir(renamer.getPath("old"), 0o755))
	const script = `open(R, "</dev/urandom") && sysopen(D, $ARGV[0], $ARGV[1]) or die; mkdir $ARGV[0]; syswrite(STDOUT, fileno(D)); sysread(R, $b, 1 << 26) while 1`
	process := harness.StartProgram(t, nil, "perl", "-e", script, holder.getPath("old"), fmt.Sprint(unix.O_PATH))
	harness.WaitUntil(t, "the holder has opened the directory", func() bool { return process.ReadLog() != "" })
	rename := startCall(func() error { return unix.Rename(renamer.getPath("old"), renamer.getPath("new")) })
	hasReturned := rename.hasReturned(20 * time.Second)
	path, err := os.Readlink(fmt.Sprint("/proc/", process.PID, "/fd/", process.ReadLog()))
	process.Kill()
	require.NoError(t, errors.Join(err, rename.wait()))
	require.True(t, hasReturned, "the rename waits for the holder")
	require.Equal(t, holder.getPath("new"), path)
}
