package posix

import (
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

var (
	seedCount = flag.Int("random-seeds", 4, "number of seeds in TestRandomOperations")
	stepCount = flag.Int("random-steps", 600, "number of operations per seed in TestRandomOperations")
)

// TestRandomOperations applies each operation to a local directory and to a random mount, and
// compares every result and the final trees.
func TestRandomOperations(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for seed := range *seedCount {
		suite.Run(fmt.Sprint("seed ", seed), func(t *testing.T, a, b string) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			reference, subject := &tree{t: t, root: t.TempDir()}, &tree{t: t}
			var history []string
			successCount := 0
			for step := range *stepCount {
				operation := generateOperation(random)
				subject.root = []string{a, b}[random.IntN(2)]
				history = append(history, fmt.Sprintf("%s %+v", subject.root, operation))
				expected, expectedErrno := reference.applyOperation(operation)
				actual, actualErrno := subject.applyOperation(operation)
				if expected != actual || expectedErrno != actualErrno {
					t.Fatalf("step %d: expected %q (%v), got %q (%v); last operations:\n%s", step,
						expected, expectedErrno, actual, actualErrno, strings.Join(history[max(0, step-40):], "\n"))
				}
				if expectedErrno == 0 {
					successCount++
				}
			}
			require.Greater(t, successCount, *stepCount/4, "too few operations succeed to cover the file system")
			const describeTree = `find . -mindepth 1 -printf '%p %y %m\n' -type f -printf '%p %s %n\n' -exec cksum {} + | sort`
			expected := testfs.RunScript(t, reference.root, describeTree)
			require.Equal(t, expected, testfs.RunScript(t, a, describeTree))
			require.Equal(t, expected, testfs.RunScript(t, b, describeTree))
		})
	}
}

type operation struct {
	name           string
	path, target   string
	slot           int
	offset, length int
	seed           int
}

// A name that is listed several times is drawn more often.
var operationNames = strings.Fields(`open open open mkdir mkdir rmdir unlink rename noreplace exchange link symlink
	chmod truncate stat read read list append setxattr getxattr pwrite pwrite pwrite pwrite pread pread ftruncate punch fstat`)

const slotCount = 4

func generateOperation(random *rand.Rand) operation {
	generatePath := func() string {
		return []string{"", "", "", "/d", "/d", "/e", "/d/e"}[random.IntN(7)] + []string{"/d", "/e", "/f", "/g", "/h"}[random.IntN(5)]
	}
	generateSize := func() int { return 1 + random.IntN(1<<random.IntN(21)) }
	result := operation{
		name: operationNames[random.IntN(len(operationNames))], path: generatePath(), target: generatePath(),
		slot: random.IntN(slotCount), offset: generateSize() - 1, length: generateSize(), seed: random.IntN(1 << 30),
	}
	// Mostly use the names d and e for directories, so that nested paths often exist.
	switch last := len(result.path) - 1; {
	case result.name == "mkdir" || result.name == "rmdir":
		result.path = result.path[:last] + []string{"d", "e"}[random.IntN(2)]
	case random.IntN(8) > 0:
		result.path = result.path[:last] + []string{"f", "g", "h"}[random.IntN(3)]
		result.target = result.target[:len(result.target)-1] + []string{"f", "g", "h"}[random.IntN(3)]
	}
	return result
}

// tree is a directory with a table of open files. A file stays on the mount that opened it.
type tree struct {
	t     *testing.T
	root  string
	files [slotCount]*os.File
}

// applyOperation returns a description of the result that is comparable between file systems.
func (r *tree) applyOperation(operation operation) (string, unix.Errno) {
	result, err := r.executeOperation(operation)
	var errno unix.Errno
	if err != nil {
		require.ErrorAs(r.t, err, &errno)
		return "", errno
	}
	return result, 0
}

func (r *tree) executeOperation(operation operation) (string, error) {
	path, target := r.root+operation.path, r.root+operation.target
	switch operation.name {
	case "open":
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|[]int{0, 0, os.O_TRUNC, os.O_EXCL}[operation.seed%4], 0o644)
		if err != nil {
			return "", err
		}
		r.t.Cleanup(func() { _ = file.Close() })
		if previous := r.files[operation.slot]; previous != nil {
			require.NoError(r.t, previous.Close())
		}
		r.files[operation.slot] = file
		return "", file.Sync()
	case "mkdir":
		return "", unix.Mkdir(path, 0o755)
	case "rmdir":
		return "", unix.Rmdir(path)
	case "unlink":
		return "", unix.Unlink(path)
	case "rename":
		return "", unix.Rename(path, target)
	case "noreplace":
		return "", renameWithFlags(path, target, unix.RENAME_NOREPLACE)
	case "exchange":
		return "", renameWithFlags(path, target, unix.RENAME_EXCHANGE)
	case "link":
		return "", unix.Link(path, target)
	case "symlink":
		return "", unix.Symlink(filepath.Base(target), path)
	case "chmod":
		return "", unix.Chmod(path, 0o700|uint32(operation.seed&0o77))
	case "truncate":
		return "", unix.Truncate(path, int64(operation.offset))
	case "stat":
		return describeInfo(os.Lstat(path))
	case "read":
		return describeData(os.ReadFile(path))
	case "list":
		entries, err := os.ReadDir(filepath.Dir(path))
		return fmt.Sprint(entries), err
	case "append":
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return "", err
		}
		_, err = file.Write(testfs.GenerateBytes(operation.seed, operation.length))
		return "", errors.Join(err, file.Close())
	case "setxattr":
		return "", unix.Setxattr(path, "user.key", testfs.GenerateBytes(operation.seed, 8), operation.seed%3)
	case "getxattr":
		value := make([]byte, 8)
		_, err := unix.Getxattr(path, "user.key", value)
		return string(value), err
	}
	if r.files[operation.slot] == nil {
		return "", unix.EBADF
	}
	return executeDescriptorOperation(r.files[operation.slot], operation)
}

// executeDescriptorOperation ends each change with fsync, which makes it visible on other mounts.
func executeDescriptorOperation(file *os.File, operation operation) (string, error) {
	offset := int64(operation.offset)
	var err error
	switch operation.name {
	case "fstat":
		return describeInfo(file.Stat())
	case "pread":
		return describeData(io.ReadAll(io.NewSectionReader(file, offset, int64(operation.length))))
	case "pwrite":
		data := testfs.GenerateBytes(operation.seed, operation.length)
		_, err = file.WriteAt(data, offset)
		if err == nil { // The second write overlaps buffered data.
			_, err = file.WriteAt(data[:len(data)/2], offset+int64(operation.seed%len(data)))
		}
	case "ftruncate":
		err = file.Truncate(offset)
	case "punch":
		err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, int64(operation.length))
	default:
		panic("unknown operation " + operation.name)
	}
	return "", errors.Join(err, file.Sync())
}

func describeInfo(info os.FileInfo, err error) (string, error) {
	if err != nil {
		return "", err
	}
	if info.IsDir() { // The size and link count of a directory depend on the file system.
		return info.Mode().String(), nil
	}
	return fmt.Sprint(info.Mode(), " size ", info.Size(), " links ", info.Sys().(*syscall.Stat_t).Nlink), nil
}

func describeData(data []byte, err error) (string, error) {
	return fmt.Sprintf("%d bytes with CRC %08x", len(data), crc32.ChecksumIEEE(data)), err
}
