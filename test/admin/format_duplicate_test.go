package admin

import (
	"context"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/harness"
)

// The command gets the reply to a retry of each write, and a third copy of each arrives after the volume was used.
func TestDelayedWritesOfAFormatHaveNoEffect(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, localcluster.StoreBuiltin)
	cluster.GetNode(0).Terminate()
	storeProxy, flags := startProxy(t, cluster)
	connection, err := proxy.DialStore(cluster.GetState().Endpoints[0])
	require.NoError(t, err)
	defer connection.Close()
	store := pb.NewKVClient(connection)
	var requests sync.Map
	storeProxy.InterceptCommits(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		requests.Store(request, true)
		if _, err := store.Txn(ctx, request); err != nil {
			return nil, err
		}
		return send(ctx)
	})
	harness.Run(t, append([]string{"format", "--force"}, flags...)...).RequireSuccess(t)
	cluster.Up()
	require.NoError(t, os.WriteFile(cluster.GetMount(0, "saved"), []byte("data"), 0o600))
	cluster.GetNode(0).Terminate()

	for request := range requests.Range {
		_, err := store.Txn(t.Context(), request.(*pb.TxnRequest))
		require.NoError(t, err)
	}
	cluster.Up()
	requireContent(t, cluster.GetMount(0, "saved"), []byte("data"))
}
