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
	request, file := operation{Object: path, Action: history.Stat, Name: "FIONREAD"}, c.lockedFiles[path]
	if file != nil {
		request.OpenedAt, request.HasAdvisoryLock = file.openedAt, file.isLocked
	}
	c.recordTransfer(request, func(result *operation) (err error) {
		if file != nil {
			return file.run(lockCall{Step: stepReadKernelSize}, result)
		} else if file, err = c.openLockedFile(path, unix.O_RDONLY, result); err != nil {
			return err
		}
		c.lockedFiles[path] = file
		err = file.run(lockCall{Step: stepLock, Kind: flockKind, LockType: unix.F_RDLCK, IsBlocking: true}, result)
		result.HasAdvisoryLock, file.isLocked = err == nil, err == nil
		return cmp.Or(err, file.run(lockCall{Step: stepStat}, result))
	})
}

func readKernelSize(fd int, result *operation) error {
	size, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
	result.Size = int64(size)
	_, readErr := unix.Pread(fd, make([]byte, 1), 0)
	return cmp.Or(err, readErr)
}
