package fencing

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/volume"
	"github.com/leasefs/leasefs/test/testfs"
)

const blocksPerUnit = nbdclient.StripeUnit / disk.BlockSize

// unlabeledVolume has the stamps of 0.4.0, and chunks at chosen blocks. The allocator would start in a random area.
type unlabeledVolume struct {
	*nbdVolume
	client *kv.Client
}

func createUnlabeledVolume(t *testing.T, stripeCount int) unlabeledVolume {
	volume := createNBDSite(t).createVolume("volume", stripeCount)
	volume.startNode("a").Terminate()
	volume.removeLayoutRecords(2)
	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: []string{volume.endpoints}, Volume: volume.name})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return unlabeledVolume{volume, client}
}

// writeChunks stores chunkCount records of one chunk each, from the start of unit.
func (v unlabeledVolume) writeChunks(unit, chunkCount, firstSeed int) {
	var operation kv.Operation
	for index := range chunkCount {
		block, data := uint64(unit*blocksPerUnit+index), testfs.GenerateBytes(firstSeed+index, disk.BlockSize)
		testfs.Overwrite(v.t, v.servers[unit%len(v.servers)].diskPath, int64(unit/len(v.servers)*blocksPerUnit+index)*disk.BlockSize, data)
		chunk := meta.Chunk{Length: disk.BlockSize, ValidLength: disk.BlockSize, Checksum: meta.ComputeChunkChecksum(data), Runs: []meta.Run{{Block: block, Count: 1}}}
		operation.Put(meta.ClassExtentBlock.Key(block, 1), meta.ExtentBlock{chunk}.Encode())
	}
	_, err := v.client.Apply(v.t.Context(), &operation)
	require.NoError(v.t, err)
}

func (v unlabeledVolume) eraseStripe(index int) {
	require.NoError(v.t, os.Truncate(v.servers[index].diskPath, 0))
	require.NoError(v.t, os.Truncate(v.servers[index].diskPath, stripeBytes))
}

// loadVolume may be called once, because its connections last until the end of the test.
func (v unlabeledVolume) loadVolume() error {
	_, err := volume.Load(v.t.Context(), v.client, openDisk(v.t, v.getDiskURL("b")))
	return err
}

// requireOpensAfterAcceptance takes the list of the damaged stripes. A blank stripe can also be the wrong disk of its server.
func (v unlabeledVolume) requireOpensAfterAcceptance(stripes string) {
	v.requireRefusedMount("a", "stripes "+stripes)
	v.run("migrate", "--stripes").RequireFailure(v.t, "stripes "+stripes)
	require.Contains(v.t, v.run("migrate", "--stripes", "--accept-data-loss").RequireSuccess(v.t), "stripes "+stripes)
	require.NoError(v.t, v.loadVolume())
	v.startNode("a")
}

func TestUndamagedVolumeOfIdenticalChunksOpens(t *testing.T) {
	t.Parallel()
	volume := createUnlabeledVolume(t, 5)
	for unit := 10; unit < 30; unit++ {
		volume.writeChunks(unit, 1, 0)
	}
	require.NoError(t, volume.loadVolume())
}

func TestDamagedStripeWithAnIntactChunkOpens(t *testing.T) {
	t.Parallel()
	volume := createUnlabeledVolume(t, 2)
	for unit := 4; unit < 20; unit++ {
		volume.writeChunks(unit, 1, unit)
	}
	for unit := 4; unit < 18; unit++ {
		testfs.Overwrite(t, volume.servers[unit%2].diskPath, int64(unit/2)*nbdclient.StripeUnit, make([]byte, disk.BlockSize))
	}
	require.NoError(t, volume.loadVolume())
	volume.startNode("a")
}

func TestEqualChunksOfBothLayoutsDoNotConfirmAnAddedStripe(t *testing.T) {
	t.Parallel()
	for _, isRepeated := range []bool{false, true} {
		t.Run(fmt.Sprint("repeated=", isRepeated), func(t *testing.T) {
			t.Parallel()
			volume := createUnlabeledVolume(t, 5)
			if isRepeated {
				for unit := 10; unit < 100; unit++ {
					volume.writeChunks(unit, 1, 0)
				}
				for unit := 101; unit < 105; unit++ {
					volume.writeChunks(unit, 1, unit)
				}
			} else {
				volume.writeChunks(4, blocksPerUnit, 0) // The first row.
				volume.writeChunks(7, 1, blocksPerUnit)
			}
			volume.addBlankStripe()
			require.ErrorContains(t, volume.loadVolume(), "does not have the stripes")
		})
	}
}

func TestUnlabeledVolumeOpensWithALostStripe(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stripeCount int
		units       []int
	}{"all data": {3, []int{7}}, "stamps and most data": {2, []int{5, 7, 8, 9}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			volume := createUnlabeledVolume(t, test.stripeCount)
			for _, unit := range test.units {
				volume.writeChunks(unit, 1, unit)
			}
			volume.eraseStripe(1)
			volume.requireOpensAfterAcceptance("[1]")
		})
	}
}

func TestExchangedUnlabeledStripesAreRefused(t *testing.T) {
	t.Parallel()
	volume := createUnlabeledVolume(t, 3)
	for unit := 6; unit < 12; unit++ {
		volume.writeChunks(unit, 1, unit)
	}
	volume.restartWithServers([]*stripeServer{volume.servers[0], volume.servers[2], volume.servers[1]})
	require.ErrorContains(t, volume.loadVolume(), "does not have the stripes")
}

func TestVolumeOpensWithUnreadableStamps(t *testing.T) {
	t.Parallel()
	fixture := createUnlabeledVolume(t, 2)
	fixture.writeChunks(6, 1, 0)
	device := openDisk(t, fixture.getDiskURL("b"))
	require.NoError(t, os.Truncate(fixture.servers[1].diskPath, 0)) // The connection keeps its size, and each read fails.
	require.Error(t, device.ReadAt(disk.AllocateAligned(meta.StampLength), meta.StampOffset))
	_, err := volume.Load(t.Context(), fixture.client, device)
	require.NoError(t, err)
}

func TestUnlabeledVolumeOpensWithoutStampsAndIntactChunks(t *testing.T) {
	t.Parallel()
	volume := createUnlabeledVolume(t, 2)
	volume.writeChunks(5, 1, 0)
	volume.eraseStripe(1)
	volume.requireOpensAfterAcceptance("[1]")
}

func TestOmittedStripeWithAllDataIsRefused(t *testing.T) {
	t.Parallel()
	volume := createUnlabeledVolume(t, 5)
	volume.writeChunks(9, 1, 0)
	for _, server := range volume.servers {
		require.NoError(t, os.Truncate(server.diskPath, 2*stripeBytes))
	}
	volume.restartWithServers(volume.servers[:4])
	require.ErrorContains(t, volume.loadVolume(), "does not have the stripes")
}

func TestUnlabeledVolumeOpensWithDamageAmongIdenticalChunks(t *testing.T) {
	t.Parallel()
	volume := createUnlabeledVolume(t, 2)
	for unit := 4; unit < 20; unit++ {
		volume.writeChunks(unit, 1, 0)
	}
	for unit := 4; unit < 8; unit++ {
		testfs.Overwrite(t, volume.servers[unit%2].diskPath, int64(unit/2)*nbdclient.StripeUnit, make([]byte, disk.BlockSize))
	}
	volume.requireOpensAfterAcceptance("[0 1]")
}

func TestExchangedStripesWithAMinorityOfChunksAreRefused(t *testing.T) {
	t.Parallel()
	volume := createUnlabeledVolume(t, 6)
	for unit := 6; unit < 18; unit++ {
		volume.writeChunks(unit, 1, unit)
	}
	volume.restartWithServers(append(volume.servers[:4:4], volume.servers[5], volume.servers[4]))
	require.ErrorContains(t, volume.loadVolume(), "stripes [4 5] of 6")
}

func TestCopiesOfALostStripeAreNotTakenForAnExchange(t *testing.T) {
	t.Parallel()
	volume := createUnlabeledVolume(t, 6)
	for unit := 6; unit < 18; unit++ {
		volume.writeChunks(unit, 1, unit/2) // Stripes 4 and 5 have equal content.
	}
	volume.eraseStripe(5)
	volume.requireOpensAfterAcceptance("[5]")
}

func TestExchangedStripesWithOneChunkAreRefused(t *testing.T) {
	t.Parallel()
	volume := createUnlabeledVolume(t, 6)
	for unit := 6; unit < 11; unit++ {
		volume.writeChunks(unit, 1, unit)
	}
	volume.restartWithServers(append(volume.servers[:4:4], volume.servers[5], volume.servers[4]))
	require.ErrorContains(t, volume.loadVolume(), "stripes [4] of 6")
}

func TestAddedStripeIsRefusedWithOnlyIdenticalChunks(t *testing.T) {
	t.Parallel()
	volume := createUnlabeledVolume(t, 5)
	for unit := 10; unit < 30; unit++ {
		volume.writeChunks(unit, 1, 0)
	}
	volume.addBlankStripe()
	require.ErrorContains(t, volume.loadVolume(), "does not have the stripes")
}

func TestFreedCopiesOfALostStripeAreNotTakenForAnExchange(t *testing.T) {
	t.Parallel()
	volume := createUnlabeledVolume(t, 6)
	for _, unit := range []int{6, 7, 8, 9, 11, 17, 23, 29} {
		volume.writeChunks(unit, 1, unit)
	}
	for _, unit := range []int{11, 17} { // Stripe 4 has earlier copies of two chunks of stripe 5, in free blocks.
		testfs.Overwrite(t, volume.servers[4].diskPath, int64(unit/6)*nbdclient.StripeUnit, testfs.GenerateBytes(unit, disk.BlockSize))
	}
	volume.eraseStripe(5)
	volume.requireOpensAfterAcceptance("[5]")
}
