package admin

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestSnapshotOfABusyVolumeCompletesOverASlowLink(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	writeFile(t, cluster.GetMount(0, "held"), heldContent)
	cluster.Run("snapshot", "create", "earlier").RequireSuccess(t)
	storeProxy, flags := startProxy(t, cluster)
	storeProxy.Intercept(func(ctx context.Context, _ *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if err := wait.Sleep(ctx, alloc.MergeInterval*3/5); err != nil {
			return nil, err
		}
		return send(ctx)
	})
	creator := harness.StartProcess(t, nil, append([]string{"snapshot", "create", "saved"}, flags...)...)
	path, content := cluster.GetMount(0, "temporary"), testfs.GenerateBytes(2, 1100<<10)
	for deadline := time.Now().Add(90 * time.Second); creator.IsAlive() && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		writeFile(t, path, content)
		require.NoError(t, os.Remove(path))
	}
	require.False(t, creator.IsAlive(), "the creation starves")
	requireContent(t, mountSnapshot(t, "saved", "--dir", cluster.Directory)+"/held", heldContent)
	cluster.Fsck("--checksums")
}
