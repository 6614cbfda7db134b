package workload

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// The Quiet workload rereads values that change only every few seconds, so that nodes and kernels
// cache them. One client of each node repeats a single call for many seconds. It therefore keeps
// getting any answer that the kernel has cached, while all other clients block on a stopped node.

const (
	quietDataLength = 6000
	quietXattr      = "user.stamp"
)

// quietValue is a stamp that is stored in one property of the file name.
type quietValue struct {
	name  string
	read  func(c *client, request operation, isRetained bool)
	write func(c *client, request operation)
}

var quietValues = []quietValue{
	{"data", readQuietData, writeQuietData},
	{"mtime", readQuietTime, writeQuietTime},
	{"xattr", readQuietXattr, writeQuietXattr},
	{"symlink", readQuietSymlink, writeQuietSymlink},
}

func prepareQuiet(directory string, group int) error {
	directory = filepath.Join(directory, formatGroup(history.Quiet, group))
	initialText := fmt.Sprint(history.InitialStamp)
	return cmp.Or(
		os.Mkdir(directory, 0o755),
		createInitialFile(directory, "data", quietDataLength),
		createInitialFile(directory, "mtime", 0),
		unix.UtimesNano(directory+"/mtime", encodeTimes(history.InitialStamp)),
		createInitialFile(directory, "xattr", 0),
		unix.Setxattr(directory+"/xattr", quietXattr, []byte(initialText), 0),
		os.Symlink(initialText, directory+"/symlink"),
	)
}

func (v quietValue) newRequest(group string, action history.Action) operation {
	return operation{Object: group + "/" + v.name, Action: action, Length: quietDataLength}
}

func newQuietStep(c *client) func() {
	var group string
	var value quietValue
	var isRetained bool
	isRepeater := c.index == 0
	return func() {
		if group == "" || !isRepeater || c.chooseOneIn(60) {
			group, value, isRetained = c.chooseGroup(), quietValues[c.chooseIndex(len(quietValues))], c.chooseOneIn(2)
		}
		switch {
		case !isRepeater && c.chooseOneIn(8):
			request := value.newRequest(group, history.Write)
			request.Stamp = c.newStamp()
			value.write(c, request)
		case !isRepeater && c.chooseOneIn(8):
			c.recordList(operation{Name: group}) // It fills the caches, as in ls -l.
			c.readQuietValues(group)
		case isRepeater && c.chooseOneIn(20):
			for count := 0; count < 20 && !c.hasFailed; count++ {
				value.read(c, value.newRequest(group, history.Read), isRetained)
			}
		default:
			value.read(c, value.newRequest(group, history.Read), isRetained)
		}
	}
}

func auditQuiet(c *client) {
	for _, group := range c.listGroups() {
		c.readQuietValues(group)
	}
}

func (c *client) readQuietValues(group string) {
	for _, value := range quietValues {
		if !c.hasFailed {
			value.read(c, value.newRequest(group, history.Read), false)
		}
	}
}

func readQuietData(c *client, request operation, isRetained bool) {
	if !isRetained && c.chooseOneIn(2) {
		c.recordPageCacheRead(request)
		return
	}
	c.recordFileCall(request, request.Object, unix.O_RDONLY, isRetained, readRange)
}

func writeQuietData(c *client, request operation) {
	c.recordFileCall(request, request.Object, unix.O_WRONLY, false, writeRange)
}

func readQuietTime(c *client, request operation, isRetained bool) {
	readTime := func(fd int, path string, result *operation) error {
		var stat unix.Stat_t
		err := statAt(fd, path, &stat)
		result.Runs = []history.Run{{Stamp: uint64(stat.Mtim.Nano()), Length: result.Length}}
		return err
	}
	if isRetained {
		c.recordFileCall(request, request.Object, unix.O_RDONLY, true, func(fd int, result *operation) error { return readTime(fd, "", result) })
	} else {
		c.recordTransfer(request, func(result *operation) error { return readTime(c.root, request.Object, result) })
	}
}

func writeQuietTime(c *client, request operation) {
	c.recordTransfer(request, func(*operation) error {
		return unix.UtimesNanoAt(c.root, request.Object, encodeTimes(request.Stamp), 0)
	})
}

// encodeTimes returns an atime and an mtime of stamp nanoseconds.
func encodeTimes(stamp uint64) []unix.Timespec {
	time := unix.NsecToTimespec(int64(stamp))
	return []unix.Timespec{time, time}
}

func readQuietXattr(c *client, request operation, isRetained bool) {
	c.recordFileCall(request, request.Object, unix.O_RDONLY, isRetained, func(fd int, result *operation) error {
		return readStampText(result, func(buffer []byte) (int, error) { return unix.Fgetxattr(fd, quietXattr, buffer) })
	})
}

func writeQuietXattr(c *client, request operation) {
	text := fmt.Append(nil, request.Stamp)
	if c.chooseOneIn(2) {
		path := fmt.Sprintf("/proc/self/fd/%d/%s", c.root, request.Object)
		c.recordTransfer(request, func(*operation) error { return unix.Setxattr(path, quietXattr, text, 0) })
		return
	}
	c.recordFileCall(request, request.Object, unix.O_RDONLY, false, func(fd int, _ *operation) error {
		return unix.Fsetxattr(fd, quietXattr, text, 0)
	})
}

func readQuietSymlink(c *client, request operation, _ bool) {
	c.recordTransfer(request, func(result *operation) error {
		return readStampText(result, func(buffer []byte) (int, error) { return readLinkAt(c.root, request.Object, buffer) })
	})
}

func writeQuietSymlink(c *client, request operation) {
	temporaryPath := fmt.Sprintf("%s.%x", request.Object, request.Stamp)
	c.recordTransfer(request, func(*operation) error {
		if err := unix.Symlinkat(fmt.Sprint(request.Stamp), c.root, temporaryPath); err != nil {
			return err
		}
		return unix.Renameat(c.root, temporaryPath, c.root, request.Object)
	})
}

// readStampText stores the decimal stamp that read returns in result.
func readStampText(result *operation, read func(buffer []byte) (int, error)) error {
	buffer := make([]byte, 32)
	count, err := read(buffer)
	if err != nil {
		return err
	}
	stamp, err := strconv.ParseUint(string(buffer[:count]), 10, 64)
	result.Runs = []history.Run{{Stamp: stamp, Length: result.Length}}
	return err
}
