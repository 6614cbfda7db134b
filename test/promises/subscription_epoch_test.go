package promises

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestFullEtcdAcceptsTheEndOfASubscriptionEpoch(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Store: "etcd", Env: []string{"LEASEFS_ETCD_QUOTA=1MiB"}})
	client := connectToStore(t, cluster)
	hasEpoch := func() bool {
		epoch, err := client.ReadKey(t.Context(), meta.ClassSubscriptionEpoch.Key())
		require.NoError(t, err)
		return epoch.Exists()
	}
	testfs.WriteFile(t, cluster.GetMount(0, "saved"), "content")
	var err error
	for index := 0; err == nil; index++ {
		err = os.Symlink(strings.Repeat("x", 4000), cluster.GetMount(0, fmt.Sprint(index)))
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	require.True(t, hasEpoch())
	// etcd raises its alarm after the first refusal, and accepts small puts until then.
	harness.WaitUntil(t, "an open has deleted the epoch", func() bool {
		testfs.RequireContent(t, cluster.GetMount(1, "saved"), "content")
		return !hasEpoch()
	})
}
