package fencing

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

const layoutFileCount, layoutFileBytes = 16, 300 << 10

func (v *nbdVolume) writeLayoutFiles() {
	node := v.startNode("a")
	v.layoutContents = v.writeToAllStripes(node.mount+"/", 0, layoutFileCount, layoutFileBytes)
	node.Terminate()
}

func (v *nbdVolume) requireLayoutFiles() {
	requireNumberedFiles(v.t, v.startNode("a").mount+"/", v.layoutContents)
}

// writeToAllStripes writes at least minFileCount files, named pathPrefix and an index, and continues until each stripe
// has a block of them. A fixed count does not ensure this, because a node uses its claimed areas in random order.
func (v *nbdVolume) writeToAllStripes(pathPrefix string, firstSeed, minFileCount, fileBytes int) (contents [][]byte) {
	maxFileCount := minFileCount + 1000
	writtenBlocks := map[string]bool{}
	hasWrittenBlock := func(diskPath string) bool {
		data, err := os.ReadFile(diskPath)
		require.NoError(v.t, err)
		for block := range slices.Chunk(data, disk.BlockSize) {
			if writtenBlocks[string(block)] {
				return true
			}
		}
		return false
	}
	for remainingPaths := v.listDiskPaths(); len(remainingPaths) > 0; {
		require.Less(v.t, len(contents), maxFileCount, "no file data has reached the stripes %v", remainingPaths)
		content := testfs.GenerateBytes(firstSeed+len(contents), fileBytes)
		testfs.WriteFile(v.t, fmt.Sprint(pathPrefix, len(contents)), content)
		for block := range slices.Chunk(content, disk.BlockSize) {
			writtenBlocks[string(block)] = true
		}
		if contents = append(contents, content); len(contents) >= minFileCount {
			remainingPaths = slices.DeleteFunc(remainingPaths, hasWrittenBlock)
		}
	}
	return contents
}

func requireNumberedFiles(t *testing.T, pathPrefix string, contents [][]byte) {
	require.NotEmpty(t, contents)
	for index, content := range contents {
		testfs.RequireContent(t, fmt.Sprint(pathPrefix, index), content)
	}
}

// removeLayoutRecords leaves the labels and stamps that a volume of formatVersion has.
func (v *nbdVolume) removeLayoutRecords(formatVersion int) {
	if formatVersion < 3 {
		testfs.Overwrite(v.t, v.servers[0].diskPath, disk.BlockSize, make([]byte, disk.BlockSize))
	}
	if formatVersion > 1 {
		return
	}
	require.Zero(v.t, v.runAgent("on", "b"))
	require.NoError(v.t, openDisk(v.t, v.getDiskURL("b")).WriteAt(disk.AllocateAligned(meta.StampLength), meta.StampOffset))
	client, err := kv.Connect(v.t.Context(), kv.Config{Endpoints: []string{v.endpoints}, Volume: v.name})
	require.NoError(v.t, err)
	defer client.Close()
	var operation kv.Operation
	operation.Delete(meta.ClassGeneration.Key())
	_, err = client.Apply(v.t.Context(), &operation)
	require.NoError(v.t, err)
}

func (v *nbdVolume) restartWithServers(servers []*stripeServer) {
	v.stopServers()
	v.servers, v.fencedServers = servers, servers
	v.startServers()
}

func (v *nbdVolume) addBlankStripe() {
	other := v.createVolume("other", 1)
	other.stopServers()
	other.servers[0].diskPath = v.createStripeFile()
	v.restartWithServers(append(v.servers, other.servers[0]))
}

func (v *nbdVolume) runOnFirstStripe(arguments ...string) harness.Result {
	return harness.Run(v.t, append(arguments, "--endpoints", v.endpoints, "--volume", v.name, "--disk", v.servers[0].diskPath)...)
}

func TestAddedStripeIsRefused(t *testing.T) {
	t.Parallel()
	for _, layout := range []struct{ stripeCount, formatVersion int }{{1, 3}, {1, 1}, {4, 2}} {
		t.Run(fmt.Sprintf("%+v", layout), func(t *testing.T) {
			t.Parallel()
			volume := createNBDSite(t).createVolume("volume", layout.stripeCount)
			volume.writeLayoutFiles()
			volume.removeLayoutRecords(layout.formatVersion)
			volume.addBlankStripe()
			volume.requireRefusedMount("a", "does not have the stripes that the volume was written to")
			volume.run("scrub").RequireFailure(t, "does not have the stripes that the volume was written to")
			volume.restartWithServers(volume.servers[:layout.stripeCount])
			volume.requireLayoutFiles()
		})
	}
}

func TestFirstStripeIsRefusedAsDisk(t *testing.T) {
	t.Parallel()
	for formatVersion := 2; formatVersion <= 3; formatVersion++ {
		t.Run(fmt.Sprint("format ", formatVersion), func(t *testing.T) {
			t.Parallel()
			volume := createNBDSite(t).createVolume("volume", 2)
			volume.writeLayoutFiles()
			volume.removeLayoutRecords(formatVersion)
			require.NoError(t, os.Truncate(volume.servers[0].diskPath, 2*stripeBytes))
			for _, command := range []string{"scrub", "recover"} {
				volume.runOnFirstStripe(command).RequireFailure(t, map[int]string{2: "does not have the stripes", 3: "holds only stripe 0"}[formatVersion])
			}
			volume.requireLayoutFiles()
		})
	}
}

func TestVolumeFormattedOnFirstStripeIsStriped(t *testing.T) {
	t.Parallel()
	site := createNBDSite(t)
	volume := site.createVolume("volume", 2)
	volume.restartWithDisks(site.createStripeFile(), site.createStripeFile())
	volume.runOnFirstStripe("format", "--force").RequireSuccess(t)
	volume.writeLayoutFiles()
	volume.runOnFirstStripe("scrub").RequireFailure(t, "holds only stripe 0")
	volume.requireLayoutFiles()
}

func TestFormerStripeIsUsableAfterFormat(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 2)
	volume.stopServers()
	volume.runOnFirstStripe("format", "--force").RequireSuccess(t)
	volume.runOnFirstStripe("scrub").RequireSuccess(t)
}

func TestFifthStripeOfARecoveredUnlabeledVolumeIsRefused(t *testing.T) {
	t.Parallel()
	volume := createRecoveredVolume(t, 4)
	volume.addBlankStripe()
	volume.requireRefusedMount("a", "it has 5, expected 4")
}

// createRecoveredVolume returns a volume that no mount labels, because its disk has room for another area.
func createRecoveredVolume(t *testing.T, stripeCount int) *nbdVolume {
	volume := createNBDSite(t).createVolume("volume", stripeCount)
	volume.writeLayoutFiles()
	volume.removeLayoutRecords(2)
	volume.run(append([]string{"recover"}, volume.listFenceFlags()...)...).RequireSuccess(t)
	return volume
}

// exchangeLastStripes leaves the stripes with the superblock and the stamps at their indexes.
func (v *nbdVolume) exchangeLastStripes() {
	paths := v.listDiskPaths()
	slices.Reverse(paths[len(paths)-2:])
	v.restartWithDisks(paths...)
}

func TestExchangedStripesOfARecoveredUnlabeledVolumeAreRefused(t *testing.T) {
	t.Parallel()
	volume := createRecoveredVolume(t, 6)
	node := volume.startNode("b")
	require.Contains(t, node.ReadLog(), "the stripes stay unlabeled")
	volume.exchangeLastStripes()
	volume.requireRefusedMount("a", "stripes [4 5] of 6")
	waitForLogText(t, node.Process, "stripes [4 5] of 6", 1) // The mounted node has reconnected, and does not join again.

	volume.exchangeLastStripes()
	waitForLogText(t, node.Process, "joined the volume", 2)
	volume.requireLayoutFiles()
}

func TestAcceptedDamageDoesNotCoverLaterFiles(t *testing.T) {
	t.Parallel()
	volume := createRecoveredVolume(t, 6)
	volume.restartWithDisks(append(volume.listDiskPaths()[:4], volume.createStripeFile(), volume.createStripeFile())...)
	require.Contains(t, volume.run("migrate", "--stripes", "--accept-data-loss").RequireSuccess(t), "stripes [4 5]")
	node := volume.startNode("a")
	contents := volume.writeToAllStripes(node.mount+"/new", len(volume.layoutContents), 1, 8<<20)
	node.Terminate()
	volume.exchangeLastStripes()
	volume.requireRefusedMount("a", "stripes [4 5] of 6")
	volume.exchangeLastStripes()
	requireNumberedFiles(t, volume.startNode("a").mount+"/new", contents)
}
