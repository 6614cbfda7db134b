package guest

import (
	"flag"
	"os"
	"strconv"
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
	for userID, missingFeature := range map[int]string{0: "MOVE_MOUNT_BENEATH", 65534: "FUSE_DIRECT_IO_ALLOW_MMAP"} {
		t.Run(missingFeature, func(t *testing.T) {
			t.Parallel()
			cluster := harness.NewCluster(t)
			require.NoError(t, os.Chown(cluster.Directory, userID, userID))
			id := strconv.Itoa(userID)
			harness.RunProgram(t, nil, "setpriv", "--reuid", id, "--regid", id, "--clear-groups", harness.GetBinary(t),
				"up", "--detach", "--dir", cluster.Directory, "--nodes", "1", "--replicas", "1",
			).RequireFailure(t, "this kernel lacks "+missingFeature)
			mounts, err := mountpoint.ListUnder(cluster.Directory)
			require.NoError(t, err)
			require.Empty(t, mounts)
		})
	}
}
