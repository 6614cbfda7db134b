package fencing

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestRecoveryStampsTheDiskThroughAnExportThatIsOff(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 2)
	volume.startNode("a").Terminate()
	require.Zero(t, volume.runAgent("off", "a"))
	arguments := append([]string{"recover"}, volume.listNodeFlags("a")...)
	harness.Run(t, append(arguments, "--node-name", "b")...).RequireFailure(t, "write generation", `export of node "a"`)
	harness.Run(t, arguments...).RequireSuccess(t)
	volume.startNode("b")
}

// copyVolumeKeys copies the keys of v to the volume targetName, as a restore would: without leases.
func copyVolumeKeys(t *testing.T, v *nbdVolume, targetName string) {
	connectToVolume := func(name string) *kv.Client {
		client, err := kv.Connect(t.Context(), kv.Config{Endpoints: strings.Split(v.endpoints, ","), Volume: name})
		require.NoError(t, err)
		t.Cleanup(client.Close)
		return client
	}
	snapshot, err := connectToVolume(v.name).ReadAlone(t.Context(), kv.Query{Span: kv.Span{Start: "\x00", End: "\xff"}})
	require.NoError(t, err)
	var operation kv.Operation
	for _, pair := range snapshot.Results[0].Pairs {
		if meta.Class(pair.Key[:1]) != meta.ClassAlive {
			operation.Put(pair.Key, pair.Value)
		}
	}
	_, err = connectToVolume(targetName).Apply(t.Context(), &operation)
	require.NoError(t, err)
}

// A node under an agent notices its fence within a second, and switches itself on again while the recovery still runs.
func TestRecoveryStopsNodesThatRejoinTheOriginalStore(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	nodes := []mountedNode{volume.startNode("a"), volume.startNode("b")}
	copyVolumeKeys(t, volume, "restored")
	harness.Run(t, append(append([]string{"recover"}, volume.listNodeFlags("admin")...), "--volume", "restored")...).RequireSuccess(t)
	for _, node := range nodes {
		harness.WaitUntil(t, "the node refuses the original store", func() bool { return strings.Contains(node.ReadLog(), "but the disk has") })
		require.Error(t, os.WriteFile(node.mount+"/file", testfs.GenerateBytes(1, 1<<20), 0o600))
	}
}
