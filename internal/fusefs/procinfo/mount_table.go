package procinfo

import (
	"fmt"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// MountTable finds the mounts of one thread. A read of mountinfo costs the kernel several microseconds for each mount, so it reads that
// of the thread at most once, and only for a mount outside the namespace of this process. Mount ids are unique across namespaces.
type MountTable struct {
	reader *Reader
	thread uint32
	// lines is empty until the read.
	lines string
}

// ownMountTable caches the mountinfo of this process.
type ownMountTable struct {
	// mutex is a leaf.
	mutex sync.Mutex
	// file is a descriptor of mountinfo if isOpen. A poll of it reports whether the namespace has changed since the previous poll.
	file   int
	isOpen bool
	// lines was read after the last poll that reported a change, or is empty.
	lines string
}

// NewMountTable reads nothing.
func (r *Reader) NewMountTable(thread uint32) *MountTable {
	return &MountTable{reader: r, thread: thread}
}

// FindDevice returns the st_dev of a mount. It is unknown for a detached mount, and after an error.
func (t *MountTable) FindDevice(mountID uint64) (device uint64, isKnown bool) {
	if device, isKnown = findMountDevice(t.reader.readOwnMounts(), mountID); isKnown {
		return device, true
	} else if t.lines == "" {
		content, _ := t.reader.readThreadFile(t.thread, "mountinfo")
		t.lines = "\n" + content
	}
	return findMountDevice(t.lines, mountID)
}

// readOwnMounts returns the current mountinfo of this process after a newline, or "" after an error.
func (r *Reader) readOwnMounts() string {
	m := &r.ownMounts
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isOpen {
		file, err := unix.Open(r.root+"/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if m.file, m.isOpen = file, err == nil; err != nil {
			return ""
		}
	}
	if eventCount, err := unix.Poll([]unix.PollFd{{Fd: int32(m.file), Events: unix.POLLPRI}}, 0); err != nil || eventCount > 0 || m.lines == "" {
		content, err := readFile(r.root + "/self/mountinfo")
		if m.lines = "\n" + content; err != nil {
			m.lines = ""
		}
	}
	return m.lines
}

func findMountDevice(lines string, mountID uint64) (device uint64, isKnown bool) {
	_, line, _ := strings.Cut(lines, "\n"+strconv.FormatUint(mountID, 10)+" ")
	var parentID, major, minor uint32
	_, err := fmt.Sscanf(line, "%d %d:%d", &parentID, &major, &minor)
	return unix.Mkdev(major, minor), err == nil
}
