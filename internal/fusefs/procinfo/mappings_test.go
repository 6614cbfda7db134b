package procinfo

import (
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestListSharedMappings(t *testing.T) {
	root := t.TempDir()
	file, err := os.Create(filepath.Join(root, "mapped"))
	require.NoError(t, err)
	defer file.Close()
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(int(file.Fd()), &status))
	var sharedStart uint64
	for _, flags := range []int{unix.MAP_PRIVATE, unix.MAP_SHARED | unix.MAP_ANONYMOUS, unix.MAP_SHARED} {
		mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, flags)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
		sharedStart = uint64(uintptr(unsafe.Pointer(&mapping[0])))
	}
	text, err := os.ReadFile("/proc/self/maps")
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(root, "1"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(root, "1", "maps"), text, 0o644))

	isSelected := func(device uint64) bool { return device == status.Dev }
	mappings, isKnown := Host.ListSharedMappings(uint32(os.Getpid()), isSelected)
	require.True(t, isKnown)
	require.Equal(t, []Mapping{{sharedStart, sharedStart + uint64(os.Getpagesize()), 0, status.Dev, status.Ino, false}}, mappings)
	fromText, isKnown := NewFake(root).ListSharedMappings(1, isSelected)
	require.True(t, isKnown)
	require.Equal(t, mappings, fromText, "the result without PROCMAP_QUERY")
	mappings, isKnown = Host.ListSharedMappings(0, isSelected)
	require.False(t, isKnown, "a hidden thread")
	require.Empty(t, mappings, "a hidden thread")
	_, isKnown = createFake(t, map[string]string{"7/maps": ""}).ListSharedMappings(7, isSelected)
	require.False(t, isKnown, "an exiting thread")
}
