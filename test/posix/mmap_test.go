package posix

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestMappings(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	const size = 300*kib + 17
	// mapNewFile writes a file through b, and maps it through a.
	mapNewFile := func(t *testing.T, a, b string, flags int) (file *os.File, mapping, content []byte) {
		content = testfs.GenerateBytes(1, size)
		testfs.WriteFile(t, b+"/f", content)
		file = testfs.OpenFile(t, a+"/f", unix.O_RDWR)
		return file, testfs.MapFile(t, file, size, flags), content
	}

	suite.Run("private stores stay private", func(t *testing.T, a, b string) {
		file, mapping, content := mapNewFile(t, a, b, unix.MAP_PRIVATE)
		testfs.RequireBytes(t, content, mapping, "mapping")
		copy(mapping, "private")
		require.NoError(t, file.Sync())
		testfs.RequireContent(t, b+"/f", content)
	})

	for name, publish := range map[string]func(file *os.File, mapping []byte) error{
		"msync":            func(_ *os.File, mapping []byte) error { return unix.Msync(mapping, unix.MS_SYNC) },
		"fsync":            func(file *os.File, _ []byte) error { return file.Sync() },
		"close":            func(file *os.File, _ []byte) error { return file.Close() },
		"munmap and close": func(file *os.File, mapping []byte) error { return errors.Join(testfs.UnmapFile(mapping), file.Close()) },
	} {
		suite.Run(name+" publishes shared stores", func(t *testing.T, a, b string) {
			file, mapping, content := mapNewFile(t, a, b, unix.MAP_SHARED)
			testfs.RequireContent(t, b+"/f", content)
			for _, offset := range []int{0, 4094, size - 6} {
				copy(mapping[offset:], "stored")
				copy(content[offset:], "stored")
			}
			require.NoError(t, publish(file, mapping))
			testfs.RequireContent(t, b+"/f", content)
		})
	}

	suite.Run("stores after close are published after munmap", func(t *testing.T, a, b string) {
		file, mapping, content := mapNewFile(t, a, b, unix.MAP_SHARED)
		require.NoError(t, file.Close())
		copy(mapping, "stored")
		copy(content, "stored")
		require.NoError(t, testfs.UnmapFile(mapping))
		harness.WaitUntil(t, "the other mount reads the stores", func() bool {
			actual, err := os.ReadFile(b + "/f")
			require.NoError(t, err)
			return bytes.Equal(content, actual)
		})
	})

	suite.Run("a mapping agrees with read and write on the same mount", func(t *testing.T, a, b string) {
		file, mapping, content := mapNewFile(t, a, b, unix.MAP_SHARED)
		copy(mapping, "stored")
		copy(content, "stored")
		testfs.RequireDescriptorContent(t, file, content)
		testfs.WriteAt(t, file, 3, "written")
		copy(content[3:], "written")
		testfs.RequireBytes(t, content, mapping, "mapping")
	})

	suite.Run("a remote write drops mapped pages", func(t *testing.T, a, b string) {
		_, mapping, content := mapNewFile(t, a, b, unix.MAP_SHARED)
		testfs.RequireBytes(t, content, mapping, "mapping")
		for version := 2; version < 5; version++ {
			content = testfs.GenerateBytes(version, size)
			testfs.Overwrite(t, b+"/f", 0, content)
			testfs.RequireBytes(t, content, mapping, fmt.Sprint("version ", version))
		}
	})

	suite.Run("a dirty page and a remote write to it both persist", func(t *testing.T, a, b string) {
		_, mapping, content := mapNewFile(t, a, b, unix.MAP_SHARED)
		copy(mapping, "stored")
		testfs.Overwrite(t, b+"/f", 6, "written")
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		copy(content, "storedwritten")
		testfs.RequireContent(t, b+"/f", content)
	})

	suite.Run("two mounts alternate stores to one page", func(t *testing.T, a, b string) {
		_, first, content := mapNewFile(t, a, b, unix.MAP_SHARED)
		mappings := [][]byte{first, testfs.MapFile(t, testfs.OpenFile(t, b+"/f", unix.O_RDWR), size, unix.MAP_SHARED)}
		for index := range 10 {
			mappings[index%2][index], content[index] = byte(index), byte(index)
			require.NoError(t, unix.Msync(mappings[index%2], unix.MS_SYNC))
		}
		testfs.RequireContent(t, a+"/f", content)
	})

	suite.Run("concurrent stores to one page are never lost", func(t *testing.T, a, b string) {
		const storeCount = 200
		testfs.WriteFile(t, a+"/f", make([]byte, 2*storeCount))
		var mappings [][]byte
		for _, directory := range []string{a, b} {
			mappings = append(mappings, testfs.MapFile(t, testfs.OpenFile(t, directory+"/f", unix.O_RDWR), 2*storeCount, unix.MAP_SHARED))
		}
		testfs.RunConcurrently(t, 2, func(side int) error {
			for index := range storeCount {
				mappings[side][2*index+side] = "ab"[side]
				time.Sleep(time.Millisecond)
			}
			return unix.Msync(mappings[side], unix.MS_SYNC)
		})
		testfs.RequireContent(t, a+"/f", strings.Repeat("ab", storeCount))
	})

	suite.Run("a mapping outlives close and a remote unlink", func(t *testing.T, a, b string) {
		file, mapping, content := mapNewFile(t, a, b, unix.MAP_SHARED)
		require.NoError(t, file.Close())
		require.NoError(t, unix.Unlink(b+"/f"))
		testfs.RequireBytes(t, content, mapping, "mapping")
	})

	suite.Run("write from a mapping of the same file", func(t *testing.T, a, b string) {
		file, mapping, content := mapNewFile(t, a, b, unix.MAP_SHARED)
		testfs.WriteAt(t, file, size, mapping)
		require.NoError(t, file.Close())
		testfs.RequireContent(t, b+"/f", slices.Concat(content, content))
	})

	suite.Run("executables run and are replaced in place", func(t *testing.T, a, b string) {
		for _, program := range []struct{ name, output string }{{"echo", "x/y\n"}, {"basename", "y\n"}, {"dirname", "x\n"}} {
			testfs.RunScript(t, a, `cp "$(type -P "$1")" program`, program.name)
			require.Equal(t, program.output, testfs.RunScript(t, b, `exec -a "$1" ./program x/y`, program.name))
		}
		testfs.RunScript(t, a, `printf '#!/bin/sh\necho script\n' > program`)
		require.Equal(t, "script\n", testfs.RunScript(t, b, "./program"))
	})
}
