package fence

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
)

const testDiskSize = 64 << 20

func createDisk(t testing.TB, directory string) *disk.Device {
	t.Helper()
	path := filepath.Join(directory, "disk")
	require.NoError(t, disk.CreateFile(path, testDiskSize, false))
	return openDisk(t, path)
}

func openDisk(t testing.TB, path string) *disk.Device {
	t.Helper()
	device, err := disk.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, device.Close()) })
	return device
}

func createMethod(t testing.TB, config Config, device *disk.Device) Method {
	t.Helper()
	method, err := New(config, device, uuid.Nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, method.Close()) })
	return method
}

func attachWriter(t testing.TB, method Method, incarnation uint64) Writer {
	t.Helper()
	w, err := method.Attach(t.Context(), incarnation)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, w.Close()) })
	return w
}

func readDisk(t testing.TB, device *disk.Device, offset int64, length int) []byte {
	t.Helper()
	data := disk.AllocateAligned(length)
	require.NoError(t, device.ReadAt(data, offset))
	return data
}

func TestWritePadsEachSegment(t *testing.T) {
	device := createDisk(t, t.TempDir())
	w := attachWriter(t, createMethod(t, Config{}, device), 1)
	random := rand.NewChaCha8([32]byte{1})
	expected := make([]byte, 3*largeBufferSize)
	// The order is from long to short, so padding must overwrite stale buffer and disk content.
	for _, lengths := range [][]int{
		{5, 2*largeBufferSize + 1, 9}, {largeBufferSize - 1, 1}, {largeBufferSize}, {smallBufferSize + 1},
		{smallBufferSize}, {1, 0, 4096, 4097, 4095}, {1}, {0}, {},
	} {
		var segments [][]byte
		offset := disk.BlockSize
		for _, length := range lengths {
			segment := make([]byte, length)
			_, err := random.Read(segment)
			require.NoError(t, err)
			segments = append(segments, segment)
			offset += copy(expected[offset:], segment)
			for ; offset%disk.BlockSize != 0; offset++ {
				expected[offset] = 0
			}
		}
		require.NoError(t, w.Write(disk.BlockSize, segments))
		require.True(t, bytes.Equal(expected, readDisk(t, device, 0, len(expected))), "segment lengths %v", lengths)
	}
}

func TestWriteDoesNotAllocate(t *testing.T) {
	w := attachWriter(t, createMethod(t, Config{}, createDisk(t, t.TempDir())), 1)
	segments := [][]byte{make([]byte, 3000), make([]byte, 9000)}
	var err error
	require.Zero(t, testing.AllocsPerRun(20, func() { err = w.Write(0, segments) }))
	require.NoError(t, err)
}

func TestWriteFailsAfterFenceOrClose(t *testing.T) {
	method := createMethod(t, Config{}, createDisk(t, t.TempDir()))
	fenced, closed, unaffected := attachWriter(t, method, 1), attachWriter(t, method, 2), attachWriter(t, method, 3)
	require.NoError(t, method.CheckPeer(fenced.Identity()))
	require.NoError(t, closed.Close())
	for range 2 {
		require.NoError(t, method.Fence(t.Context(), fenced.Identity()))
		require.NoError(t, method.Fence(t.Context(), closed.Identity()))
	}
	segments := [][]byte{{1}}
	require.ErrorIs(t, fenced.Write(0, segments), ErrFenced)
	require.ErrorIs(t, closed.Write(0, segments), ErrFenced)
	require.NoError(t, unaffected.Write(0, segments))
	require.ErrorContains(t, unaffected.Write(1, segments), "not aligned")
}
