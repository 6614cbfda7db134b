package promises

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// P2: the holder of a content lock sees another node's links, and its own change of the record does not hide a later write.
func TestContentLockHidesNoLinkAndNoLaterWrite(t *testing.T) {
	t.Parallel()
	for name, changeLocally := range map[string]func(path string) error{
		"chmod":    func(path string) error { return os.Chmod(path, 0o600) },
		"rename":   func(path string) error { return os.Rename(path, path+"2") },
		"unlink":   os.Remove,
		"link":     func(path string) error { return os.Link(path, path+"2") },
		"setxattr": func(path string) error { return unix.Setxattr(path, "user.name", []byte("value"), 0) },
		"truncate": func(path string) error { return os.Truncate(path, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _, mapping := mapOldContent(t)
			var status unix.Stat_t
			require.NoError(t, unix.Stat(cluster.GetMount(1, "f"), &status))
			require.NoError(t, os.Link(cluster.GetMount(0, "f"), cluster.GetMount(0, "link")))
			require.True(t, isPageResident(t, mapping), "after the link")
			require.NoError(t, unix.Stat(cluster.GetMount(1, "f"), &status))
			require.EqualValues(t, 2, status.Nlink)

			require.NoError(t, changeLocally(cluster.GetMount(1, "link")))
			testfs.WriteFile(t, cluster.GetMount(0, "f"), "new")
			require.Equal(t, "new", string(mapping[:3]))
		})
	}
}
