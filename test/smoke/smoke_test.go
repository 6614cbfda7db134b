// Package smoke holds the only test that starts a cluster under "go test -short".
package smoke

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestFilePublishedOnOneMountIsReadOnAnother(t *testing.T) {
	harness.RunInShortMode(t)
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, DiskSize: 256 * testfs.MiB})
	for version, size := range []int{3*testfs.MiB + 1, 5, 100 * testfs.KiB} {
		expected := testfs.GenerateBytes(version, size)
		require.NoError(t, os.WriteFile(cluster.GetMount(version%2, "partial"), expected, 0o644))
		require.NoError(t, os.Rename(cluster.GetMount(version%2, "partial"), cluster.GetMount(version%2, "result")))
		content, err := os.ReadFile(cluster.GetMount(1-version%2, "result"))
		require.NoError(t, err)
		require.Equal(t, expected, content)
	}
	cluster.Fsck(testfs.ChecksumFlag)
}
