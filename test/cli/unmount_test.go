package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/mountpoint"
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

// startUnmount returns once mount has left the mount table. The unmount of a fuseblk mount then still waits for its node.
func startUnmount(t *testing.T, mount string, flags int) (result <-chan error) {
	done := make(chan error, 1)
	go func() { done <- unix.Unmount(mount, flags) }()
	harness.WaitUntil(t, "the mount is detached", func() bool {
		mounts, err := mountpoint.ListUnder(mount)
		return (err == nil && len(mounts) == 0) || len(done) > 0
	})
	return done
}

// unmountBeforeRelease has the kernel queue the RELEASE of a synced mapping for a paused node, and unmounts before it resumes.
func unmountBeforeRelease(t *testing.T, cluster *harness.Cluster, mount string, node *harness.Process) (isMarked bool) {
	writer := startMappedWriter(t, mount)
	require.Empty(t, writer.Execute(fmt.Sprintf(`syscall(%d, $address, 1 << 20, %d) == 0 or print $!`, unix.SYS_MSYNC, unix.MS_SYNC)))
	node.Pause()
	require.Empty(t, writer.Execute(fmt.Sprintf(`syscall(%d, $address, 1 << 20) == 0 or print $!`, unix.SYS_MUNMAP)))
	unmounted := startUnmount(t, mount, 0)
	node.Resume()
	require.NoError(t, <-unmounted)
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

// The job's munmap drops the last user's reference to the superblock, while the RELEASE is in the paused node's queue.
func TestUnmountBeforeFirstStoreMarksNoFile(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "perl", "unshare")
	for name, test := range map[string]struct {
		launcher, beforeStore string
		unmountFlags          int
	}{
		"lazy":                    {unmountFlags: unix.MNT_DETACH},
		"lazy without descriptor": {unmountFlags: unix.MNT_DETACH, beforeStore: "close(F);"},
		"mount namespace":         {launcher: "unshare -m"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
			node := startMount(t, cluster, mount)
			testfs.RunScript(t, mount, "truncate -s 1M file")
			writer := testfs.StartShell(t, mount)
			require.Empty(t, writer.Execute(`exec `+test.launcher+` perl -e '$| = 1; while (<STDIN>) { s/^echo // ? print : eval; print $@ }' "$1"`))
			if test.launcher != "" { // The copies of other tests' mounts would keep their nodes running.
				require.Empty(t, writer.Execute(fmt.Sprintf(`open(M, "</proc/self/mounts") or die; for (<M>) { @fields = split; `+
					`syscall(%d, $fields[1], %d) if $fields[2] =~ /^fuse/ && $fields[1] ne $ARGV[0] }`, unix.SYS_UMOUNT2, unix.MNT_DETACH)))
			}
			require.Empty(t, writer.Execute(fmt.Sprintf(`open(F, "+<", "$ARGV[0]/file") or die; $address = syscall(%d, 0, 1 << 20, 3, 1, fileno(F), 0); %s`,
				unix.SYS_MMAP, test.beforeStore)))
			require.NoError(t, unix.Unmount(mount, test.unmountFlags))
			require.Empty(t, writer.Execute(fmt.Sprintf(`open(R, "</dev/urandom"); syscall(%d, fileno(R), $address, 1 << 20) == 1 << 20 or die; `+
				`syscall(%d, $address, 1 << 20, %d) == 0 or die; close(F)`, unix.SYS_READ, unix.SYS_MSYNC, unix.MS_SYNC)))
			node.Pause()
			require.Empty(t, writer.Execute(fmt.Sprintf(`syscall(%d, $address, 1 << 20) == 0 or die $!`, unix.SYS_MUNMAP)))
			if test.launcher != "" {
				require.Empty(t, writer.Execute(fmt.Sprintf(`syscall(%d, $ARGV[0], 0) == 0 or die $!`, unix.SYS_UMOUNT2)))
			}
			node.Resume()
			requireCleanExit(t, node)
			require.NoError(t, os.Rename(cluster.GetMount(0, "file"), cluster.GetMount(0, "final")), "the file is marked")
		})
	}
}

func TestMountWaitsForMetricsAddressOfUnmountedNode(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	addressFlag := "--metrics-listen=" + harness.AllocateAddress(t)
	previous := startMount(t, cluster, mount, addressFlag)
	previous.Pause()
	unmounted := startUnmount(t, mount, unix.MNT_DETACH)
	next := harness.StartProcess(t, nil, "mount", mount, "--dir", cluster.Directory, addressFlag)
	waitForLogText(t, next, "in use")
	previous.Resume()
	require.NoError(t, <-unmounted)
	require.NotContains(t, next.ReadLog(), "address already in use")
	waitForLogText(t, next, "msg=serving")
}

// The node cannot clone an unbindable mount, just as an unprivileged node cannot clone any.
func TestUnmountOfUnclonableMountMarksNoFile(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	attempt := func(t *testing.T) error {
		cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
		node := startMount(t, cluster, mount)
		require.NoError(t, unix.Mount("", mount, "", unix.MS_UNBINDABLE, ""))
		var violation error
		if unmountBeforeRelease(t, cluster, mount, node) {
			violation = errors.New("a file that was synced and unmapped before the unmount is marked")
		}
		return violation
	}
	if transport.CheckSyncSupport() != nil {
		knownbug.ExpectViolationInAttempts(t, "E41", "is marked", 5, attempt)
		return
	}
	for range 5 { // The unmount of a fuseblk mount queues a DESTROY behind the RELEASE.
		require.NoError(t, attempt(t))
	}
}

// Nothing shows that the program has made its last store.
func TestCleanStopPublishesAndMarksAFileWithDirtyPages(t *testing.T) {
	t.Parallel()
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	node := startMount(t, cluster, mount)
	startMappedWriter(t, mount)
	node.Terminate()
	requireCleanExit(t, node)
	require.ErrorIs(t, os.Rename(cluster.GetMount(0, "file"), cluster.GetMount(0, "final")), unix.EIO)
	require.NotContains(t, readFile(t, cluster.GetMount(0, "file")), strings.Repeat("\x00", 4096))
}

func TestCleanStopMarksNoFileWithSyncedStores(t *testing.T) {
	t.Parallel()
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	node := startMount(t, cluster, mount)
	writer := startMappedWriter(t, mount)
	require.Equal(t, "0", writer.Execute(fmt.Sprintf(`print syscall(%d, $address, 1 << 20, %d), "\n"`, unix.SYS_MSYNC, unix.MS_SYNC)))
	node.Terminate()
	requireCleanExit(t, node)
	require.NoError(t, os.Rename(cluster.GetMount(0, "file"), cluster.GetMount(0, "final")), "the file is marked")
	require.NotContains(t, readFile(t, cluster.GetMount(0, "final")), strings.Repeat("\x00", 4096))
}
