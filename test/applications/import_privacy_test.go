package applications

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestImportScriptKeepsUsersOutUntilDirectoriesHaveTheirModes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	modes := testfs.RunScript(t, t.TempDir(), `
		umask 022
		mkdir -p source/private && echo secret > source/private/file && chmod 750 source/private
		"$1" list source "$2/lists"
		"$1" copy source "$2/lists" "$2/data"
		stat --format %a "$2/lists" "$2/data"
		"$1" finish source "$2/lists" "$2/data"
		stat --format %a "$2/lists" "$2/data" "$2/data/private"`,
		harness.GetModuleRoot(t)+"/packaging/examples/import-tree", cluster.GetMount(0))
	require.Equal(t, "700\n700\n700\n755\n750\n", modes)
}
