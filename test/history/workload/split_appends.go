package workload

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// The SplitAppends workload is Appends with calls that the kernel splits into several requests, and with those whose
// requests do not show that they are appends.

// maxRequestPages is the number of pages or buffers that one request can have.
const maxRequestPages = 256

func prepareSplitAppends(directory string, group int) error {
	return createInitialFile(directory, formatGroup(history.SplitAppends, group), 0)
}

func newSplitAppendsStep(c *client) func() {
	return func() {
		path := c.chooseGroup()
		if c.chooseOneIn(2) {
			c.recordSizeOrTail(path)
			return
		}
		method := c.chooseMethod(appendByRing, transferMethod{"writev", newVectorAppend(0)}, transferMethod{"RWF_APPEND", newVectorAppend(unix.RWF_APPEND)})
		length, flags := c.chooseLength(4*maxRequestPages*history.WordSize), unix.O_WRONLY|unix.O_APPEND
		if c.chooseOneIn(100) {
			method, length = transferMethod{"write", appendRecord}, length+maxRequestPages*int64(unix.Getpagesize())
		} else if method.name == "RWF_APPEND" {
			flags = unix.O_WRONLY
		}
		c.recordDurableWrite(operation{Object: path, Action: history.Write, Name: method.name, Stamp: c.newStamp(), Length: length}, path, flags, method.transfer)
	}
}

// newVectorAppend passes each word in a buffer of its own to pwritev2 with flags.
func newVectorAppend(flags int) func(fd int, request *operation) error {
	return func(fd int, request *operation) error {
		data := history.Encoding(history.Relocatable).Encode(request.Stamp, 0, request.Length)
		count, err := unix.Pwritev2(fd, slices.Collect(slices.Chunk(data, history.WordSize)), -1, flags)
		return checkWriteCount(count, request.Length, err)
	}
}
