package fieldcases

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// TestStaleCaches crosses each way to fill a cache on b with each change on a.
func TestStaleCaches(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	type change struct {
		script, expected string
		replacesInode    bool
	}
	changes := []change{
		{"printf new >> f", "oldnew", false},
		{"printf new 1<> f", "new", false},
		{"touch -r f t; printf new 1<> f; touch -r t f", "new", false},
		{"printf n > f", "n", false},
		{"printf longer > f", "longer", false},
		{"truncate -s 1 f", "o", false},
		{"truncate -s 0 f; truncate -s 3 f", "\x00\x00\x00", false},
		{"ln f g; printf new > g", "new", false},
		{"rm f; printf new > f", "new", true},
		{"printf new > g; mv g f", "new", true},
		{"cd ..; mv d e; mkdir d; printf new > d/f", "new", true},
	}
	for _, change := range changes {
		for _, warmCache := range []string{"stat f", "cat f", "for _ in {1..12}; do cat f; done", "ls -l", "printf old > f"} {
			suite.Run(warmCache+" then "+change.script, func(t *testing.T, a, b string) {
				testfs.WriteFile(t, testfs.MakeDirectory(t, a+"/d")+"/f", "old")
				testfs.RunScript(t, b+"/d", warmCache)
				testfs.RunScript(t, a+"/d", change.script)
				testfs.RequireContent(t, b+"/d/f", change.expected)
			})
		}
		suite.Run("open descriptor then "+change.script, func(t *testing.T, a, b string) {
			testfs.WriteFile(t, testfs.MakeDirectory(t, a+"/d")+"/f", "old")
			file := testfs.OpenFile(t, b+"/d/f", unix.O_RDONLY)
			for range 12 { // A node caches only what is reused.
				testfs.RequireDescriptorContent(t, file, "old")
			}
			testfs.RunScript(t, a+"/d", change.script)
			expected := change.expected
			if change.replacesInode {
				expected = "old"
			}
			require.EqualValues(t, len(expected), testfs.GetDescriptorStat(t, file).Size)
			testfs.RequireDescriptorContent(t, file, expected)
		})
	}

	for _, script := range []string{"touch f", "mkdir f", "ln -s x f", "mkfifo f", "touch g; ln g f", "touch g; mv g f", "mkdir g; mv g f"} {
		suite.Run("missing name then "+script, func(t *testing.T, a, b string) {
			for range 3 {
				testfs.RequireMissing(t, b+"/f")
				testfs.RunScript(t, a, script)
				require.Equal(t, testfs.GetStat(t, b+"/f").Ino, testfs.GetStat(t, a+"/f").Ino)
				testfs.RunScript(t, a, "rm -r f")
			}
		})
	}

	for script, expected := range map[string]string{"rm f": "", "mv f g": "", "rm f; printf new > f": "new"} {
		suite.Run("O_CREAT after "+script, func(t *testing.T, a, b string) {
			testfs.WriteFile(t, a+"/f", "old")
			testfs.RequireContent(t, b+"/f", "old")
			testfs.RunScript(t, a, script)
			testfs.RequireDescriptorContent(t, testfs.OpenFile(t, b+"/f", unix.O_CREAT|unix.O_RDWR), expected)
		})
	}

	suite.Run("changes ahead of a running scan are visible", func(t *testing.T, a, b string) {
		testfs.CreateEmptyFiles(t, a, 200)
		names := testfs.ListNames(t, b)
		for _, name := range names[:110] { // This makes b lock the names that follow.
			testfs.GetStat(t, b+"/"+name)
		}
		for group := range slices.Chunk(names[110:], 3) {
			testfs.WriteFile(t, a+"/"+group[0], "new")
			require.NoError(t, os.Rename(a+"/"+group[0], a+"/"+group[1]))
			testfs.Append(t, a+"/"+group[2], "appended")
			testfs.RequireMissing(t, b+"/"+group[0])
			testfs.RequireContent(t, b+"/"+group[1], "new")
			testfs.RequireContent(t, b+"/"+group[2], "appended")
		}
	})

	for _, size := range []int{1, 4096, 64 * testfs.KiB, 128 * testfs.KiB, testfs.MiB, 4 * testfs.MiB} {
		suite.Run(fmt.Sprint("exact bytes around size ", size), func(t *testing.T, a, b string) {
			file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY)
			for version, length := range []int{size, size + 1, size - 1, size} {
				expected := testfs.GenerateBytes(version, length)
				require.NoError(t, file.Truncate(0))
				testfs.WriteAt(t, file, 0, expected)
				require.NoError(t, file.Sync())
				testfs.RequireContent(t, b+"/f", expected)
			}
		})
	}

	suite.Run("a shared mapping is published by msync and close", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, b+"/f", "old")
		testfs.RequireContent(t, b+"/f", "old")
		file := testfs.OpenFile(t, a+"/f", unix.O_RDWR)
		mapping := testfs.MapFile(t, file, 3, unix.MAP_SHARED)
		copy(mapping, "new")
		require.NoError(t, errors.Join(unix.Msync(mapping, unix.MS_SYNC), file.Close()))
		testfs.RequireContent(t, b+"/f", "new")
	})
}

func TestSeekBesideStat(t *testing.T) { addSeekCase(testfs.NewSuite(t, 2)) }

func addSeekCase(suite *testfs.Suite) {
	suite.Run("each version is visible at once under concurrent stat", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "")
		file := testfs.OpenFile(t, b+"/f", unix.O_RDONLY)
		testfs.RepeatDuring(t, func() error { return unix.Stat(b+"/f", new(unix.Stat_t)) }, func() error {
			for version := range 300 {
				size := version * 37 % 100 // The file grows and shrinks.
				if err := os.WriteFile(a+"/f", make([]byte, size), 0o644); err != nil {
					return err
				}
				end, err := file.Seek(0, io.SeekEnd)
				var stat unix.Stat_t
				if err = errors.Join(err, unix.Fstat(int(file.Fd()), &stat)); err != nil || stat.Size != int64(size) || end != int64(size) {
					return errors.Join(fmt.Errorf("expected size %d, got %d from SEEK_END and %d from stat", size, end, stat.Size), err)
				}
			}
			return nil
		})
	})
}
