package promises

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The main job on a real tree: copy it on one mount and compare it on another.
func TestCopyGoSourceTree(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2})
	source := strings.TrimSpace(testfs.RunScript(t, ".", "go env GOROOT")) + "/src"
	// Several processes share the top-level entries, because each cp waits for one commit at a time.
	testfs.RunScript(t, source, `ls -A | xargs -P 8 -I {} cp -r --no-preserve=mode {} "$1"`, cluster.GetMount(0))
	require.Equal(t, testfs.ListNames(t, source), testfs.ListNames(t, cluster.GetMount(1)))
	testfs.RunScript(t, cluster.GetMount(1), `ls -A | xargs -P 8 -I {} diff -r "$1/{}" {}`, source)
	cluster.Fsck(testfs.ChecksumFlag)
}
