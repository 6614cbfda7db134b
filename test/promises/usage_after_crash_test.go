package promises

import (
	"testing"
	"time"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestFreeSpaceFollowsNewFilesAfterAKillOfEverything(t *testing.T) {
	t.Parallel()
	const size = 8 * testfs.MiB
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	freeBytes := testfs.GetFreeBytes(t, cluster.GetMount(0))
	testfs.WriteFile(t, cluster.GetMount(0, "before"), make([]byte, size))
	for index := range 3 {
		cluster.GetNode(index).Kill()
	}
	cluster.GetReplica(0).Kill()
	cluster.Up()
	testfs.WriteFile(t, cluster.GetMount(2, "after"), make([]byte, size))
	start := time.Now()
	testfs.WaitForFreeBytes(t, cluster.GetMount(2), freeBytes-2*size)
	t.Logf("statfs lagged by %v", time.Since(start))
}
