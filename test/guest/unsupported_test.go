package guest

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/mountpoint"
	"github.com/leasefs/leasefs/test/harness"
)

var isKernelUnsupported = flag.Bool("unsupported-kernel", false, "the test runs as root on Linux 6.1")

func TestUnsupportedKernelIsRefused(t *testing.T) {
	if !*isKernelUnsupported {
		t.Skip("-unsupported-kernel is not set")
	}
	cluster := harness.NewCluster(t)
	cluster.Run("up", "--detach", "--nodes", "1", "--replicas", "1").RequireFailure(t, "this kernel lacks MOVE_MOUNT_BENEATH")
	mounts, err := mountpoint.ListUnder(cluster.Directory)
	require.NoError(t, err)
	require.Empty(t, mounts)
}
