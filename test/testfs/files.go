// Package testfs holds the file, command and process helpers of the black-box suites.
//
// The helpers make plain system calls and never retry, so that a spurious errno fails the test.
package testfs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
)

// Sizes in bytes.
const (
	KiB = 1 << 10
	MiB = 1 << 20
	GiB = 1 << 30
)

// Timeout bounds every wait for an event that must happen. It detects hangs and is no speed target.
const Timeout = 90 * time.Second

// GenerateBytes returns size pseudo-random bytes that depend only on seed.
func GenerateBytes(seed, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data) // ChaCha8.Read never fails.
	return data
}

// WriteFile creates or truncates path, writes data and closes it.
func WriteFile[Data string | []byte](t testing.TB, path string, data Data) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(data), 0o644))
}

// OpenFile opens path, with mode 0644 if it creates it, and closes it when the test ends.
func OpenFile(t testing.TB, path string, flags int) *os.File {
	t.Helper()
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
	require.NoError(t, err, "open %q with flags %#x", path, flags)
	file := os.NewFile(uintptr(descriptor), path)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

// TryOpen opens and closes path, and returns the first error.
func TryOpen(path string, flags int) error {
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

// WriteAt writes all of data to file at offset.
func WriteAt[Data string | []byte](t testing.TB, file *os.File, offset int64, data Data) {
	t.Helper()
	_, err := file.WriteAt([]byte(data), offset)
	require.NoError(t, err)
}

// Overwrite opens the existing file at path, writes data at offset and closes it.
func Overwrite[Data string | []byte](t testing.TB, path string, offset int64, data Data) {
	t.Helper()
	file := OpenFile(t, path, unix.O_WRONLY)
	WriteAt(t, file, offset, data)
	require.NoError(t, file.Close())
}

// Append opens or creates path with O_APPEND, writes data and closes it.
func Append[Data string | []byte](t testing.TB, path string, data Data) {
	t.Helper()
	file := OpenFile(t, path, unix.O_WRONLY|unix.O_APPEND|unix.O_CREAT)
	_, err := file.Write([]byte(data))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// ReadDescriptor returns the whole content of file, using only pread.
func ReadDescriptor(file *os.File) ([]byte, error) {
	return io.ReadAll(io.NewSectionReader(file, 0, 1<<62))
}

// RequireBytes compares two contents and reports the first differing offset instead of a dump.
func RequireBytes[Data string | []byte](t testing.TB, expected Data, actual []byte, subject string) {
	t.Helper()
	expectedBytes := []byte(expected)
	if bytes.Equal(expectedBytes, actual) {
		return
	}
	offset := 0
	for offset < min(len(expected), len(actual)) && expected[offset] == actual[offset] {
		offset++
	}
	t.Fatalf("%s: expected %d bytes, got %d; at offset %d expected %.16q, got %.16q",
		subject, len(expected), len(actual), offset, expectedBytes[offset:], actual[offset:])
}

// RequireContent checks the size and content of path through a new descriptor.
func RequireContent[Data string | []byte](t testing.TB, path string, expected Data) {
	t.Helper()
	require.EqualValues(t, len(expected), GetStat(t, path).Size, "size of %q", path)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	RequireBytes(t, expected, actual, path)
}

// RequireDescriptorContent checks the content and then the size of an open file.
func RequireDescriptorContent[Data string | []byte](t testing.TB, file *os.File, expected Data) {
	t.Helper()
	actual, err := ReadDescriptor(file)
	require.NoError(t, err)
	RequireBytes(t, expected, actual, file.Name())
	require.EqualValues(t, len(expected), GetDescriptorStat(t, file).Size, "size of %q", file.Name())
}

// GetStat returns the result of lstat.
func GetStat(t testing.TB, path string) unix.Stat_t {
	t.Helper()
	var stat unix.Stat_t
	require.NoError(t, unix.Lstat(path, &stat), "lstat %q", path)
	return stat
}

// GetDescriptorStat returns the result of fstat.
func GetDescriptorStat(t testing.TB, file *os.File) unix.Stat_t {
	t.Helper()
	var stat unix.Stat_t
	require.NoError(t, unix.Fstat(int(file.Fd()), &stat), "fstat %q", file.Name())
	return stat
}

// RequireMissing checks that lstat of path fails with ENOENT.
func RequireMissing(t testing.TB, path string) {
	t.Helper()
	require.ErrorIs(t, unix.Lstat(path, new(unix.Stat_t)), unix.ENOENT, "lstat %q", path)
}

// ListNames returns the sorted names in directory.
func ListNames(t testing.TB, directory string) []string {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names
}

// MakeDirectory creates path and its missing parents, and returns path.
func MakeDirectory(t testing.TB, path string) string {
	t.Helper()
	require.NoError(t, os.MkdirAll(path, 0o755))
	return path
}

// JoinEach returns the path of name in each of directories.
func JoinEach(directories []string, name string) []string {
	paths := make([]string, len(directories))
	for index, directory := range directories {
		paths[index] = filepath.Join(directory, name)
	}
	return paths
}

// GetFreeBytes returns the space that statfs reports as available at path.
func GetFreeBytes(t testing.TB, path string) int64 {
	t.Helper()
	var stat unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &stat))
	return int64(stat.Bfree) * stat.Frsize
}

// MapFile maps size bytes of file for reading and writing, until the test ends.
// The flags are MAP_SHARED or MAP_PRIVATE.
func MapFile(t testing.TB, file *os.File, size, flags int) []byte {
	t.Helper()
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, flags)
	if flags&unix.MAP_SHARED != 0 && errors.Is(err, unix.ENODEV) {
		t.Skip("shared mappings need Linux 6.6")
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(mapping) })
	return mapping
}

// UnmapFile ends a mapping of MapFile early. It keeps the addresses reserved for MapFile's cleanup.
func UnmapFile(mapping []byte) error {
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&mapping[0]), uintptr(len(mapping)), unix.PROT_NONE, unix.MAP_FIXED|unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return err
}

// CreateEmptyFiles creates fileCount empty files in directory and returns their sorted names.
func CreateEmptyFiles(t testing.TB, directory string, fileCount int) []string {
	t.Helper()
	names := make([]string, fileCount)
	const workerCount = 32
	RunConcurrently(t, workerCount, func(worker int) error {
		for index := worker; index < fileCount; index += workerCount {
			names[index] = fmt.Sprintf("file-%08d", index)
			if err := TryOpen(filepath.Join(directory, names[index]), unix.O_CREAT|unix.O_EXCL); err != nil {
				return fmt.Errorf("create %q: %w", names[index], err)
			}
		}
		return nil
	})
	return names
}

// WaitForFreeBytes waits until statfs at path reports at least expected bytes as available.
func WaitForFreeBytes(t testing.TB, path string, expected int64) {
	t.Helper()
	var actual int64
	defer func() { t.Logf("%q has %d free bytes, expected %d", path, actual, expected) }()
	harness.WaitUntil(t, "the return of freed space", func() bool {
		time.Sleep(100 * time.Millisecond)
		actual = GetFreeBytes(t, path)
		return actual >= expected
	})
}

// WaitForService waits until mount accepts a write again.
func WaitForService(t testing.TB, mount string) {
	t.Helper()
	harness.WaitUntil(t, "a successful write on "+mount, func() bool { return os.WriteFile(mount+"/probe", []byte("x"), 0o644) == nil })
}
