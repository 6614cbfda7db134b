package testfs

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/leasefs/leasefs/test/harness"
)

// CompactStore discards the history of an etcd store, so that no disconnected watch can resume.
func CompactStore(t testing.TB, cluster *harness.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	client, err := clientv3.New(clientv3.Config{Endpoints: cluster.GetState().Endpoints})
	require.NoError(t, err)
	defer client.Close()
	// Compaction keeps the events of the given revision, so a key outside the volume provides a new one.
	response, err := client.Put(ctx, "test-compaction", "")
	require.NoError(t, err)
	_, err = client.Compact(ctx, response.Header.Revision, clientv3.WithCompactPhysical())
	require.NoError(t, err)
}
