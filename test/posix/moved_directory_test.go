package posix

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// After another node has moved a directory, a descriptor and the new path reach it under different
// FUSE node ids. A change through one must be visible through the other.
func TestChangeThroughADescriptorOfAMovedDirectory(t *testing.T) {
	testfs.NewSuite(t, 2).Run("rename and chmod", func(t *testing.T, a, b string) {
		require.NoError(t, os.MkdirAll(a+"/old/child", 0o755))
		descriptor, err := unix.Open(a+"/old", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Close(descriptor)) }()
		require.NoError(t, os.Rename(b+"/old", b+"/new"))
		// Reuse makes the node lock both directories, and lets the kernel cache them.
		for range 250 {
			require.DirExists(t, a+"/new/child")
			time.Sleep(10 * time.Millisecond)
		}

		require.NoError(t, unix.Fchmod(descriptor, 0o750))
		info, err := os.Stat(a + "/new")
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o750), info.Mode().Perm())

		require.DirExists(t, a+"/new/child")
		require.NoError(t, unix.Renameat(descriptor, "child", descriptor, "renamed"))
		require.NoDirExists(t, a+"/new/child")
		require.DirExists(t, a+"/new/renamed")
	})
}
