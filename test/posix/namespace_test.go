package posix

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestNamespace(t *testing.T) {
	suite := testfs.NewSuite(t, 2)

	suite.Run("errors", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/file", "")
		testfs.MakeDirectory(t, a+"/parent/child")
		testfs.MakeDirectory(t, a+"/empty")
		require.NoError(t, unix.Symlink("loop", a+"/loop"))
		longPath := b + "/" + strings.Repeat("n", 256)
		for _, testCase := range []struct {
			name     string
			actual   error
			expected unix.Errno
		}{
			{"open missing", testfs.TryOpen(b+"/missing", unix.O_RDONLY), unix.ENOENT},
			{"O_EXCL", testfs.TryOpen(b+"/file", unix.O_CREAT|unix.O_EXCL), unix.EEXIST},
			{"O_EXCL on a symlink", testfs.TryOpen(b+"/loop", unix.O_CREAT|unix.O_EXCL), unix.EEXIST},
			{"O_CREAT on a directory", testfs.TryOpen(b+"/empty", unix.O_CREAT|unix.O_WRONLY), unix.EISDIR},
			{"O_DIRECTORY on a file", testfs.TryOpen(b+"/file", unix.O_DIRECTORY), unix.ENOTDIR},
			{"symlink loop", testfs.TryOpen(b+"/loop", unix.O_RDONLY), unix.ELOOP},
			{"create a long name", testfs.TryOpen(longPath, unix.O_CREAT), unix.ENAMETOOLONG},
			{"open a long name", testfs.TryOpen(longPath, unix.O_RDONLY), unix.ENAMETOOLONG},
			{"mkdir a long name", unix.Mkdir(longPath, 0o755), unix.ENAMETOOLONG},
			{"rename to a long name", unix.Rename(b+"/file", longPath), unix.ENAMETOOLONG},
			{"mkdir existing", unix.Mkdir(b+"/file", 0o755), unix.EEXIST},
			{"mkdir in a file", unix.Mkdir(b+"/file/x", 0o755), unix.ENOTDIR},
			{"rmdir non-empty", unix.Rmdir(b + "/parent"), unix.ENOTEMPTY},
			{"rmdir a file", unix.Rmdir(b + "/file"), unix.ENOTDIR},
			{"unlink a directory", unix.Unlink(b + "/empty"), unix.EISDIR},
			{"unlink missing", unix.Unlink(b + "/missing"), unix.ENOENT},
			{"link a directory", unix.Link(b+"/empty", b+"/x"), unix.EPERM},
			{"link to existing", unix.Link(b+"/file", b+"/loop"), unix.EEXIST},
			{"rename missing", unix.Rename(b+"/missing", b+"/x"), unix.ENOENT},
			{"rename a file over a directory", unix.Rename(b+"/file", b+"/empty"), unix.EISDIR},
			{"rename a directory over a file", unix.Rename(b+"/empty", b+"/file"), unix.ENOTDIR},
			{"rename over non-empty", unix.Rename(b+"/empty", b+"/parent"), unix.ENOTEMPTY},
			{"rename into itself", unix.Rename(b+"/parent", b+"/parent/child/x"), unix.EINVAL},
			{"NOREPLACE", renameWithFlags(b+"/file", b+"/loop", unix.RENAME_NOREPLACE), unix.EEXIST},
			{"EXCHANGE with missing", renameWithFlags(b+"/file", b+"/x", unix.RENAME_EXCHANGE), unix.ENOENT},
			{"truncate a directory", unix.Truncate(b+"/empty", 0), unix.EISDIR},
		} {
			assert.ErrorIs(t, testCase.actual, testCase.expected, testCase.name)
		}
		require.Equal(t, []string{"empty", "file", "loop", "parent"}, testfs.ListNames(t, a))
	})

	suite.Run("names are arbitrary bytes", func(t *testing.T, a, b string) {
		names := []string{"\x01", " ", "...", "A", "a", "a\nb", strings.Repeat("n", 255), "é", "\xff", "\xff\xff"}
		for _, name := range names {
			testfs.WriteFile(t, a+"/"+name, name)
		}
		require.Equal(t, names, testfs.ListNames(t, b))
		for _, name := range names {
			testfs.RequireContent(t, b+"/"+name, name)
		}
	})

	suite.Run("symlinks", func(t *testing.T, a, b string) {
		for _, target := range []string{"f", strings.Repeat("x/", 2047)} {
			require.NoError(t, unix.Symlink(target, a+"/link"))
			actual, err := os.Readlink(b + "/link")
			require.NoError(t, err)
			require.Equal(t, target, actual)
			require.EqualValues(t, len(target), testfs.GetStat(t, b+"/link").Size)
			require.NoError(t, unix.Unlink(a+"/link"))
		}
		require.NoError(t, unix.Symlink("f", a+"/link"))
		testfs.WriteFile(t, b+"/link", "through the link")
		testfs.RequireContent(t, a+"/f", "through the link")
	})

	suite.Run("hard links", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "one")
		testfs.MakeDirectory(t, a+"/d")
		requireLinkCount(t, a+"/f", 1)
		require.NoError(t, unix.Link(b+"/f", b+"/d/g"))
		requireLinkCount(t, a+"/f", 2)
		require.Equal(t, testfs.GetStat(t, a+"/f").Ino, testfs.GetStat(t, b+"/d/g").Ino)
		testfs.Append(t, b+"/d/g", "two")
		testfs.RequireContent(t, a+"/f", "onetwo")
		require.NoError(t, unix.Rename(a+"/f", a+"/d/g"), "a rename between links of one inode does nothing")
		requireLinkCount(t, b+"/f", 2)
		require.NoError(t, unix.Unlink(a+"/f"))
		requireLinkCount(t, b+"/d/g", 1)
		testfs.RequireContent(t, b+"/d/g", "onetwo")
	})

	suite.Run("rename replaces a cached file and keeps the inode number", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/source", "new")
		testfs.WriteFile(t, a+"/target", "old content")
		testfs.RequireContent(t, b+"/target", "old content")
		inode := testfs.GetStat(t, b+"/source").Ino
		require.NoError(t, unix.Rename(a+"/source", a+"/target"))
		testfs.RequireMissing(t, b+"/source")
		testfs.RequireContent(t, b+"/target", "new")
		require.NoError(t, renameWithFlags(b+"/target", b+"/third", unix.RENAME_NOREPLACE))
		require.Equal(t, inode, testfs.GetStat(t, a+"/third").Ino)
	})

	for name, publish := range map[string]func(string, string) error{"rename": unix.Rename, "link": unix.Link} {
		suite.Run(name+" publishes buffered data", func(t *testing.T, a, b string) {
			testfs.WriteAt(t, testfs.OpenFile(t, a+"/temporary", unix.O_CREAT|unix.O_WRONLY), 0, "whole")
			require.NoError(t, publish(a+"/temporary", a+"/f"))
			testfs.RequireContent(t, b+"/f", "whole")
		})
	}

	suite.Run("rename moves a directory tree", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, testfs.MakeDirectory(t, a+"/p/d/e")+"/f", "leaf")
		testfs.MakeDirectory(t, a+"/q/empty")
		testfs.RequireContent(t, b+"/p/d/e/f", "leaf")
		directory := testfs.OpenFile(t, b+"/p/d", unix.O_DIRECTORY)
		require.NoError(t, unix.Rename(a+"/p/d", a+"/q/empty"))
		testfs.RequireMissing(t, b+"/p/d/e/f")
		require.NoError(t, unix.Mkdirat(int(directory.Fd()), "new", 0o755))
		testfs.RequireContent(t, b+"/q/empty/e/f", "leaf")
		require.Equal(t, []string{"e", "new"}, testfs.ListNames(t, a+"/q/empty"))
		require.Equal(t, testfs.GetStat(t, a+"/q").Ino, testfs.GetStat(t, b+"/q/empty/..").Ino)
	})

	suite.Run("getcwd follows a move on the same mount", func(t *testing.T, a, _ string) {
		output := testfs.RunScript(t, a, `mkdir -p p/d/e q; cd p/d/e; mv "$1/p/d" "$1/q/moved"; sleep 1; ls "$1/q/moved/e"; env pwd -P`, a)
		require.Equal(t, a+"/q/moved/e\n", output)
	})

	suite.Run("RENAME_EXCHANGE swaps a file and a directory", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, testfs.MakeDirectory(t, a+"/p/d")+"/inner", "inner")
		testfs.WriteFile(t, a+"/f", "outer")
		testfs.RequireContent(t, b+"/p/d/inner", "inner")
		testfs.RequireContent(t, b+"/f", "outer")
		require.NoError(t, renameWithFlags(a+"/f", a+"/p/d", unix.RENAME_EXCHANGE))
		testfs.RequireContent(t, b+"/p/d", "outer")
		testfs.RequireContent(t, b+"/f/inner", "inner")
	})

	suite.Run("directory link count is exact or 1", func(t *testing.T, a, b string) {
		testfs.MakeDirectory(t, a+"/one")
		testfs.MakeDirectory(t, b+"/two")
		// A count of 1 tells find and fts that subdirectories are not counted.
		require.Contains(t, []uint64{1, 4}, testfs.GetStat(t, a).Nlink)
	})

	suite.Run("create in a removed directory", func(t *testing.T, a, b string) {
		descriptor := int(testfs.OpenFile(t, testfs.MakeDirectory(t, b+"/d"), unix.O_DIRECTORY).Fd())
		require.NoError(t, unix.Rmdir(a+"/d"))
		testfs.MakeDirectory(t, a+"/d")
		_, err := unix.Openat(descriptor, "f", unix.O_CREAT|unix.O_WRONLY, 0o644)
		require.ErrorIs(t, err, unix.ENOENT)
		require.ErrorIs(t, unix.Mkdirat(descriptor, "e", 0o755), unix.ENOENT)
		require.Empty(t, testfs.ListNames(t, b+"/d"))
	})

	suite.Run("FIFOs, sockets and mknod of a regular file", func(t *testing.T, a, b string) {
		require.NoError(t, unix.Mkfifo(a+"/fifo", 0o644))
		require.NoError(t, unix.Mknod(a+"/socket", unix.S_IFSOCK|0o644, 0))
		require.NoError(t, unix.Mknod(a+"/regular", unix.S_IFREG|0o644, 0))
		entries, err := os.ReadDir(b)
		require.NoError(t, err)
		require.Len(t, entries, 3)
		for index, expected := range []os.FileMode{os.ModeNamedPipe, 0, os.ModeSocket} {
			require.Equal(t, expected, entries[index].Type())
			info, err := entries[index].Info()
			require.NoError(t, err)
			require.Equal(t, expected, info.Mode().Type())
		}
		require.Equal(t, "piped\n", testfs.RunScript(t, b, "echo piped > fifo & cat fifo"))
	})

	suite.Run("device nodes", func(t *testing.T, a, b string) {
		testfs.SkipUnlessRoot(t)
		device := unix.Mkdev(240, 70000)
		for name, fileType := range map[string]uint32{"character": unix.S_IFCHR, "block": unix.S_IFBLK} {
			require.NoError(t, unix.Mknod(a+"/"+name, fileType|0o600, int(device)))
			stat := testfs.GetStat(t, b+"/"+name)
			require.Equal(t, fileType|0o600, stat.Mode)
			require.Equal(t, device, stat.Rdev)
		}
	})
}

func TestNamespaceRaces(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	// Each race runs one call per mount in a new directory that holds the directories p and q.
	for name, call := range map[string]func(directory string, side int) error{
		"O_EXCL": func(directory string, _ int) error {
			return testfs.TryOpen(directory+"/f", unix.O_CREAT|unix.O_EXCL)
		},
		"mkdir": func(directory string, _ int) error { return unix.Mkdir(directory+"/f", 0o755) },
		"rmdir": func(directory string, _ int) error { return unix.Rmdir(directory + "/p") },
		"NOREPLACE to one target": func(directory string, side int) error {
			return renameWithFlags(directory+[]string{"/p", "/q"}[side], directory+"/f", unix.RENAME_NOREPLACE)
		},
		"rename of one source": func(directory string, side int) error {
			return unix.Rename(directory+"/p", fmt.Sprint(directory, "/", side))
		},
		"renames that would form a cycle": func(directory string, side int) error {
			return unix.Rename(directory+[]string{"/p", "/q"}[side], directory+[]string{"/q/p", "/p/q"}[side])
		},
		"rmdir against create": func(directory string, side int) error {
			if side == 0 {
				return unix.Rmdir(directory + "/p")
			}
			return testfs.TryOpen(directory+"/p/f", unix.O_CREAT)
		},
	} {
		suite.Run(name+" has one winner", func(t *testing.T, a, b string) {
			for round := range 30 {
				directories := testfs.JoinEach([]string{a, b}, fmt.Sprint(round))
				testfs.MakeDirectory(t, directories[0]+"/p")
				testfs.MakeDirectory(t, directories[1]+"/q")
				var results [2]error
				testfs.RunConcurrently(t, 2, func(side int) error {
					results[side] = call(directories[side], side)
					return nil
				})
				require.NotEqual(t, results[0] == nil, results[1] == nil, "round %d: %v", round, results)
				require.Contains(t, []error{unix.EEXIST, unix.ENOENT, unix.ENOTEMPTY, unix.EINVAL}, cmp.Or(results[:]...))
			}
		})
	}

	suite.Run("O_CREAT without O_EXCL opens one inode", func(t *testing.T, a, b string) {
		for round := range 50 {
			paths := testfs.JoinEach([]string{a, b}, fmt.Sprint(round))
			testfs.RunConcurrently(t, 2, func(side int) error {
				file, err := os.OpenFile(paths[side], os.O_CREATE|os.O_WRONLY, 0o644)
				if err != nil {
					return err
				}
				_, err = file.WriteAt([]byte{"ab"[side]}, int64(side))
				return errors.Join(err, file.Close())
			})
			testfs.RequireContent(t, paths[0], "ab")
		}
	})
}

func renameWithFlags(source, target string, flags uint) error {
	return unix.Renameat2(unix.AT_FDCWD, source, unix.AT_FDCWD, target, flags)
}

func requireLinkCount(t *testing.T, path string, expected int) {
	t.Helper()
	require.EqualValues(t, expected, testfs.GetStat(t, path).Nlink, "link count of %q", path)
}

// go-fuse answers requests for this name in the root directory itself.
func TestNameThatGoFuseReserves(t *testing.T) {
	const name = "/.go-fuse-epoll-hack"
	mounts := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}).ListMounts()
	a, b := mounts[0], mounts[1]
	require.ErrorIs(t, unix.Link(a+name, a+"/link"), unix.ENOENT)
	testfs.WriteFile(t, a+name, "first")
	testfs.WriteFile(t, a+"/temporary", "second")
	require.NoError(t, unix.Rename(a+"/temporary", a+name))
	content, err := os.ReadFile(b + name)
	require.NoError(t, err)
	require.Equal(t, "second", string(content))
	require.NoError(t, unix.Unlink(b+name))
	require.Empty(t, testfs.ListNames(t, a))
}
