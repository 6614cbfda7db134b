package workload

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// The Registers workload overwrites ranges of one file in place from all nodes. The ranges are
// adjacent and share disk blocks, so a lost update of a neighbor shows too.

const (
	registersPerFile = 3
	registerLength   = 5000
)

func prepareRegisters(directory string, group int) error {
	return createInitialFile(directory, formatGroup(history.Registers, group), registersPerFile*registerLength)
}

func newRegisterRequest(path string, index int, action history.Action) operation {
	return operation{Object: fmt.Sprintf("%s#%d", path, index), Action: action, Offset: int64(index) * registerLength, Length: registerLength}
}

func newRegistersStep(c *client) func() {
	return func() {
		path, index := c.chooseGroup(), c.chooseIndex(registersPerFile)
		if !c.chooseOneIn(4) {
			c.recordFileCall(newRegisterRequest(path, index, history.Read), path, unix.O_RDONLY, c.chooseOneIn(2), readRange)
			return
		}
		request := newRegisterRequest(path, index, history.Write)
		request.Stamp = c.newStamp()
		c.recordDurableWrite(request, path, unix.O_WRONLY, writeRange)
	}
}

// recordDurableWrite runs write and makes it durable by close, by fsync or by O_SYNC.
func (c *client) recordDurableWrite(request operation, path string, flags int, write func(int, *operation) error) {
	switch c.random.IntN(5) {
	case 0:
		request.IsSynced = true
		c.recordFileCall(request, path, flags|unix.O_SYNC, true, write)
	case 1, 2:
		c.recordFileCall(request, path, flags, false, write)
	default:
		request.IsSynced = true
		c.recordFileCall(request, path, flags, true, func(fd int, result *operation) error {
			if err := write(fd, result); err != nil {
				return err
			}
			return unix.Fsync(fd)
		})
	}
}

func auditRegisters(c *client) {
	for _, path := range c.listGroups() {
		for index := range registersPerFile {
			c.recordFileCall(newRegisterRequest(path, index, history.Read), path, unix.O_RDONLY, false, readRange)
		}
	}
}
