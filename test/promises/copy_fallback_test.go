package promises

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/testfs"
)

// The calls are those of Python's shutil.move and Perl's File::Copy::move, which copy after any error of a rename.
func TestCopyAfterARefusedMoveFails(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	testfs.MakeDirectory(t, a+"/directory")
	testfs.WriteFile(t, a+"/directory/file", "") // An incomplete update stays readable.
	startBufferedWriter(t, a+"/directory/file")
	cluster.GetNode(0).Kill()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	source, existing, absent := b+"/directory/file", b+"/target", b+"/absent"
	const copyFlags = unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC

	for _, move := range []func(source, target string) error{unix.Rename, unix.Link} {
		require.Equal(t, unix.EIO, move(source, absent))
		require.NoError(t, testfs.TryOpen(source, unix.O_RDONLY))
		require.ErrorIs(t, testfs.TryOpen(absent, copyFlags), unix.EIO)
	}
	require.Equal(t, unix.EIO, unix.Rename(b+"/directory", absent))
	require.Equal(t, unix.EIO, unix.Mkdir(absent, 0o755))
	testfs.RequireMissing(t, absent)
	require.Equal(t, unix.EIO, unix.Rename(source, existing))
	require.ErrorIs(t, testfs.TryOpen(existing, copyFlags), unix.EIO)
	testfs.RequireContent(t, existing, "old")

	require.NoError(t, testfs.TryOpen(existing, copyFlags), "a repeated copy")
	require.Equal(t, unix.EIO, unix.Rename(source, existing))
	require.NoError(t, testfs.TryOpen(source, unix.O_RDWR), "a recovery of the source")
	require.Equal(t, unix.EIO, unix.Rename(source, existing))
	require.NoError(t, os.WriteFile(b+"/salvaged", nil, 0o644), "a copy to another name")
	require.Equal(t, unix.EIO, unix.Rename(source, existing))
	require.NoError(t, unix.Removexattr(source, meta.LostWritesXattr))
	require.NoError(t, testfs.TryOpen(existing, copyFlags), "a copy of an accepted file")
}

// The copy opens its source first, and then the file to which the link leads.
func TestCopyAfterARefusedMoveKeepsTheTargetOfALink(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	testfs.WriteFile(t, a+"/source", "")
	startBufferedWriter(t, a+"/source")
	cluster.GetNode(0).Kill()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	source, outside := b+"/source", t.TempDir()+"/outside"
	for index, target := range []string{b + "/target", b + "/absent", outside} {
		link := fmt.Sprint(b, "/link", index)
		require.NoError(t, os.Symlink(target, link))
		require.Equal(t, unix.EIO, unix.Rename(source, link))
		require.NoError(t, testfs.TryOpen(b+"/target", unix.O_RDONLY), "another file")
		require.ErrorIs(t, testfs.TryOpen(source, unix.O_RDONLY), unix.EIO)
		require.NoError(t, testfs.TryOpen(source, unix.O_RDONLY), "a repeated copy")
		if target != outside { // A program can have opened the source before its rename.
			require.Equal(t, unix.EIO, unix.Rename(source, link))
			require.ErrorIs(t, testfs.TryOpen(link, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC), unix.EIO)
		}
	}
	testfs.RequireContent(t, b+"/target", "old")
	testfs.RequireMissing(t, b+"/absent")
}
