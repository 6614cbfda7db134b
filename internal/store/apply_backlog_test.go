package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
)

func TestFollowerThatDoesNotApplyStopsAppending(t *testing.T) {
	t.Parallel()
	const putCount = 64
	cluster, hookDirectory := startCluster(t, 3, "LEASEFS_RETAINED_LOG=1MiB"), t.TempDir()
	leader, followers := cluster.findRoles()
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
		harness.WaitUntil(t, "a put succeeds", func() bool {
			_, err := pb.NewKVClient(followers[1].connection).Put(t.Context(), &pb.PutRequest{Key: []byte("key"), Value: []byte(value)})
			if status, _ := slow.getStatus(); err != nil && status != nil && status.Leader == status.Header.MemberId {
				slow.process.Pause() // It has won an election that a stall caused, and the hook keeps it from serving.
				cluster.selectReplicas(leader, followers[1]).findRoles()
				slow.process.Resume()
			}
			return err == nil
		})
	}
	slow.process.Kill()
	require.NoError(t, os.Remove(hookPath))
	cluster.startReplica(slow)
	cluster.waitUntilHealthy()
	log := slow.process.ReadLog()
	var appliedIndex, lastIndex int // A snapshot from a new leader can have raised appliedIndex.
	_, err := fmt.Sscanf(log[strings.LastIndex(log, "applied_index="):], "applied_index=%d last_index=%d", &appliedIndex, &lastIndex)
	require.NoError(t, err)
	require.Less(t, lastIndex-appliedIndex, putCount*2/3)

	followers[1].process.Kill()
	slow.putKey(t, "other", "")
	slow.requireValue(t, "key", value)
}
