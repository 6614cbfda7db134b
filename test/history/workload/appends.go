package workload

import (
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// The Appends workload appends records to shared logs from all nodes, and reads their tails.

const (
	maxRecordLength = 1200
	tailLength      = 8 << 10
)

func prepareAppends(directory string, group int) error {
	return createInitialFile(directory, formatGroup(history.Appends, group), 0)
}

func newAppendsStep(c *client) func() {
	return func() {
		path := c.chooseGroup()
		if c.chooseOneIn(2) {
			request := operation{Object: path, Action: history.Write, Stamp: c.newStamp(), Length: c.chooseLength(maxRecordLength)}
			c.recordDurableWrite(request, path, unix.O_WRONLY|unix.O_APPEND, appendRecord)
		} else {
			c.recordSizeOrTail(path)
		}
	}
}

func (c *client) recordSizeOrTail(path string) {
	if c.chooseOneIn(4) {
		c.recordKernelSize(path)
	} else if stat := c.recordSize(path); !stat.HasFailed() {
		c.recordTail(path, max(0, stat.Size-tailLength))
	}
}

func appendRecord(fd int, request *operation) error {
	count, err := unix.Write(fd, history.Encoding(history.Relocatable).Encode(request.Stamp, 0, request.Length))
	return checkWriteCount(count, request.Length, err)
}

func (c *client) recordTail(path string, offset int64) {
	request := operation{Object: path, Action: history.Read, Offset: offset}
	c.recordFileCall(request, path, unix.O_RDONLY, c.chooseOneIn(2), func(fd int, result *operation) error {
		return readToEnd(fd, history.Relocatable, result)
	})
}

func auditAppends(c *client) {
	for _, path := range c.listGroups() {
		c.acceptIfUnreadable(path)
		c.recordTail(path, 0)
	}
}
