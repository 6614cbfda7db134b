package disk

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var testSuperblock = Superblock{UUID: uuid.MustParse("00112233-4455-6677-8899-aabbccddeeff"), FormatVersion: 7}

func openWithContent(t *testing.T, content []byte) *Device {
	t.Helper()
	path := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	device, err := Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, device.Close()) })
	return device
}

func TestChecksumIsCRC32C(t *testing.T) {
	require.EqualValues(t, 0xe3069283, Checksum([]byte("123456789")))
}

func TestReadAndWrite(t *testing.T) {
	device := openWithContent(t, make([]byte, 3*BlockSize))
	written, read := AllocateAligned(2*BlockSize), AllocateAligned(2*BlockSize)
	copy(written, bytes.Repeat([]byte("abc"), BlockSize))
	require.NoError(t, device.WriteAt(written, BlockSize))
	require.NoError(t, device.ReadAt(read, BlockSize))
	require.Equal(t, written, read)

	require.ErrorIs(t, device.ReadAt(read, 2*BlockSize), io.ErrUnexpectedEOF)
	require.ErrorContains(t, device.ReadAt(read, 512), "not aligned")
	require.ErrorContains(t, device.WriteAt(written[:512], 0), "not aligned")
	require.ErrorContains(t, device.WriteAt(written[1:BlockSize+1], 0), "not aligned")
}

func TestAWriteIntoAHoleUsesAIOOnExt4(t *testing.T) {
	device := openWithContent(t, nil)
	if device.fileSystemType != unix.EXT4_SUPER_MAGIC {
		t.Skip("the temporary directory is not on ext4")
	}
	require.NoError(t, device.file.Truncate(3*BlockSize))
	written, read := AllocateAligned(BlockSize), AllocateAligned(BlockSize)
	copy(written, "data")
	isWritten, errno := device.queue.TryWrite(device.descriptor, written, BlockSize)
	require.True(t, isWritten, errno)
	require.NoError(t, device.ReadAt(read, BlockSize))
	require.Equal(t, written, read)
}

func TestOpenRejectsOtherFileTypes(t *testing.T) {
	directory := t.TempDir()
	pipePath := filepath.Join(directory, "pipe")
	require.NoError(t, unix.Mkfifo(pipePath, 0o600))
	for _, path := range []string{directory, pipePath} {
		_, err := Open(path)
		require.ErrorContains(t, err, "neither a regular file nor a block device")
	}
	_, err := Open(filepath.Join(directory, "new\nline"))
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NotContains(t, err.Error(), "\n")
}

func TestCreateFile(t *testing.T) {
	const size = zeroFillLength + BlockSize
	for _, preallocate := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "disk")
		require.ErrorContains(t, CreateFile(path, 1000, preallocate), "not a positive multiple")
		require.NoError(t, CreateFile(path, size, preallocate))
		require.ErrorIs(t, CreateFile(path, BlockSize, preallocate), fs.ErrExist)
		var status unix.Stat_t
		require.NoError(t, unix.Stat(path, &status))
		require.EqualValues(t, unix.S_IFREG|0o600, status.Mode)
		require.EqualValues(t, size, status.Size)
		require.Equal(t, preallocate, status.Blocks*512 >= size)
	}
}

func TestSuperblock(t *testing.T) {
	for _, size := range []int{0, 100, BlockSize} {
		_, err := openWithContent(t, make([]byte, size)).ReadSuperblock()
		require.ErrorIs(t, err, ErrNoSuperblock)
	}
	device := openWithContent(t, make([]byte, BlockSize))
	require.NoError(t, device.WriteSuperblock(testSuperblock))
	superblock, err := device.ReadSuperblock()
	require.NoError(t, err)
	require.Equal(t, testSuperblock, superblock)

	for index := len(superblockMagic); index < BlockSize; index++ {
		block := encodeSuperblock(testSuperblock)
		block[index] ^= 1
		_, err := decodeSuperblock(block)
		require.ErrorIs(t, err, ErrDamagedSuperblock, "flipped byte %d", index)
	}
}

func FuzzDecodeSuperblock(f *testing.F) {
	f.Add(encodeSuperblock(testSuperblock))
	f.Add([]byte(superblockMagic))
	f.Fuzz(func(t *testing.T, block []byte) {
		superblock, err := decodeSuperblock(block)
		if err != nil {
			require.Zero(t, superblock)
			return
		}
		decodedAgain, err := decodeSuperblock(encodeSuperblock(superblock))
		require.NoError(t, err)
		require.Equal(t, superblock, decodedAgain)
	})
}

func TestDescribeContent(t *testing.T) {
	for _, test := range []struct {
		size, offset   int
		data, expected string
	}{
		{0, 0, "", ""},
		{3 * probeLength, 0, "", ""},
		{BlockSize, 0, superblockMagic, "a leasefs volume"},
		{3 * probeLength, 1080, "\x53\xef", "an ext4 file system"},
		{5, 0, "notes", "non-zero data"},
		{3*probeLength + 7, 3*probeLength + 6, "x", "non-zero data"},
	} {
		content := make([]byte, test.size)
		copy(content[test.offset:], test.data)
		description, err := openWithContent(t, content).DescribeContent()
		require.NoError(t, err)
		require.Equal(t, test.expected, description, "size %d", test.size)
	}
}
