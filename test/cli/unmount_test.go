package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// startMappedWriter returns a shell that has become a program with stores to a mapping of "file" on mount, whose descriptor it has
// closed. The program runs the Perl code of each later Execute, and has the mapping at $address.
func startMappedWriter(t *testing.T, mount string) *testfs.Interpreter {
	testfs.SkipWithoutPrograms(t, "perl")
	testfs.RunScript(t, mount, "truncate -s 1M file")
	writer := testfs.StartShell(t, mount+"/file")
	script := storeToMappingScript + ` $| = 1; while (<STDIN>) { s/^echo // ? print : eval }`
	require.Empty(t, writer.Execute(`exec perl -e '`+script+`' "$1"`))
	return writer
}

func TestForcedUnmountMarksFileWithDirtyPages(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	for name, flags := range map[string]int{"busy": unix.MNT_FORCE, "detached": unix.MNT_FORCE | unix.MNT_DETACH} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
			node := startMount(t, cluster, mount)
			writer := startMappedWriter(t, mount)
			node.Pause() // The node gets no evidence of the mapping from the writer's process or the mount table.
			if err := unix.Unmount(mount, flags); flags&unix.MNT_DETACH == 0 {
				require.ErrorIs(t, err, unix.EBUSY)
			}
			writer.Kill()
			node.Resume()
			node.WaitForExit()
			require.Contains(t, cluster.Run("lost-writes").RequireSuccess(t), `"/file"`)
			require.ErrorIs(t, os.Rename(cluster.GetMount(0, "file"), cluster.GetMount(0, "final")), unix.EIO)
			require.Regexp(t, `(?ms)^leasefs: .*were not published`, node.ReadLog())
		})
	}
}

// unmountBeforeRelease has the kernel queue the RELEASE of a synced mapping for a paused node, and unmounts before it resumes.
func unmountBeforeRelease(t *testing.T, cluster *harness.Cluster, mount string, node *harness.Process) (isMarked bool) {
	writer := startMappedWriter(t, mount)
	require.Empty(t, writer.Execute(fmt.Sprintf(`syscall(%d, $address, 1 << 20, %d) == 0 or print $!`, unix.SYS_MSYNC, unix.MS_SYNC)))
	node.Pause()
	require.Empty(t, writer.Execute(fmt.Sprintf(`syscall(%d, $address, 1 << 20) == 0 or print $!`, unix.SYS_MUNMAP)))
	require.NoError(t, unix.Unmount(mount, 0))
	node.Resume()
	node.WaitForExit()
	return strings.Contains(cluster.Run("lost-writes").RequireSuccess(t), `"/file"`)
}

func TestUnmountBeforeQueuedReleaseMarksNoFile(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	node := startMount(t, cluster, mount)
	require.False(t, unmountBeforeRelease(t, cluster, mount, node), "the file is marked")
	requireCleanExit(t, node)
}

// The node cannot clone an unbindable mount, just as an unprivileged node cannot clone any.
func TestUnmountOfUnclonableMountMarksNoFile(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	node := startMount(t, cluster, mount)
	require.NoError(t, unix.Mount("", mount, "", unix.MS_UNBINDABLE, ""))
	var violation error
	if unmountBeforeRelease(t, cluster, mount, node) {
		violation = errors.New("a file that was synced and unmapped before the unmount is marked")
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}

func TestCleanStopMarksNoFileWithDirtyPages(t *testing.T) {
	t.Parallel()
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	node := startMount(t, cluster, mount)
	startMappedWriter(t, mount)
	node.Terminate()
	requireCleanExit(t, node)
	require.NoError(t, os.Rename(cluster.GetMount(0, "file"), cluster.GetMount(0, "final")), "the file is marked")
	require.NotContains(t, readFile(t, cluster.GetMount(0, "final")), strings.Repeat("\x00", 4096))
}
