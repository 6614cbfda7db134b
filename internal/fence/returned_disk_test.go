package fence

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

// linkFirstHost makes host 0 reach the disk through a symbolic link, and gives the disk a superblock.
func (u *logicalUnit) linkFirstHost(t *testing.T) {
	link := t.TempDir() + "/disk"
	require.NoError(t, os.Symlink(u.paths[0][0].deviceNode, link))
	u.devices[0] = openDisk(t, link)
	require.NoError(t, u.devices[0].WriteSuperblock(disk.Superblock{}))
}

// removeFirstHost deletes the block device of host 0. restore adds another one, to which the link does not lead yet.
func (u *logicalUnit) removeFirstHost(t *testing.T) (restore func() (deviceNode string)) {
	device := resolveLinks("/sys/block/" + filepath.Base(u.paths[0][0].deviceNode) + "/device")[0]
	setAttribute(t, device, map[string]string{targetSCSI: "delete", targetNVMe: "delete_controller"}[*guestTarget], "1")
	require.Eventually(t, func() bool { return isRemoved(u.devices[0]) }, time.Minute, 50*time.Millisecond)
	return func() (deviceNode string) {
		if *guestTarget == targetNVMe {
			return u.addPath(t, 0, 0, 0).deviceNode
		}
		previousNodes := listDisks(t)
		adapter, _, _ := strings.Cut(filepath.Base(device), ":")
		setAttribute(t, "/sys/class/scsi_host/host"+adapter, "scan", "- - -")
		require.Eventually(t, func() bool { return len(listDisks(t)) > len(previousNodes) }, time.Minute, 50*time.Millisecond)
		return slices.DeleteFunc(listDisks(t), func(node string) bool { return slices.Contains(previousNodes, node) })[0]
	}
}

func (u *logicalUnit) relinkFirstHost(t *testing.T, deviceNode string) {
	require.NoError(t, os.Remove(u.devices[0].Path()))
	require.NoError(t, os.Symlink(deviceNode, u.devices[0].Path()))
}

func writeSecondBlock(w Writer, text string) error {
	return w.Write(disk.BlockSize, [][]byte{[]byte(text)})
}

func (u *logicalUnit) requireSecondBlock(t *testing.T, expected string) {
	t.Helper()
	for _, device := range u.devices {
		require.Equal(t, expected, string(bytes.TrimRight(readDisk(t, device, disk.BlockSize, disk.BlockSize), "\x00")))
	}
}

func TestGuestWriterFollowsAReturnedDiskButNoClone(t *testing.T) {
	skipUnlessGuest(t, *guestMultipath == multipathNone)
	unit, clone := createLogicalUnit(t, 512), exportLogicalUnit(t, 512)
	clone.addHost(t, 0)
	require.NoError(t, clone.devices[0].WriteSuperblock(disk.Superblock{}))
	unit.linkFirstHost(t)
	methods, writers := unit.attachAll(t, Config{})
	restore := unit.removeFirstHost(t)
	require.ErrorIs(t, unit.devices[0].ReadAt(disk.AllocateAligned(disk.BlockSize), 0), unix.ENXIO)

	unit.relinkFirstHost(t, clone.paths[0][0].deviceNode)
	writers[0].(*reservationWriter).registerNewPaths()
	err := writeSecondBlock(writers[0], "lost")
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrFenced)

	unit.relinkFirstHost(t, restore())
	require.Eventually(t, func() bool { return writeSecondBlock(writers[0], "saved") == nil }, time.Minute, 100*time.Millisecond)
	unit.requireSecondBlock(t, "saved")
	require.NoError(t, methods[1].Fence(t.Context(), writers[0].Identity()))
	require.ErrorIs(t, writeSecondBlock(writers[0], "late"), ErrFenced)
}

func TestGuestFencedWriterDoesNotFollowAReturnedDisk(t *testing.T) {
	skipUnlessGuest(t, *guestMultipath == multipathNone)
	unit := createLogicalUnit(t, 512)
	unit.linkFirstHost(t)
	methods, writers := unit.attachAll(t, Config{})
	restore := unit.removeFirstHost(t)
	require.NoError(t, methods[1].Fence(t.Context(), writers[0].Identity()))
	// A later process of the host leaves a released key, with which the disk accepts any write of that host.
	deviceNode, linked := restore(), unit.devices[0]
	unit.devices[0] = openDisk(t, deviceNode)
	successor := attachWriter(t, unit.createHostMethod(t, Config{}, 0), 4)
	require.NoError(t, writeSecondBlock(successor, "saved"))
	require.NoError(t, successor.Close())

	unit.devices[0] = linked
	unit.relinkFirstHost(t, deviceNode)
	writers[0].(*reservationWriter).registerNewPaths()
	require.ErrorIs(t, writeSecondBlock(writers[0], "late"), ErrFenced)
	unit.requireSecondBlock(t, "saved")
	require.NoError(t, writers[0].Close())
	require.NoError(t, writeSecondBlock(attachWriter(t, methods[0], 5), "rejoined"))
}

func TestGuestWriterOfAnAgentFollowsAReturnedDisk(t *testing.T) {
	skipUnlessGuest(t, *guestMultipath == multipathNone)
	unit := createLogicalUnit(t, 512)
	unit.linkFirstHost(t)
	require.NoError(t, os.MkdirAll(claimDirectory, 0o755))
	agent := createMockAgent(t, "")
	agent.device = unit.devices[0]
	writer := attachWriter(t, agent.createMethod(t, "a"), 1)
	unit.relinkFirstHost(t, unit.removeFirstHost(t)())
	require.Eventually(t, func() bool { return writeSecondBlock(writer, "saved") == nil }, time.Minute, 100*time.Millisecond)
	unit.requireSecondBlock(t, "saved")
}
