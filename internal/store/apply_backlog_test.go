package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/hook"
)

func TestFollowerThatDoesNotApplyStopsAppending(t *testing.T) {
	t.Parallel()
	const putCount = 64
	cluster, hookDirectory := startCluster(t, 3, "LEASEFS_RETAINED_LOG=1MiB"), t.TempDir()
	_, followers := cluster.findRoles()
	slow := followers[0]
	slow.process.Kill()
	cluster.environment = append(cluster.environment, "LEASEFS_HOOK_DIR="+hookDirectory)
	cluster.startReplica(slow)
	cluster.waitUntilHealthy()
	hookPath := filepath.Join(hookDirectory, "all", string(hook.BeforeStoreApply))
	require.NoError(t, os.Mkdir(filepath.Dir(hookPath), 0o755))
	require.NoError(t, os.WriteFile(hookPath, nil, 0o644))

	var value string
	for index := range putCount {
		value = fmt.Sprint(index, strings.Repeat("x", 512<<10))
		followers[1].putKey(t, "key", value)
	}
	slow.process.Kill()
	require.NoError(t, os.Remove(hookPath))
	cluster.startReplica(slow)
	cluster.waitUntilHealthy()
	log := slow.process.ReadLog()
	var lastIndex int
	_, err := fmt.Sscanf(log[strings.LastIndex(log, "last_index="):], "last_index=%d", &lastIndex)
	require.NoError(t, err)
	require.Less(t, lastIndex, putCount*3/4)

	followers[1].process.Kill()
	slow.putKey(t, "other", "")
	slow.requireValue(t, "key", value)
}
