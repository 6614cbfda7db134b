package fencing

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// restartWithDisks restarts the servers with one of diskPaths each.
func (v *nbdVolume) restartWithDisks(diskPaths ...string) {
	v.stopServers()
	for index, path := range diskPaths {
		v.servers[index].diskPath = path
	}
	v.startServers()
}

func (v *nbdVolume) listDiskPaths() (paths []string) {
	for _, server := range v.servers {
		paths = append(paths, server.diskPath)
	}
	return paths
}

func TestWrongStripesAreRefused(t *testing.T) {
	t.Parallel()
	site := createNBDSite(t)
	volume, other := site.createVolume("volume", 3), site.createVolume("other", 3)
	other.stopServers()
	paths, content := volume.listDiskPaths(), testfs.GenerateBytes(1, 4<<20)
	node := volume.startNode("a")
	testfs.WriteFile(t, node.mount+"/file", content)
	node.Terminate()

	volume.restartWithDisks(paths[0], paths[2], paths[1])
	volume.requireRefusedMount("a", "holds stripe 2, expected stripe 1")
	volume.run("fsck").RequireFailure(t, "holds stripe 2, expected stripe 1")
	for _, wrongPath := range []string{site.createStripeFile(), other.servers[2].diskPath} {
		volume.restartWithDisks(paths[0], paths[1], wrongPath)
		volume.requireRefusedMount("a", "holds no stripe of this volume, expected stripe 2")
	}
	volume.stopServers()
	volume.servers = append(volume.servers, other.servers[0])
	volume.fencedServers = volume.servers
	volume.restartWithDisks(paths[0], paths[1], paths[2], site.createStripeFile())
	volume.requireRefusedMount("a", "the volume has 3 stripes, but the disk lists 4")

	volume.stopServers()
	volume.servers, volume.fencedServers = volume.servers[:3], volume.servers[:3]
	volume.startServers()
	testfs.RequireContent(t, volume.startNode("a").mount+"/file", content)
}

func TestUnlabeledStripesAreLabeledAndGrow(t *testing.T) {
	t.Parallel()
	t.Run("while the labeling node is mounted", func(t *testing.T) { checkLabelingAndGrow(t, true) })
	t.Run("after the labeling node has unmounted", func(t *testing.T) { checkLabelingAndGrow(t, false) })
}

func checkLabelingAndGrow(t *testing.T, isMountedDuringGrow bool) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 3)
	paths, content := volume.listDiskPaths(), testfs.GenerateBytes(2, 20<<20)
	node := volume.startNode("a")
	testfs.WriteFile(t, node.mount+"/old", content)
	node.Terminate()
	// Without the copy of a label in block 1, the stripes have the layout of 0.4.0.
	testfs.Overwrite(t, paths[0], disk.BlockSize, make([]byte, disk.BlockSize))
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, 2*stripeBytes))
	}
	volume.run("grow").RequireFailure(t, "mount it once")
	node = volume.startNode("a")
	if !isMountedDuringGrow {
		node.Terminate()
	}
	volume.run("grow").RequireSuccess(t)
	if isMountedDuringGrow {
		node.Terminate()
	}

	node = volume.startNode("a")
	// These files fill the offsets at which the labels would be.
	for index := range 3 {
		testfs.WriteFile(t, fmt.Sprint(node.mount, "/new", index), content)
	}
	node.Terminate()
	volume.restartWithDisks(paths[0], paths[2], paths[1])
	volume.requireRefusedMount("a", "holds stripe 2, expected stripe 1")
	volume.restartWithDisks(paths...)
	volume.run("fsck", "--checksums").RequireSuccess(t)
	testfs.RequireContent(t, volume.startNode("b").mount+"/old", content)
}

// After a recovery, the rows beyond the volume can hold the data of a backup in which it had grown.
func TestLabelsPreserveBlocksOfALargerBackup(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"recovered", "created in format 1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			volume := createNBDSite(t).createVolume("volume", 2)
			paths := volume.listDiskPaths()
			resizeStripes := func(size int64) {
				for _, path := range paths {
					require.NoError(t, os.Truncate(path, size))
				}
				volume.restartWithDisks(paths...)
			}
			// This size gives areas of 1 MiB, so that a label row fits into the remainder after the last area.
			const formatStripeBytes, grownStripeBytes = 1 << 30, 1<<30 + 2<<20
			resizeStripes(formatStripeBytes)
			require.Zero(t, volume.runAgent("on", "admin"))
			volume.run("format", "--force").RequireSuccess(t)
			testfs.Overwrite(t, paths[0], disk.BlockSize, make([]byte, disk.BlockSize))
			resizeStripes(grownStripeBytes)
			require.Zero(t, volume.runAgent("on", "admin"))
			content := testfs.GenerateBytes(3, 5<<20)
			contentOffset := int64(2*grownStripeBytes - len(content))
			device, err := disk.Open(volume.getDiskURL("admin"))
			require.NoError(t, err)
			require.NoError(t, device.WriteAt(content, contentOffset))
			if name != "recovered" {
				superblock, err := device.ReadSuperblock()
				require.NoError(t, err)
				superblock.FormatVersion = 1
				require.NoError(t, device.WriteSuperblock(superblock))
			}
			require.NoError(t, device.Close())
			if name == "recovered" {
				volume.run(append([]string{"recover"}, volume.listFenceFlags()...)...).RequireSuccess(t)
			}
			requireContent := func(exportName string) *disk.Device {
				reader, actual := openDisk(t, volume.getDiskURL(exportName)), disk.AllocateAligned(len(content))
				require.NoError(t, reader.ReadAt(actual, contentOffset))
				testfs.RequireBytes(t, content, actual, "the blocks beyond the recovered volume")
				return reader
			}

			node := volume.startNode("a")
			requireContent("b")
			require.Contains(t, node.ReadLog(), "labels could overwrite the data of a backup")
			volume.run("grow").RequireFailure(t, "unmount or fence all nodes")
			node.Terminate()
			volume.run("grow").RequireSuccess(t)
			resizeStripes(grownStripeBytes + nbdclient.StripeUnit)
			volume.startNode("a").Terminate()
			require.False(t, requireContent("admin").LacksStripeLabels())
		})
	}
}

// The node has found no room for another area, so it labels. After the enlargement there is room, so grow needs no labels.
func TestFencedNodeWritesNoLabelsIntoAGrownVolume(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 2)
	paths := volume.listDiskPaths()
	resizeStripes := func(size int64) {
		for _, path := range paths {
			require.NoError(t, os.Truncate(path, size))
		}
	}
	// This size gives areas of 1 MiB, so that a label row fits into the remainder after the last area.
	const formatStripeBytes, grownStripeBytes = 1<<30 + nbdclient.StripeUnit, 1<<30 + 2<<20
	resizeStripes(formatStripeBytes)
	volume.run("format", "--force").RequireSuccess(t)
	testfs.Overwrite(t, paths[0], disk.BlockSize, make([]byte, disk.BlockSize))
	volume.run(append([]string{"recover"}, volume.listFenceFlags()...)...).RequireSuccess(t)

	hookDirectory := t.TempDir()
	hookPath := hookDirectory + "/all/" + string(hook.BeforeStripeLabels)
	require.NoError(t, os.Mkdir(hookDirectory+"/all", 0o700))
	testfs.WriteFile(t, hookPath, "block")
	node := harness.StartProcess(t, []string{"LEASEFS_HOOK_DIR=" + hookDirectory},
		slices.Concat([]string{"mount", harness.CreateDirectory(t)}, volume.listNodeFlags("a"))...)
	waitForFile(t, fmt.Sprintf("%s/%d.%s.reached", hookDirectory, node.PID, hook.BeforeStripeLabels))
	node.Pause()
	volume.run(append([]string{"fence", "a"}, volume.listFenceFlags()...)...).RequireSuccess(t)
	resizeStripes(grownStripeBytes)
	volume.run("grow").RequireSuccess(t)
	require.Zero(t, volume.runAgent("on", "admin"))
	content := testfs.GenerateBytes(4, 5<<20)
	contentOffset := int64(2*grownStripeBytes - len(content))
	device := openDisk(t, volume.getDiskURL("admin"))
	require.NoError(t, device.WriteAt(content, contentOffset))

	node.Resume()
	waitForLogText(t, node, "failing pending calls", 1)
	// An attempt to join again switches the node on. None can start before the first join has returned.
	if strings.Contains(node.ReadLog(), "joined the volume") {
		waitForLogText(t, node, "cannot join the volume again", 1)
	}
	require.NoError(t, os.Remove(hookPath))
	harness.WaitUntil(t, "the node serves or has exited", func() bool { return !node.IsAlive() || strings.Contains(node.ReadLog(), "msg=serving") })
	actual := disk.AllocateAligned(len(content))
	require.NoError(t, device.ReadAt(actual, contentOffset))
	testfs.RequireBytes(t, content, actual, "the blocks that grow has added")
	require.True(t, openDisk(t, volume.getDiskURL("b")).LacksStripeLabels())
	require.Contains(t, node.ReadLog(), "disk access is fenced")
}

// It is not parallel, because a child that another test forks keeps the claim on the export until its execve.
func TestReconnectDoesNotReachAFutureLabelRow(t *testing.T) {
	volume := createNBDSite(t).createVolume("volume", 2)
	paths := volume.listDiskPaths()
	testfs.Overwrite(t, paths[0], disk.BlockSize, make([]byte, disk.BlockSize))
	device := openDisk(t, volume.getDiskURL("a"))
	superblock, err := device.ReadSuperblock()
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, 2*stripeBytes))
	}
	volume.restartWithDisks(paths...)
	harness.WaitUntil(t, "the connections are lost", func() bool { return device.CheckConnections() != nil })
	require.NoError(t, device.Reconnect(superblock.UUID))
	size, err := device.Size()
	require.NoError(t, err)
	require.EqualValues(t, len(paths)*stripeBytes, size)
}
