package posix

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// Both sizes and tailOffset are in the first page.
const sizeBeforeExtension, tailOffset, sizeAfterExtension = 2000, 2500, 4000

var extensionCalls = map[string]func(*os.File) error{
	"ftruncate": func(file *os.File) error { return file.Truncate(sizeAfterExtension) },
	"truncate":  func(file *os.File) error { return os.Truncate(file.Name(), sizeAfterExtension) },
	"fallocate": func(file *os.File) error { return unix.Fallocate(int(file.Fd()), 0, 0, sizeAfterExtension) },
	"pwrite":    func(file *os.File) error { return ignoreLength(file.WriteAt([]byte{0}, sizeAfterExtension-1)) },
}

// mapShortFile creates a file of sizeBeforeExtension zeros, and maps its page.
func mapShortFile(t *testing.T, path string) (file *os.File, mapping []byte) {
	testfs.WriteFile(t, path, make([]byte, sizeBeforeExtension))
	file = testfs.OpenFile(t, path, unix.O_RDWR)
	return file, testfs.MapFile(t, file, pageBytes, unix.MAP_SHARED)
}

func TestExtensionBesideMappedStoresKeepsRemoteWrites(t *testing.T) {
	const roundCount, writeCount = 10, 3
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	for name, extendFile := range extensionCalls {
		t.Run(name, func(t *testing.T) {
			for round := range roundCount {
				fileName := fmt.Sprint(name, round)
				file, mapping := mapShortFile(t, cluster.GetMount(0, fileName))
				writers := []*os.File{
					testfs.OpenFile(t, cluster.GetMount(1, fileName), unix.O_RDWR), testfs.OpenFile(t, cluster.GetMount(2, fileName), unix.O_RDWR),
				}
				storeByte := func() error { return testfs.CopyInKernel(mapping, []byte("s")) }
				require.NoError(t, storeByte())
				testfs.RepeatDuring(t, storeByte, func() error {
					testfs.RunConcurrently(t, len(writers)+1, func(index int) (err error) {
						if index == len(writers) {
							return extendFile(file)
						}
						for writeIndex := 0; writeIndex < writeCount && err == nil; writeIndex++ {
							_, err = writers[index].WriteAt([]byte("w"), int64(tailOffset+index*writeCount+writeIndex))
							err = errors.Join(err, writers[index].Sync())
						}
						return err
					})
					return nil
				})
				expected := make([]byte, sizeAfterExtension)
				expected[0] = 's'
				copy(expected[tailOffset:], bytes.Repeat([]byte("w"), len(writers)*writeCount))
				testfs.RequireContent(t, writers[0].Name(), expected)
			}
		})
	}
}

func TestExtensionZeroesStoresBeyondTheOldEnd(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	for name, extendFile := range extensionCalls {
		t.Run(name, func(t *testing.T) {
			file, mapping := mapShortFile(t, cluster.GetMount(0, name))
			require.NoError(t, testfs.CopyInKernel(mapping[sizeBeforeExtension-1:], []byte("kept up to the old end")))
			require.NoError(t, errors.Join(extendFile(file), testfs.CopyInKernel(mapping[tailOffset:], []byte("s"))))
			expected, mapped := make([]byte, sizeAfterExtension), make([]byte, sizeAfterExtension)
			expected[sizeBeforeExtension-1], expected[tailOffset] = 'k', 's'
			require.NoError(t, errors.Join(testfs.CopyInKernel(mapped, mapping[:sizeAfterExtension]), file.Sync()))
			testfs.RequireBytes(t, expected, mapped, "the mapping")
			testfs.RequireContent(t, cluster.GetMount(1, name), expected)
		})
	}
}

// The recalls write the page back, and the refreshes update the kernel's size, at any point of the extension.
func TestExtensionBesideRemoteCallsZeroesStoresBeyondTheOldEnd(t *testing.T) {
	const roundCount = 150
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	for round := range roundCount {
		name := fmt.Sprint(round)
		file, mapping := mapShortFile(t, cluster.GetMount(0, name))
		remote := testfs.OpenFile(t, cluster.GetMount(1, name), unix.O_RDONLY)
		require.NoError(t, testfs.CopyInKernel(mapping[sizeBeforeExtension-1:], []byte("kept up to the old end")))
		testfs.RunConcurrently(t, 2, func(index int) error {
			if index == 0 {
				return remote.Chmod(0o600)
			}
			time.Sleep(time.Duration(round%30) * 100 * time.Microsecond)
			return errors.Join(file.Truncate(sizeAfterExtension), testfs.CopyInKernel(mapping[tailOffset:], []byte("s")))
		})
		expected := make([]byte, sizeAfterExtension)
		expected[sizeBeforeExtension-1], expected[tailOffset] = 'k', 's'
		testfs.RequireContent(t, remote.Name(), expected)
	}
}
