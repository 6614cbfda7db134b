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

// Before Linux 6.16, a recall copies the page before the kernel can zero it.
func TestExtensionBesideARecallZeroesStoresBeyondTheOldEnd(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	file, mapping := mapShortFile(t, cluster.GetMount(0, "f"))
	testfs.OpenFile(t, cluster.GetMount(2, "f"), unix.O_RDONLY)
	remote := testfs.OpenFile(t, cluster.GetMount(1, "f"), unix.O_WRONLY)
	require.NoError(t, testfs.CopyInKernel(mapping[sizeBeforeExtension-1:], []byte("kept up to the old end")))
	cluster.GetNode(2).Pause() // The extension waits for this reader.
	testfs.RunConcurrently(t, 2, func(index int) error {
		if index == 0 {
			return errors.Join(file.Truncate(sizeAfterExtension), testfs.CopyInKernel(mapping[tailOffset:], []byte("s")))
		}
		defer cluster.GetNode(2).Resume()
		time.Sleep(300 * time.Millisecond)
		_, err := remote.Stat()
		return err
	})
	expected := make([]byte, sizeAfterExtension)
	expected[sizeBeforeExtension-1], expected[tailOffset] = 'k', 's'
	testfs.RequireContent(t, remote.Name(), expected)
}
