package cli

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The node resolves the new path with descriptors. One that stayed open would make an unclonable mount busy, and keep the
// connection of another alive.
func TestUnmountAfterARemoteRenameAbovePathMax(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	for name, propagation := range map[string]uintptr{"clonable": unix.MS_PRIVATE, "unclonable": unix.MS_UNBINDABLE} {
		t.Run(name, func(t *testing.T) {
			cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
			node := startMount(t, cluster, mount)
			require.NoError(t, unix.Mount("", mount, "", propagation, ""))
			directory, err := unix.Open(testfs.MakeDirectory(t, mount+"/old"), unix.O_PATH|unix.O_CLOEXEC, 0)
			require.NoError(t, err)
			testfs.RunScript(t, cluster.GetMount(0), `name=$(printf %0250d 0); for i in {1..17}; do mkdir $name; cd $name; done; mv "$0/old" .`)
			_, err = os.Readlink(fmt.Sprint("/proc/self/fd/", directory))
			require.NoError(t, errors.Join(unix.Close(directory), unix.Unmount(mount, 0)))
			requireCleanExit(t, node)
			require.ErrorIs(t, err, unix.ENAMETOOLONG, "the dentry has not moved")
		})
	}
}
