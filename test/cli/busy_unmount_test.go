package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// checkUnmountSucceeds returns a violation if an unmount without flags gives EBUSY, and then detaches mount.
func checkUnmountSucceeds(t *testing.T, mount string) error {
	err := unix.Unmount(mount, 0)
	if err == nil {
		return nil
	}
	require.ErrorIs(t, err, unix.EBUSY)
	require.NoError(t, unix.Unmount(mount, unix.MNT_DETACH))
	return fmt.Errorf("unmount without a user of the mount: %w", err)
}

func TestUnmountSucceedsDuringTheRingProbe(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	harness.StartProcess(t, nil, "mount", mount, "--dir", cluster.Directory)
	harness.WaitUntil(t, "the mount answers statfs", func() bool {
		var status unix.Statfs_t
		return unix.Statfs(mount, &status) == nil && status.Type == unix.FUSE_SUPER_MAGIC
	})
	require.NoError(t, checkUnmountSucceeds(t, mount))
}

// The node is paused so that it cannot read the RELEASE, after which it closes its descriptor of the mount.
func TestUnmountSucceedsAfterAMappedJobInAChroot(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "perl")
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	node := startMount(t, cluster, mount)
	require.NoError(t, unix.Mount("", mount, "", unix.MS_UNBINDABLE, ""))
	testfs.RunScript(t, mount, "truncate -s 4096 file")
	job := testfs.StartShell(t, mount+"/file", t.TempDir())
	require.Empty(t, job.Execute(`exec perl -e '$| = 1; while (<STDIN>) { s/^echo // ? print : eval; print $@ }' "$@"`))
	require.Empty(t, job.Execute(fmt.Sprintf(`open(F, "+<", $ARGV[0]) && open(R, "</dev/urandom") && chroot($ARGV[1]) or die $!; `+
		`$address = syscall(%d, 0, 4096, 3, 1, fileno(F), 0); syscall(%d, fileno(R), $address, 4096) == 4096 or die $!; `+
		`syscall(%d, $address, 4096, %d) == 0 or die $!; close(F)`, unix.SYS_MMAP, unix.SYS_READ, unix.SYS_MSYNC, unix.MS_SYNC)))
	node.Pause()
	require.Empty(t, job.Execute(fmt.Sprintf(`syscall(%d, $address, 4096) == 0 or die $!`, unix.SYS_MUNMAP)))
	violation := checkUnmountSucceeds(t, mount)
	node.Resume()
	knownbug.ExpectViolation(t, "E42", "device or resource busy", violation)
}
