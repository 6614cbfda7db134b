package workload

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

type operation = history.Operation

// client is one sequential caller. Only its own goroutine uses it.
type client struct {
	Config
	workload history.Workload
	index    int
	isAudit  bool
	recorder *history.Recorder
	random   *rand.Rand

	lastStamp uint64
	root      int
	// retained holds the descriptors that stay open between steps, by path.
	retained map[string]descriptor
	// lockedFiles is retained for the descriptors of locks.
	lockedFiles map[string]*lockedFile
	locks       lockProcess
	// hasFailed is set by a failed call, and ends the use of root and retained.
	hasFailed bool
}

// descriptor is an open file.
type descriptor struct {
	fd       int
	openedAt int64
}

func (c *client) newStamp() uint64 {
	c.lastStamp++
	return c.lastStamp
}

// chooseIndex draws from [0, count), low values more often than high ones.
func (c *client) chooseIndex(count int) int { return min(c.random.IntN(count), c.random.IntN(count)) }

// chooseLength draws a positive multiple of the word size that is at most limit.
func (c *client) chooseLength(limit int64) int64 {
	return (1 + c.random.Int64N(max(1, limit/history.WordSize))) * history.WordSize
}

func (c *client) chooseOneIn(count int) bool { return c.random.IntN(count) == 0 }

func (c *client) chooseGroup() string {
	return formatGroup(c.workload, c.chooseIndex(c.getGroupCount()))
}

// chooseNearbyGroup draws one of two groups, so that about four nodes share each. During a stall,
// every client that may use a blocked group ends up waiting on it, and the cost of checking a
// namespace is exponential in their number.
func (c *client) chooseNearbyGroup() string {
	return formatGroup(c.workload, (c.Node/2+c.random.IntN(2))%c.getGroupCount())
}

func (c *client) listGroups() []string {
	var groups []string
	for group := range c.getGroupCount() {
		groups = append(groups, formatGroup(c.workload, group))
	}
	return groups
}

func formatGroup(workload history.Workload, group int) string {
	return fmt.Sprintf("%s-%d", workload, group)
}

// record runs and records one operation.
func (c *client) record(request operation, call func(*operation) error) operation {
	request.Node, request.Workload, request.IsAudit = c.Node, c.workload, c.isAudit
	result := c.recorder.Record(request, call)
	c.hasFailed = c.hasFailed || result.HasFailed()
	return result
}

// recordTransfer is record for an operation that reads or changes file data.
func (c *client) recordTransfer(request operation, call func(*operation) error) operation {
	return c.record(request, func(result *operation) error {
		if c.LocalMutex != nil {
			c.LocalMutex.Lock()
			defer c.LocalMutex.Unlock()
		}
		return call(result)
	})
}

// recordFileCall records call on the file at path. If isRetained, the descriptor stays open for
// later calls with the same path and flags; otherwise the operation includes open and close.
func (c *client) recordFileCall(request operation, path string, flags int, isRetained bool, call func(fd int, result *operation) error) operation {
	key := fmt.Sprintf("%s:%o", path, flags)
	file, isOpen := c.retained[key]
	if isRetained && isOpen {
		request.OpenedAt = file.openedAt
		return c.recordTransfer(request, func(result *operation) error { return call(file.fd, result) })
	}
	return c.recordTransfer(request, func(result *operation) error {
		fd, err := c.openPath(path, flags)
		if err != nil {
			return err
		}
		if isRetained {
			err = call(fd, result)
			c.retainDescriptor(key, descriptor{fd: fd, openedAt: result.Call})
			return err
		}
		err, closeErr := call(fd, result), unix.Close(fd)
		var closeErrno unix.Errno
		if errors.Is(err, unix.EDQUOT) && errors.As(closeErr, &closeErrno) {
			result.CloseError = unix.ErrnoName(closeErrno)
		}
		return cmp.Or(err, closeErr)
	})
}

func (c *client) retainDescriptor(key string, file descriptor) {
	if c.retained == nil {
		c.retained = map[string]descriptor{}
	}
	c.retained[key] = file
}

func (c *client) openPath(path string, flags int) (int, error) {
	return unix.Openat(c.root, path, flags|unix.O_CLOEXEC, 0o644)
}

// recordClose closes file in an operation of its own.
func (c *client) recordClose(request operation, file descriptor) {
	request.Action, request.OpenedAt = history.Close, file.openedAt
	c.record(request, func(*operation) error { return unix.Close(file.fd) })
}

func (c *client) closeAll() {
	for key, file := range c.retained {
		c.recordClose(operation{Name: key}, file)
	}
	clear(c.retained)
	for path, file := range c.lockedFiles {
		c.recordLockedClose(operation{Name: path}, file)
	}
	clear(c.lockedFiles)
	_ = unix.Close(c.root) // The kernel sends no FLUSH for a directory.
}

// acceptAnswer stores err in result and returns nil if err is one of answers.
func acceptAnswer(result *operation, err error, answers ...unix.Errno) error {
	var errno unix.Errno
	if errors.As(err, &errno) && slices.Contains(answers, errno) {
		result.Answer = unix.ErrnoName(errno)
		return nil
	}
	return err
}

func storeStat(result *operation, stat *unix.Stat_t) {
	result.Inode, result.IsDirectory = stat.Ino, stat.Mode&unix.S_IFMT == unix.S_IFDIR
}

// statSize stores the size of the file in result.
func statSize(fd int, result *operation) error {
	var stat unix.Stat_t
	err := unix.Fstat(fd, &stat)
	result.Size = stat.Size
	return err
}

// writeRange writes the stamp, offset and length of request with one pwrite. The kernel splits a large
// write and returns a short count if a later part fails, so the remainder is written to get that errno.
// A short count without an errno is io.ErrShortWrite.
func writeRange(fd int, request *operation) error {
	data := history.Encoding(history.Positional).Encode(request.Stamp, request.Offset, request.Length)
	count, err := unix.Pwrite(fd, data, request.Offset)
	if err == nil && count < len(data) {
		_, err = unix.Pwrite(fd, data[count:], request.Offset+int64(count))
	}
	return checkWriteCount(count, request.Length, err)
}

func checkWriteCount(count int, expected int64, err error) error {
	if err == nil && int64(count) != expected {
		return io.ErrShortWrite
	}
	return err
}

// readRange reads the offset and length of result with one pread.
func readRange(fd int, result *operation) error {
	data := make([]byte, result.Length)
	count, err := unix.Pread(fd, data, result.Offset)
	if err == nil && count > 0 && count < len(data) { // The next read tells the end of the file from an unreadable part.
		_, err = unix.Pread(fd, make([]byte, 1), result.Offset+int64(count))
	}
	if err == nil {
		result.Runs = history.Encoding(history.Positional).Decode(data[:count], result.Offset)
	}
	return err
}

// readToEnd reads from the offset of result to the end of the file.
func readToEnd(fd int, encoding history.Encoding, result *operation) error {
	var data []byte
	for {
		data = slices.Grow(data, 64<<10)
		count, err := unix.Pread(fd, data[len(data):cap(data)], result.Offset+int64(len(data)))
		if err != nil {
			return err
		}
		if count == 0 {
			result.Runs = encoding.Decode(data, result.Offset)
			return nil
		}
		data = data[:len(data)+count]
	}
}

// createInitialFile creates a file of length bytes with the initial stamp.
func createInitialFile(directory, name string, length int64) error {
	data := history.Encoding(history.Positional).Encode(history.InitialStamp, 0, length)
	return os.WriteFile(filepath.Join(directory, name), data, 0o644)
}
