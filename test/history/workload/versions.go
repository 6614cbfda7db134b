package workload

import (
	"io"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// In the Versions workload each file has one writer, which rewrites, overwrites, extends and
// truncates it, so the sequence of its states is known exactly. All nodes read it.

const (
	// maxTransferLength fits in one FUSE request, so each call is one state transition.
	maxTransferLength = 256 << 10
	smallFileLimit    = 100 << 10
	largeFileLimit    = 4 << 20
	// versionsWriterKey is the key of the writer's descriptor in client.retained.
	versionsWriterKey = "writer"
)

func prepareVersions(directory string, group int) error {
	return createInitialFile(directory, formatGroup(history.Versions, group), 0)
}

func newVersionsStep(c *client) func() {
	if c.index == 0 && c.Node < c.getGroupCount() {
		writer := versionsWriter{client: c, path: formatGroup(history.Versions, c.Node)}
		return writer.runStep
	}
	lastSizes := map[string]int64{}
	return func() {
		path := c.chooseGroup()
		if c.chooseOneIn(3) {
			lastSizes[path] = c.recordSize(path).Size
			return
		}
		request := operation{Object: path, Action: history.Read, Length: c.chooseLength(maxTransferLength)}
		if c.chooseOneIn(2) {
			request.Offset = c.chooseLength(lastSizes[path])
		}
		c.recordFileCall(request, path, unix.O_RDONLY, c.chooseOneIn(2), readRange)
	}
}

// recordSize returns the result of recordReportedSize without the unreadable byte of an incomplete output, so that offsets stay aligned.
func (c *client) recordSize(path string) operation {
	result := c.recordReportedSize(path)
	result.Size -= result.Size % history.WordSize
	return result
}

// recordReportedSize reads the size of a file by stat, fstat or lseek. Name tells which.
func (c *client) recordReportedSize(path string) operation {
	request := operation{Object: path, Action: history.Stat}
	switch c.random.IntN(3) {
	case 0:
		request.Name = "stat"
		return c.recordTransfer(request, func(result *operation) error {
			var stat unix.Stat_t
			err := statAt(c.root, path, &stat)
			result.Size = stat.Size
			return err
		})
	case 1:
		request.Name = "fstat"
		return c.recordFileCall(request, path, unix.O_RDONLY, true, statSize)
	default:
		request.Name = "lseek"
		return c.recordFileCall(request, path, unix.O_RDONLY, true, func(fd int, result *operation) (err error) {
			result.Size, err = unix.Seek(fd, 0, io.SeekEnd)
			return err
		})
	}
}

func auditVersions(c *client) {
	for _, path := range c.listGroups() {
		c.acceptIfUnreadable(path)
		size := c.recordSize(path).Size
		for offset := int64(0); offset <= size; offset += maxTransferLength {
			c.recordFileCall(operation{Object: path, Action: history.Read, Offset: offset, Length: maxTransferLength}, path, unix.O_RDONLY, false, readRange)
		}
	}
}

type versionsWriter struct {
	*client
	path string
	// isContentKnown is false after a failure, until the file has been truncated to zero.
	isContentKnown bool
	size           int64
	// rewriteSize is the size that sequential writes are to reach.
	rewriteSize int64
}

func (w *versionsWriter) runStep() {
	defer func() { w.isContentKnown = !w.hasFailed }()
	file, isOpen := w.retained[versionsWriterKey]
	if !isOpen {
		w.openFile()
		return
	}
	request := operation{Object: w.path, OpenedAt: file.openedAt}
	switch choice := w.random.IntN(10); {
	case w.size < w.rewriteSize:
		w.writeFile(request, file, w.size, min(maxTransferLength, w.rewriteSize-w.size))
	case choice < 4:
		w.writeFile(request, file, w.chooseLength(w.size+8192), w.chooseLength(16<<10))
	case choice < 5:
		w.size, w.rewriteSize = w.chooseLength(w.size+8192), 0
		request.Action, request.Size = history.Truncate, w.size
		w.recordTransfer(request, func(*operation) error { return unix.Ftruncate(file.fd, w.size) })
	case choice < 7:
		request.Action, request.Name, request.IsSynced = history.Commit, "fsync", true
		w.record(request, func(*operation) error { return unix.Fsync(file.fd) })
	default:
		request.Action, request.Name = history.Commit, "close"
		delete(w.retained, versionsWriterKey)
		w.record(request, func(*operation) error { return unix.Close(file.fd) })
	}
}

func (w *versionsWriter) openFile() {
	request, flags := operation{Object: w.path, Action: history.Open}, unix.O_WRONLY
	if !w.isContentKnown || w.chooseOneIn(3) {
		request.Action, request.Name, flags = history.Truncate, "O_TRUNC", flags|unix.O_TRUNC
		w.size, w.rewriteSize = 0, w.chooseLength(smallFileLimit)
		if w.chooseOneIn(4) {
			w.rewriteSize = w.chooseLength(largeFileLimit)
		}
	}
	w.recordTransfer(request, func(result *operation) error {
		fd, err := w.openPath(w.path, flags)
		if err == nil {
			w.retainDescriptor(versionsWriterKey, descriptor{fd: fd, openedAt: result.Call})
		}
		return err
	})
}

func (w *versionsWriter) writeFile(request operation, file descriptor, offset, length int64) {
	request.Action, request.Stamp, request.Offset, request.Length = history.Write, w.newStamp(), offset, length
	w.recordTransfer(request, func(result *operation) error { return writeRange(file.fd, result) })
	w.size = max(w.size, offset+length)
}
