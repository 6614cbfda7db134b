package workload

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// In the Archives workload one writer per group makes the calls of tar -x, chmod -R and rm -r on
// numbered directories, without a pause inside one command. All nodes list those directories and
// look up their files, also before they exist. No name is used twice.

const (
	filesPerArchive      = 6
	maxArchiveFileLength = 8 << 10
)

func prepareArchives(directory string, group int) error {
	return os.Mkdir(filepath.Join(directory, formatGroup(history.Archives, group)), 0o755)
}

func newArchivesStep(c *client) func() {
	if c.index == 0 && c.Node < c.getGroupCount() {
		return newArchiveWriterStep(c, formatGroup(history.Archives, c.Node))
	}
	group, newest := "", 0
	return func() {
		if group == "" || c.chooseOneIn(20) {
			group, newest = c.chooseGroup(), 0
		}
		directory := strconv.Itoa(newest + c.chooseIndex(2))
		switch {
		case newest == 0 || c.chooseOneIn(4):
			for _, entry := range c.recordList(operation{Object: group, Name: "."}).Entries {
				number, _ := strconv.Atoi(entry.Name) // The checker rejects any other name.
				newest = max(newest, number)
			}
		case c.chooseOneIn(6):
			c.scanArchive(group, directory, history.Stat)
		default:
			action := []history.Action{history.Stat, history.Read}[c.random.IntN(2)]
			c.inspectArchiveFile(operation{Object: group, Action: action, Name: fmt.Sprint(directory, "/", c.chooseIndex(filesPerArchive))})
		}
	}
}

// newArchiveWriterStep abandons a directory at its first failure, so each name has at most one
// change with an unknown outcome, which is its last.
func newArchiveWriterStep(c *client, group string) func() {
	commands := []func(request operation){c.extractFile, c.protectFile, c.removeFile}
	number, commandIndex := 1, 0
	return func() {
		if c.chooseOneIn(2) {
			return
		}
		directory := operation{Object: group, Name: strconv.Itoa(number)}
		path, isRemoval := group+"/"+directory.Name, commandIndex == len(commands)-1
		if commandIndex == 0 {
			directory.Action = history.Mkdir
			c.recordAnswer(directory, func() error { return unix.Mkdirat(c.root, path, 0o755) })
		} else {
			c.recordList(directory)
		}
		for index := 0; index < filesPerArchive && !c.hasFailed; index++ {
			commands[commandIndex](operation{Object: group, Name: fmt.Sprint(directory.Name, "/", index)})
		}
		if isRemoval && !c.hasFailed {
			directory.Action = history.Rmdir
			c.recordAnswer(directory, func() error { return unix.Unlinkat(c.root, path, unix.AT_REMOVEDIR) })
		}
		if commandIndex++; isRemoval || c.hasFailed {
			number, commandIndex = number+1, 0
		}
	}
}

func (c *client) extractFile(request operation) {
	request.Action, request.Stamp, request.Length = history.Write, c.newStamp(), c.chooseLength(maxArchiveFileLength)
	c.recordFileCall(request, request.Object+"/"+request.Name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, false, func(fd int, result *operation) error {
		if err := writeRange(fd, result); err != nil {
			return err
		}
		return cmp.Or(setDescriptorTimes(fd, encodeTimes(request.Stamp)), unix.Fchmod(fd, history.ExtractedMode))
	})
}

// setDescriptorTimes is futimens, which package unix lacks.
func setDescriptorTimes(fd int, times []unix.Timespec) error {
	if _, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, uintptr(fd), 0, uintptr(unsafe.Pointer(&times[0])), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func (c *client) protectFile(request operation) {
	request.Action = history.Chmod
	c.recordAnswer(request, func() error { return unix.Fchmodat(c.root, request.Object+"/"+request.Name, history.ProtectedMode, 0) })
}

func (c *client) removeFile(request operation) {
	request.Action = history.Unlink
	c.recordAnswer(request, func() error { return unix.Unlinkat(c.root, request.Object+"/"+request.Name, 0) })
}

// scanArchive lists directory, and applies action to each file in it.
func (c *client) scanArchive(group, directory string, action history.Action) {
	for _, entry := range c.recordList(operation{Object: group, Name: directory}, unix.ENOENT).Entries {
		if !c.hasFailed {
			c.inspectArchiveFile(operation{Object: group, Action: action, Name: directory + "/" + entry.Name})
		}
	}
}

// inspectArchiveFile records the size, the mode and, as Stamp, the mtime. A Read adds the content.
func (c *client) inspectArchiveFile(request operation) {
	path := request.Object + "/" + request.Name
	c.recordTransfer(request, func(result *operation) error {
		var stat unix.Stat_t
		defer func() { result.Size, result.Mode, result.Stamp = stat.Size, stat.Mode&0o777, uint64(stat.Mtim.Nano()) }()
		if request.Action == history.Stat {
			return acceptAnswer(result, statAt(c.root, path, &stat), unix.ENOENT)
		}
		fd, err := c.openPath(path, unix.O_RDONLY)
		if err != nil {
			return acceptAnswer(result, err, unix.ENOENT)
		}
		return cmp.Or(unix.Fstat(fd, &stat), readToEnd(fd, history.Positional, result), unix.Close(fd))
	})
}

func auditArchives(c *client) {
	for _, group := range c.listGroups() {
		for _, entry := range c.recordList(operation{Object: group, Name: "."}).Entries {
			c.scanArchive(group, entry.Name, history.Read)
		}
	}
}
