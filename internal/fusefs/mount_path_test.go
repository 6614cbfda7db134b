package fusefs

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/vfs"
)

func TestMountPathExceedsPathMaxAndFollowsNoSymbolicLink(t *testing.T) {
	path := mountPath{t.TempDir(), slices.Repeat([]string{strings.Repeat("n", 250)}, 17)}
	root, err := os.OpenRoot(path.root)
	require.NoError(t, err)
	defer func() { require.NoError(t, root.Close()) }()
	require.NoError(t, root.MkdirAll(strings.Join(path.names, "/")+"/child", 0o755))
	require.NoError(t, root.Symlink(path.names[0], "link"))

	componentCount := 0
	require.NoError(t, path.lookUpChild("child", func() { componentCount++ }))
	require.Equal(t, len(path.names), componentCount)
	require.ErrorIs(t, path.lookUpChild("missing", func() {}), unix.ENOENT)
	path.names[0] = "link"
	require.ErrorIs(t, path.lookUpChild("child", func() {}), unix.ENOTDIR)
}

func TestPathComponentsWithACycle(t *testing.T) {
	// listInodes resolves inode 3, whose parent is 2. The first staleCount reads of inode 2 return the parent 3.
	listInodes := func(staleCount int) (inodes []uint64, _ error) {
		components, err := listPathComponents(3, func(inode uint64) (attributes vfs.Attributes, _ error) {
			attributes.Inode, attributes.Links, attributes.Parent = inode, 1, fuse.FUSE_ROOT_ID
			if inode == 3 {
				attributes.Parent = 2
			} else if staleCount--; staleCount >= 0 {
				attributes.Parent = 3
			}
			return attributes, nil
		})
		for _, component := range components {
			inodes = append(inodes, component.Inode)
		}
		return inodes, err
	}
	inodes, err := listInodes(maxCycleCount - 1)
	require.NoError(t, err)
	require.Equal(t, []uint64{2, 3}, inodes)
	_, err = listInodes(maxCycleCount)
	require.ErrorIs(t, err, unix.ELOOP)
}
