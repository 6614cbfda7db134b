package procinfo

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMountOfAnotherNamespaceIsFoundInTheTableOfItsThread(t *testing.T) {
	table := createFake(t, map[string]string{"self/mountinfo": "21 1 0:5 / /\n", "7/mountinfo": "32 31 0:6 / /\n"}).NewMountTable(7)
	for mountID, expectedMinor := range map[uint64]uint32{21: 5, 32: 6, 2: 0} {
		device, isKnown := table.FindDevice(mountID)
		require.Equal(t, expectedMinor != 0, isKnown, "mount %d", mountID)
		require.Equal(t, unix.Mkdev(0, expectedMinor), device, "mount %d", mountID)
	}
}

func TestOwnMountTableFollowsEachMountAndUnmount(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mount(2) needs root")
	}
	directory, reader := t.TempDir(), &Reader{root: "/proc", isHost: true}
	for range 3 {
		require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, ""))
		var status unix.Statx_t
		statErr := unix.Statx(unix.AT_FDCWD, directory, 0, unix.STATX_MNT_ID, &status)
		device, isKnown := findMountDevice(reader.readOwnMounts(), status.Mnt_id)
		require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH))
		require.NoError(t, statErr)
		require.True(t, isKnown)
		require.Equal(t, unix.Mkdev(status.Dev_major, status.Dev_minor), device)
		require.NotContains(t, reader.readOwnMounts(), directory)
	}
}
