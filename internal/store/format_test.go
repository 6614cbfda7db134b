package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/test/harness"
)

// The memory that a replica needs for a transaction grows with the keys that it deletes.
func TestFormatErasesALargeVolumeInPages(t *testing.T) {
	t.Parallel()
	const keyCount, maxPageLength = 10000, 2000
	endpoint, disk := startCluster(t, 1).replicas[0].clientAddress, filepath.Join(t.TempDir(), "disk")
	require.NoError(t, os.WriteFile(disk, nil, 0o600))
	require.NoError(t, os.Truncate(disk, 1<<30))
	arguments := []string{"format", "--force", "--disk", disk, "--endpoints", endpoint}
	harness.Run(t, arguments...).RequireSuccess(t)
	client, prefix := newStockClient(t, nil, endpoint), kv.GetVolumePrefix("")+"filler"
	var puts []clientv3.Op
	for index := range keyCount {
		puts = append(puts, clientv3.OpPut(fmt.Sprint(prefix, index), ""))
	}
	written, err := client.Txn(t.Context()).Then(puts...).Commit()
	require.NoError(t, err)

	harness.Run(t, arguments...).RequireSuccess(t)
	remaining, err := client.Get(t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(t, err)
	require.Zero(t, remaining.Count)
	deletionsByRevision, responses := map[int64]int{}, client.Watch(t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithRev(written.Header.Revision+1))
	for deletedCount := 0; deletedCount < keyCount; {
		response := <-responses
		require.NotEmpty(t, response.Events, response.Err())
		for _, event := range response.Events {
			deletedCount++
			deletionsByRevision[event.Kv.ModRevision]++
			require.LessOrEqual(t, deletionsByRevision[event.Kv.ModRevision], maxPageLength)
		}
	}
}
