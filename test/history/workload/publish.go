package workload

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// The Publish workload writes a temporary file and renames it over a shared name. Readers open
// that name, and some read only seconds later, when the file has long been replaced.

const publishedName = "current"

func preparePublish(directory string, group int) error {
	directory = filepath.Join(directory, formatGroup(history.Publish, group))
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	return createInitialFile(directory, publishedName, history.GetFileLength(history.InitialStamp))
}

func newPublishStep(c *client) func() {
	const retainedKey = "replaced"
	var opened operation
	return func() {
		group := c.chooseGroup()
		file, isOpen := c.retained[retainedKey]
		switch {
		case !isOpen:
			opened = c.record(operation{Object: group, Action: history.Open}, func(result *operation) error {
				fd, err := c.openPath(group+"/"+publishedName, unix.O_RDONLY)
				if err != nil {
					return err
				}
				c.retainDescriptor(retainedKey, descriptor{fd: fd, openedAt: result.Call})
				return statSize(fd, result)
			})
		case c.chooseOneIn(30):
			request := operation{Object: opened.Object, Action: history.ReadReplaced, Size: opened.Size, OpenedAt: file.openedAt}
			c.record(request, func(result *operation) error { return readToEnd(file.fd, history.Positional, result) })
			delete(c.retained, retainedKey)
			c.recordClose(operation{Object: opened.Object}, file)
		case c.chooseOneIn(4):
			c.publishFile(group)
		default:
			c.recordWholeRead(operation{Object: group, Name: publishedName})
		}
	}
}

func (c *client) publishFile(group string) {
	written := c.recordNewFile(group, history.WriteTemporary)
	if !written.HasFailed() {
		c.recordRename(operation{Object: group, Action: history.Write, Name: written.Name, Target: publishedName, Stamp: written.Stamp})
	}
}

// recordNewFile creates, writes and closes an immutable file that is named after its stamp.
func (c *client) recordNewFile(group string, action history.Action) operation {
	stamp := c.newStamp()
	request := operation{Object: group, Action: action, Name: fmt.Sprintf("%x", stamp), Stamp: stamp, Length: history.GetFileLength(stamp)}
	return c.recordFileCall(request, group+"/"+request.Name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, false, writeRange)
}

// recordWholeRead opens, reads and closes the file request.Name of the group request.Object.
func (c *client) recordWholeRead(request operation) {
	request.Action = history.Read
	c.recordFileCall(request, request.Object+"/"+request.Name, unix.O_RDONLY, false, func(fd int, result *operation) error {
		if err := statSize(fd, result); err != nil {
			return err
		}
		return readToEnd(fd, history.Positional, result)
	})
}

func auditPublish(c *client) {
	for _, group := range c.listGroups() {
		c.recordWholeRead(operation{Object: group, Name: publishedName})
	}
}
