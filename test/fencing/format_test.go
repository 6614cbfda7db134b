package fencing

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// mountBesideAnotherStore starts a node. runFormat runs format --force on its disk through a second store.
func mountBesideAnotherStore(t *testing.T) (node *harness.Process, mount, diskPath string, runFormat func(flags ...string) harness.Result) {
	server := startNBDServer(t)
	startStore := func() string {
		return "--endpoints=" + harness.StartCluster(t, harness.Options{Replicas: 1, StoreOnly: true}).GetState().Endpoints[0]
	}
	endpoints, otherEndpoints, mount := startStore(), startStore(), harness.CreateDirectory(t)
	harness.Run(t, "format", endpoints, "--disk", server.diskPath).RequireSuccess(t)
	node = harness.StartProcess(t, nil, append([]string{"mount", mount, endpoints}, server.getFlags("a", server.getDiskURL("a"))...)...)
	harness.WaitUntil(t, "the mount serves", func() bool { return strings.Contains(node.ReadLog(), "serving") })
	return node, mount, server.diskPath, func(flags ...string) harness.Result {
		return harness.Run(t, append([]string{"format", "--force", otherEndpoints, "--disk", server.diskPath}, flags...)...)
	}
}

func TestFormatThroughAnotherStoreDoesNotShareTheDisk(t *testing.T) {
	node, mount, _, runFormat := mountBesideAnotherStore(t)
	runFormat().RequireFailure(t, "mounted through another key store")
	require.NoError(t, os.WriteFile(mount+"/file", []byte("data"), 0o600))

	// A paused node writes no stamps, so only its slot shows it. After a wrong --assume-fenced it must notice the format itself.
	node.Pause()
	runFormat().RequireFailure(t, `records nodes ["a"]`)
	runFormat("--assume-fenced").RequireSuccess(t)
	node.Resume()
	harness.WaitUntil(t, "the node notices the format", func() bool { return strings.Contains(node.ReadLog(), "the disk was formatted again") })
	require.Error(t, os.WriteFile(mount+"/file", []byte("data"), 0o600))
}

func TestFormatThroughAnotherStoreSucceedsAfterAnUnmount(t *testing.T) {
	node, _, _, runFormat := mountBesideAnotherStore(t)
	node.Terminate()
	runFormat().RequireSuccess(t)
}

func TestFormatThatTheDiskRejectsKeepsTheVolume(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 2)
	node := volume.startNode("a")
	testfs.WriteFile(t, node.mount+"/file", "saved")
	node.Terminate()

	volume.fencedServers = volume.servers[1:]
	require.Zero(t, volume.runAgent("off", "admin"))
	volume.run("format", "--force").RequireFailure(t, "rejects this node's writes")
	volume.fencedServers = volume.servers
	testfs.RequireContent(t, volume.startNode("a").mount+"/file", "saved")
}

// Nodes of 0.4 and earlier write no member slot, and their volumes have an older superblock.
func TestFormatRefusesAPausedNodeWithoutASlot(t *testing.T) {
	node, _, diskPath, runFormat := mountBesideAnotherStore(t)
	node.Pause()
	defer node.Resume()
	device := openDisk(t, diskPath)
	superblock, err := device.ReadSuperblock()
	require.NoError(t, err)
	superblock.FormatVersion = 2
	require.NoError(t, device.WriteSuperblock(superblock))
	runFormat().RequireFailure(t, `records nodes ["a"]`) // The slot shows the conversion.
	require.NoError(t, device.WriteAt(disk.AllocateAligned(meta.BaseSlotCount*disk.BlockSize), meta.MemberSlotsOffset))
	runFormat().RequireFailure(t, "nodes of 0.4 or earlier may still use the disk")
	runFormat("--assume-fenced").RequireSuccess(t)
}
