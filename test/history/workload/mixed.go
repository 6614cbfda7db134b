package workload

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// In the Mixed workload all nodes use one file by every path through the kernel. They overwrite the words of
// its header, append records that start in the same page, truncate it to the header, and link it.

const (
	// maxMixedReadLength fits in one FUSE request, and exceeds any log between two truncations.
	maxMixedReadLength   = 256 << 10
	maxMixedRecordLength = 600
)

// transferMethod moves the range of a request between a file and the client.
type transferMethod struct {
	name     string
	transfer func(fd int, request *operation) error
}

var (
	slotReaders = []transferMethod{{"pread", readRange}, {"mmap", readByMapping}, {"sendfile", readBySendfile}}
	logReaders  = []transferMethod{{"pread", readRange}, {"sendfile", readBySendfile}}
)

func prepareMixed(directory string, group int) error {
	return createInitialFile(directory, formatGroup(history.Mixed, group), history.MixedHeaderLength)
}

func newMixedStep(c *client) func() {
	return func() {
		path := c.chooseGroup()
		switch choice := c.random.IntN(20); {
		case choice < 4:
			c.writeSlot(path)
		case choice < 8:
			c.readSlot(path, c.random.IntN(history.MixedSlotCount), slotReaders[c.random.IntN(len(slotReaders))])
		case choice < 12:
			request := operation{Object: path, Action: history.Write, Stamp: c.newStamp(), Length: c.chooseLength(maxMixedRecordLength)}
			c.recordDurableWrite(request, path, unix.O_WRONLY|unix.O_APPEND, appendRecord)
		case choice < 15:
			c.readLog(path, logReaders[c.random.IntN(len(logReaders))])
		case choice < 17:
			c.recordSize(path)
		case choice < 18:
			c.recordFileCall(operation{Object: path, Action: history.Stat, Name: "SEEK_HOLE"}, path, unix.O_RDONLY, true, func(fd int, result *operation) (err error) {
				result.Size, err = unix.Seek(fd, 0, unix.SEEK_HOLE)
				return err
			})
		case c.chooseOneIn(10): // A link and a truncation each wait up to 1 s for other nodes' appends.
			c.linkAndUnlink(path)
		case c.chooseOneIn(6):
			c.recordFileCall(operation{Object: path, Action: history.Truncate}, path, unix.O_WRONLY, false, func(fd int, _ *operation) error {
				return unix.Ftruncate(fd, history.MixedHeaderLength)
			})
		}
	}
}

func auditMixed(c *client) {
	for _, path := range c.listGroups() {
		c.acceptIfUnreadable(path)
		c.readLog(path, logReaders[0])
		for slot := range history.MixedSlotCount {
			c.readSlot(path, slot, slotReaders[0])
		}
	}
}

func newSlotRequest(path string, slot int, action history.Action, method transferMethod) operation {
	return operation{Object: fmt.Sprintf("%s#%d", path, slot), Action: action, Name: method.name, Offset: int64(slot) * history.WordSize, Length: history.WordSize}
}

func (c *client) writeSlot(path string) {
	slotWriters := []transferMethod{{"pwrite", writeRange}, {"mmap", writeByMapping}, {"copy_file_range", c.writeByCopy}}
	method := slotWriters[c.random.IntN(len(slotWriters))]
	request := newSlotRequest(path, c.random.IntN(history.MixedSlotCount), history.Write, method)
	request.Stamp, request.IsSynced = c.newStamp(), method.name == "mmap"
	c.recordFileCall(request, path, unix.O_RDWR, false, method.transfer)
}

// readSlot and readLog open the file anew, because a fenced node cannot keep its kernel from using old pages and sizes.
func (c *client) readSlot(path string, slot int, method transferMethod) {
	c.recordFileCall(newSlotRequest(path, slot, history.Read, method), path, unix.O_RDONLY, false, method.transfer)
}

func (c *client) readLog(path string, method transferMethod) {
	request := operation{Object: path, Action: history.Read, Name: method.name, Offset: history.MixedHeaderLength, Length: maxMixedReadLength}
	c.recordFileCall(request, path, unix.O_RDONLY, false, func(fd int, result *operation) error {
		err := method.transfer(fd, result)
		result.Runs = decodeRecords(result.Runs, result.Offset)
		return err
	})
}

// decodeRecords converts runs that were decoded as history.Positional at offset to history.Relocatable.
func decodeRecords(runs []history.Run, offset int64) []history.Run {
	var data []byte
	for _, run := range runs {
		if run.Stamp == history.HoleStamp || run.Stamp == history.FragmentStamp {
			data = append(data, make([]byte, run.Length)...)
		} else {
			data = append(data, history.Encoding(history.Positional).Encode(run.Stamp, offset+int64(len(data)), run.Length)...)
		}
	}
	return history.Encoding(history.Relocatable).Decode(data, offset)
}

func (c *client) linkAndUnlink(path string) {
	target := fmt.Sprintf("%s.%x", path, c.newStamp())
	if !c.recordAnswer(operation{Object: path, Action: history.Link}, func() error { return unix.Linkat(c.root, path, c.root, target, 0) }).HasFailed() {
		c.recordAnswer(operation{Object: path, Action: history.Unlink}, func() error { return unix.Unlinkat(c.root, target, 0) })
	}
}

// useMemoryFile calls use with a new file outside the mount.
func useMemoryFile(use func(memoryFD int) error) error {
	memoryFD, err := unix.MemfdCreate("transfer", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	return cmp.Or(use(memoryFD), unix.Close(memoryFD))
}

// useHeaderMapping calls use with a shared mapping of the header. Only the kernel may access it: a page fault of
// a goroutine would block the garbage collector, and so all clients.
func useHeaderMapping(fd, protection int, use func(memoryFD int, header []byte) error) error {
	header, err := unix.Mmap(fd, 0, history.MixedHeaderLength, protection, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	if err = useMemoryFile(func(memoryFD int) error { return use(memoryFD, header) }); errors.Is(err, unix.EFAULT) {
		err = unix.EIO
	}
	return cmp.Or(err, unix.Munmap(header))
}

func writeByMapping(fd int, request *operation) error {
	return useHeaderMapping(fd, unix.PROT_READ|unix.PROT_WRITE, func(memoryFD int, header []byte) error {
		if err := writeRange(memoryFD, request); err != nil {
			return err
		}
		count, err := unix.Pread(memoryFD, header[request.Offset:][:request.Length], request.Offset)
		if err := checkWriteCount(count, request.Length, err); err != nil {
			return err
		}
		return unix.Msync(header, unix.MS_SYNC)
	})
}

func readByMapping(fd int, result *operation) error {
	return useHeaderMapping(fd, unix.PROT_READ, func(memoryFD int, header []byte) error {
		_, err := unix.Pwrite(memoryFD, header[result.Offset:][:result.Length], result.Offset)
		return cmp.Or(err, readRange(memoryFD, result))
	})
}

func readBySendfile(fd int, result *operation) error {
	return useMemoryFile(func(memoryFD int) error {
		offset := result.Offset
		if _, err := unix.Seek(memoryFD, offset, io.SeekStart); err != nil {
			return err
		}
		_, err := unix.Sendfile(memoryFD, fd, &offset, int(result.Length))
		return cmp.Or(err, readRange(memoryFD, result))
	})
}

// writeByCopy copies from an unnamed file in the client's root, since copy_file_range does not cross file systems.
func (c *client) writeByCopy(fd int, request *operation) error {
	sourceFD, err := c.openPath(".", unix.O_RDWR|unix.O_TMPFILE)
	if err != nil {
		return err
	}
	if err = writeRange(sourceFD, request); err == nil {
		sourceOffset, targetOffset := request.Offset, request.Offset
		count, copyErr := unix.CopyFileRange(sourceFD, &sourceOffset, fd, &targetOffset, int(request.Length), 0)
		err = checkWriteCount(count, request.Length, copyErr)
	}
	return cmp.Or(err, unix.Close(sourceFD))
}
