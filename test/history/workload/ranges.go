package workload

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// The Ranges workload is Registers with io_uring and every mode of fallocate.

// rangeLengths has the length of the ranges of even and odd groups. The second includes a whole chunk of 64 KiB.
var rangeLengths = [...]int64{registerLength, 128<<10 + history.WordSize}

var (
	zeroMethods = []transferMethod{
		newFallocateMethod("PUNCH_HOLE", unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE), newFallocateMethod("ZERO_RANGE", unix.FALLOC_FL_ZERO_RANGE),
	}
	allocateMethods = []transferMethod{newFallocateMethod("default mode", 0), newFallocateMethod("KEEP_SIZE", unix.FALLOC_FL_KEEP_SIZE)}
)

// newFallocateMethod applies fallocate with mode to the range of a request.
func newFallocateMethod(name string, mode uint32) transferMethod {
	return transferMethod{name, func(fd int, request *operation) error {
		return unix.Fallocate(fd, mode, request.Offset, request.Length)
	}}
}

func getRangeLength(group int) int64 { return rangeLengths[group%len(rangeLengths)] }

func prepareRanges(directory string, group int) error {
	return createInitialFile(directory, formatGroup(history.Ranges, group), registersPerFile*getRangeLength(group))
}

func newRangeRequest(group, index int) (request operation, path string) {
	path, length := formatGroup(history.Ranges, group), getRangeLength(group)
	return operation{Object: fmt.Sprintf("%s#%d", path, index), Action: history.Read, Offset: int64(index) * length, Length: length}, path
}

func newRangesStep(c *client) func() {
	return func() {
		request, path := newRangeRequest(c.chooseIndex(c.getGroupCount()), c.chooseIndex(registersPerFile))
		var method transferMethod
		switch choice := c.random.IntN(12); {
		case choice < 2:
			request.Action, request.Stamp, method = history.Write, c.newStamp(), c.chooseMethod(writeRangeByRing, transferMethod{"pwrite", writeRange})
		case choice < 3:
			request.Action, request.Stamp, method = history.Zero, c.newStamp(), zeroMethods[c.random.IntN(len(zeroMethods))]
		case choice < 4:
			request.Action, method = history.Allocate, allocateMethods[c.random.IntN(len(allocateMethods))]
		default:
			method = c.chooseMethod(readRangeByRing, transferMethod{"pread", readRange})
		}
		if request.Name = method.name; request.Action == history.Read {
			c.recordFileCall(request, path, unix.O_RDONLY, c.chooseOneIn(2), method.transfer)
		} else {
			c.recordDurableWrite(request, path, unix.O_WRONLY, method.transfer)
		}
	}
}

func auditRanges(c *client) {
	for group := range c.getGroupCount() {
		for index := range registersPerFile {
			request, path := newRangeRequest(group, index)
			c.recordFileCall(request, path, unix.O_RDONLY, false, readRange)
		}
	}
}
