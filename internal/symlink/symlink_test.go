package symlink_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/symlink"
)

func TestResolveOutputPath(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("a/b", 0o700))
	require.NoError(t, os.WriteFile("a/file", nil, 0o600))
	for link, target := range map[string]string{
		"directory": "a/b", "a/b/relative": "../file", "chain": "directory/relative", "parent": "directory/../file",
		"dangling": "a/absent", "unmounted": "absent/file", "loop": "loop", "device": os.DevNull,
	} {
		require.NoError(t, os.Symlink(target, link))
	}
	for path, expected := range map[string]string{"absent": "absent", "a/file": "a/file", "chain": "a/file", "parent": "a/file", "dangling": "a/absent"} {
		resolved, err := symlink.ResolveOutputPath(path)
		require.NoError(t, err, path)
		require.Equal(t, expected, resolved, path)
	}
	for path, expected := range map[string]string{
		"unmounted": unix.ENOENT.Error(), "loop": unix.ELOOP.Error(), "device": "not a regular file", "directory": "not a regular file",
	} {
		_, err := symlink.ResolveOutputPath(path)
		require.ErrorContains(t, err, expected, path)
	}
}
