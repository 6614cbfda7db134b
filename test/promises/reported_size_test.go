package promises

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The size of a marked log counts one unreadable byte, which a later append makes the first byte of its record.
func TestReadUpToAnEarlierSizeOfAMarkedLogEndsInNoLaterAppend(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1, DiskSize: 256 * testfs.MiB})
	a, b, c := cluster.GetMount(0), cluster.GetMount(1), cluster.GetMount(2)
	readExactly := func(file *os.File, size int) error {
		_, err := io.ReadFull(file, make([]byte, size))
		return err
	}
	cases := map[string]struct {
		savedSize int
		statsPath bool
		read      func(file *os.File, size int) error
	}{
		"exact":      {savedSize: 100, read: readExactly},
		"path":       {savedSize: 100, statsPath: true, read: readExactly},
		"split call": {savedSize: 2 * testfs.MiB, read: readExactly},
		"buffered": {savedSize: 100, read: func(file *os.File, size int) error {
			_, err := io.ReadAtLeast(file, make([]byte, 8192), size)
			return err
		}},
		"cached": {savedSize: 2*testfs.MiB - 1, statsPath: true, read: func(file *os.File, size int) error {
			_, _ = testfs.TryScript(t.Context(), "/", `cat "$1" "$1" > /dev/null`, file.Name())
			return readExactly(file, size)
		}},
		"sendfile": {savedSize: 100, statsPath: true, read: func(file *os.File, size int) error {
			output := testfs.OpenFile(t, os.DevNull, unix.O_WRONLY)
			for size > 0 {
				length, err := unix.Sendfile(int(output.Fd()), int(file.Fd()), nil, size)
				if size -= length; err != nil || length == 0 {
					return err
				}
			}
			return nil
		}},
		"mapping": {savedSize: 100, read: func(file *os.File, size int) error {
			_, _ = testfs.TryScript(t.Context(), "/", `cp "$1" "$2"`, file.Name(), t.TempDir())
			if err := testfs.CopyInKernel(make([]byte, size), testfs.MapFile(t, file, size, unix.MAP_PRIVATE)); err != nil {
				return unix.EIO
			}
			return nil
		}},
	}
	for name, testCase := range cases {
		testfs.WriteFile(t, a+"/"+name, testfs.GenerateBytes(1, testCase.savedSize))
		testfs.OpenInProcess(t, a+"/"+name, unix.O_WRONLY|unix.O_APPEND).Require(newWriteCall([]byte("lost")))
	}
	cluster.GetNode(0).Kill()
	record := testfs.GenerateBytes(2, testfs.MiB)
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			path := b + "/" + name
			var file *os.File
			var size int64
			if testCase.statsPath {
				size = testfs.GetStat(t, path).Size
			} else {
				file = testfs.OpenFile(t, path, unix.O_RDONLY)
				size = testfs.GetDescriptorStat(t, file).Size
			}
			require.EqualValues(t, testCase.savedSize+1, size)
			testfs.Append(t, c+"/"+name, record)
			if testCase.statsPath {
				file = testfs.OpenFile(t, path, unix.O_RDONLY)
			}
			require.EqualValues(t, testCase.savedSize+len(record)+1, testfs.GetDescriptorStat(t, file).Size)
			require.ErrorIs(t, testCase.read(file, int(size)), unix.EIO)

			// A new descriptor has the record at once, and the old one after at most one more error.
			_, _ = file.ReadAt(make([]byte, 1), size-1)
			for _, reader := range []*os.File{testfs.OpenFile(t, path, unix.O_RDONLY), file} {
				actual := make([]byte, len(record))
				_, err := reader.ReadAt(actual, size-1)
				require.NoError(t, err)
				testfs.RequireBytes(t, record, actual, "the appended record")
			}
		})
	}
}
