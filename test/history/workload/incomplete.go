package workload

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// lostWritesXattr is the extended attribute whose removal accepts an incomplete file.
const lostWritesXattr = "user.leasefs.lost_writes"

// acceptIfUnreadable precedes the audit of a file that a failed writer can leave incomplete, so that its content is still checked.
// It records the failure, for which the checker requires such a writer.
func (c *client) acceptIfUnreadable(path string) {
	c.record(operation{Object: path, Action: history.CheckReadable}, func(*operation) error {
		fd, err := c.openPath(path, unix.O_RDONLY)
		if err == nil {
			err = readToEnd(fd, history.Positional, &operation{})
			_ = unix.Close(fd) // It repeats the error of the read.
		}
		if err != nil {
			_ = unix.Removexattr(fmt.Sprintf("/proc/self/fd/%d/%s", c.root, path), lostWritesXattr) // Otherwise the audit fails.
		}
		return err
	})
}
