package cli

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/mountpoint"
	"github.com/leasefs/leasefs/test/harness"
)

func TestRestartNeverExposesTheUnderlyingDirectory(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("fusermount3 cannot replace a mount atomically")
	}
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	path := cluster.GetMount(0, "file")
	writeFile(t, path, "content")
	var isStopping atomic.Bool
	var prober errgroup.Group
	defer isStopping.Store(true)
	prober.Go(func() error {
		for !isStopping.Load() {
			if err := unix.Stat(path, new(unix.Stat_t)); errors.Is(err, unix.ENOENT) {
				return fmt.Errorf("stat %q: %w", path, err)
			}
		}
		return nil
	})
	for range 3 {
		cluster.GetNode(0).Kill()
		cluster.Up()
		require.Equal(t, "content", readFile(t, path))
	}
	isStopping.Store(true)
	require.NoError(t, prober.Wait())
	mounts, err := mountpoint.ListUnder(cluster.Directory)
	require.NoError(t, err)
	require.Equal(t, cluster.ListMounts(), mounts, "the dead mounts must be gone")
}
