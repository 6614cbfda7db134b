package workload

import (
	"cmp"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// recordKernelSize records the size at which the kernel ends a copy_file_range, an asynchronous read or a mapping
// of a descriptor that stays open. FIONREAD returns it without a request.
//
// A fenced node cannot keep its kernel from answering. So the descriptor holds an advisory lock, whose loss fails the
// read that follows.
func (c *client) recordKernelSize(path string) {
	const flags = unix.O_RDONLY | unix.O_NOCTTY // The extra flag selects a descriptor whose position no other call moves.
	request := operation{Object: path, Action: history.Stat, Name: "FIONREAD"}
	c.recordFileCall(request, path, flags, true, func(fd int, result *operation) error {
		if result.OpenedAt == 0 {
			err := unix.Flock(fd, unix.LOCK_SH)
			result.HasAdvisoryLock = err == nil
			return cmp.Or(err, statSize(fd, result))
		}
		size, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
		result.Size = int64(size)
		_, readErr := unix.Pread(fd, make([]byte, 1), 0)
		return cmp.Or(err, readErr)
	})
}
