package posix

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel sends no FLUSH when io_uring closes a file of its own table.
func TestCloseOfARegisteredFilePublishesItsWrites(t *testing.T) {
	t.Parallel()
	testfs.RunWithVisibleAndHiddenCallers(t, func(suite *testfs.Suite) {
		for _, keepsDescriptor := range []bool{false, true} {
			suite.Run(fmt.Sprintf("keeps descriptor=%t", keepsDescriptor), func(t *testing.T, a, b string) {
				requireRing(t)
				for index := range 10 {
					name, data := fmt.Sprint("/f", index), testfs.GenerateBytes(1, 4*kib)
					writeAndCloseRegisteredFile(t, a+name, data, keepsDescriptor)
					status, err := os.Stat(b + name)
					require.NoError(t, err)
					if suite.HidesCallers && status.Size() < int64(len(data)) {
						knownbug.ExpectIntermittentFailure(t, fmt.Errorf("size %d after the close, expected %d", status.Size(), len(data)))
						return
					}
					require.EqualValues(t, len(data), status.Size())
				}
			})
		}
	})
}

// writeAndCloseRegisteredFile creates path, writes the first byte of data through a descriptor, and then all of it through a file table.
func writeAndCloseRegisteredFile(t *testing.T, path string, data []byte, keepsDescriptor bool) {
	const opClose = 19
	file := testfs.OpenFile(t, path, unix.O_CREAT|unix.O_WRONLY)
	ring, err := openRing(file)
	require.NoError(t, err)
	defer ring.Close()
	testfs.WriteAt(t, file, 0, string(data[:1]))
	if !keepsDescriptor {
		require.NoError(t, file.Close())
	}
	length, err := transfer{isWrite: true, buffer: data, entryFlags: registeredFile}.runOn(ring)
	require.NoError(t, err)
	require.Len(t, data, length)
	_, err = ring.Run(uring.Entry{Opcode: opClose, FileIndex: 1}, nil)
	require.NoError(t, err)
	runtime.KeepAlive(data)
}
