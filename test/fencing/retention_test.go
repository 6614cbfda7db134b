package fencing

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func decodeVolumeStatus(t *testing.T, result harness.Result) admin.VolumeStatus {
	var status admin.Status
	require.NoError(t, json.Unmarshal([]byte(result.RequireSuccess(t)), &status))
	return *status.Volume
}

func (v *nbdVolume) readStatus() admin.VolumeStatus {
	return decodeVolumeStatus(v.t, v.run("status", "--json"))
}

// crashWhileWriting returns once the fence of node is recorded and its retained space is counted.
func (v *nbdVolume) crashWhileWriting(node mountedNode, name string) admin.Retainer {
	testfs.WriteFile(v.t, node.mount+"/"+name, name)
	node.Kill()
	v.run(append([]string{"fence", "a"}, v.listFenceFlags()...)...).RequireSuccess(v.t)
	harness.WaitUntil(v.t, "the retained space is counted", func() bool { return v.readStatus().RetainedBytes > 0 })
	retainers := v.readStatus().Retainers
	require.Len(v.t, retainers, 1)
	return retainers[0]
}

func TestRestartOrOperatorReleasesTheSpaceOfACrashedNode(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	survivor := volume.startNode("b")
	isReleased := func() bool {
		status := volume.readStatus()
		return len(status.Retainers) == 0 && status.RetainedBytes == 0
	}
	retainer := volume.crashWhileWriting(volume.startNode("a"), "first")
	require.Equal(t, "a", retainer.NodeName)
	require.NotZero(t, retainer.AreaBytes)
	require.Contains(t, volume.run("status").RequireSuccess(t), "leasefs fence release NODE")
	volume.run("fsck", "--checksums").RequireSuccess(t)

	restarted := volume.startNode("a")
	harness.WaitUntil(t, "the restart has released the space", isReleased)

	// This restart does not wait for a fence by another node.
	testfs.WriteFile(t, restarted.mount+"/unfenced", "unfenced")
	restarted.Kill()
	restarted = volume.startNode("a")
	require.Empty(t, volume.readStatus().Retainers)

	volume.crashWhileWriting(restarted, "second")
	volume.run("fence", "release", "b").RequireFailure(t, `no fenced node named "b"`)
	volume.run("fence", "release", "a").RequireSuccess(t)
	harness.WaitUntil(t, "the command has released the space", isReleased)

	volume.crashWhileWriting(volume.startNode("a"), "third")
	volume.run("fence", "a", "--force").RequireSuccess(t)
	harness.WaitUntil(t, "the forced fence has released the space", isReleased)
	for _, name := range []string{"first", "unfenced", "second", "third"} {
		requireContent(t, survivor.mount+"/"+name, name)
	}
}

func TestSnapshotRestoreKeepsTheAreasOfAFencedNode(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	survivor := volume.startNode("b")
	testfs.WriteFile(t, survivor.mount+"/kept", "kept")
	volume.run("snapshot", "create", "before").RequireSuccess(t)
	before := volume.crashWhileWriting(volume.startNode("a"), "discarded")
	survivor.Terminate()
	volume.run(append([]string{"snapshot", "restore", "before", "--checksums", "--node-name", "admin"}, volume.listFenceFlags()...)...).RequireSuccess(t)

	survivor = volume.startNode("b")
	requireContent(t, survivor.mount+"/kept", "kept")
	require.NoFileExists(t, survivor.mount+"/discarded")
	harness.WaitUntil(t, "the retained space is counted again", func() bool { return volume.readStatus().RetainedBytes > 0 })
	// The area has gained the block of the discarded file. The restore has ended the pins and the horizon.
	require.Equal(t, []admin.Retainer{{NodeName: "a", Incarnation: before.Incarnation, AreaBytes: before.AreaBytes + disk.BlockSize}}, volume.readStatus().Retainers)
}

func TestOpenFilesWithoutANameSurviveAPauseButNotACrash(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	victim := cluster.GetNode(0)
	readStatus := func() admin.VolumeStatus { return decodeVolumeStatus(t, cluster.Run("status", "--json")) }
	content := strings.Repeat("saved", 100)
	var readers []*testfs.Process
	for index := range 2 {
		testfs.WriteFile(t, cluster.GetMount(1, fmt.Sprint(index)), content)
		readers = append(readers, testfs.OpenInProcess(t, cluster.GetMount(0, fmt.Sprint(index)), os.O_RDONLY))
	}
	require.NoError(t, os.Remove(cluster.GetMount(0, "0")))
	victim.Pause()
	cluster.Run("fence", victim.Name).RequireSuccess(t)
	require.NoError(t, os.Remove(cluster.GetMount(1, "1")))
	testfs.WriteFile(t, cluster.GetMount(1, "overwritten"), content)
	testfs.WriteFile(t, cluster.GetMount(1, "overwritten"), "")
	harness.WaitUntil(t, "later frees are merged", func() bool { return readStatus().UnmergedFrees == 0 })
	require.Len(t, readStatus().Retainers, 1)

	victim.Resume()
	harness.WaitUntil(t, "the victim has pinned its files again", func() bool { return len(readStatus().Retainers) == 0 })
	for _, reader := range readers {
		require.Equal(t, content, string(reader.Require(testfs.Call{Operation: testfs.Read}).Data))
	}
	victim.Kill()
	harness.WaitUntil(t, "the volume is empty", func() bool { return readStatus().UsedBytes == 0 })
	require.Empty(t, readStatus().Retainers)
}
