package procinfo

import (
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// WritableDescriptor is the fdinfo of a descriptor that is open for writing.
type WritableDescriptor struct {
	Number                     int
	MountID                    uint64
	IsCloseOnExec, IsWriteOnly bool
}

// FindWritableDescriptors returns the descriptors of thread for inode, on any file system. A thread that has exited has none.
// It may run for the FLUSH of an execve(2): unlike the links in fd/, fdinfo/ does not take the lock that the caller then holds.
func (r *Reader) FindWritableDescriptors(thread uint32, inode uint64) ([]WritableDescriptor, error) {
	found := descriptorsByInode{inode: nil}
	_, err := r.addWritableDescriptors(thread, found)
	return found[inode], err
}

type descriptorsByInode map[uint64][]WritableDescriptor

// addWritableDescriptors adds those of the inodes that are keys of found. descriptorCount includes all others.
func (r *Reader) addWritableDescriptors(thread uint32, found descriptorsByInode) (descriptorCount int, err error) {
	err = r.scanDescriptors(thread, func(entry descriptorEntry, info []byte) {
		descriptorCount++
		if descriptors, isRequested := found[entry.inode]; isRequested {
			found[entry.inode] = appendIfWritable(descriptors, entry.number, info)
		}
	})
	return descriptorCount, err
}

func appendIfWritable(descriptors []WritableDescriptor, number int, info []byte) []WritableDescriptor {
	flags, _ := parseField(string(info), "flags", "%o")
	if flags&unix.O_ACCMODE == unix.O_RDONLY {
		return descriptors
	}
	mountID, _ := parseField(string(info), "mnt_id", "%d")
	return append(descriptors, WritableDescriptor{number, mountID, flags&unix.O_CLOEXEC != 0, flags&unix.O_ACCMODE == unix.O_WRONLY})
}

// MountTable is the mountinfo of one namespace. Reading it costs the kernel several microseconds for each mount.
type MountTable struct{ lines string }

// ReadMountTable returns the mounts in the namespace of thread, or none after an error.
func (r *Reader) ReadMountTable(thread uint32) MountTable {
	table, _ := r.readThreadFile(thread, "mountinfo")
	return MountTable{"\n" + table}
}

// FindDevice returns the st_dev of a mount. It is unknown for a detached mount.
func (t MountTable) FindDevice(mountID uint64) (device uint64, isKnown bool) {
	_, line, _ := strings.Cut(t.lines, "\n"+strconv.FormatUint(mountID, 10)+" ")
	var parentID, major, minor uint32
	_, err := fmt.Sscanf(line, "%d %d:%d", &parentID, &major, &minor)
	return unix.Mkdev(major, minor), err == nil
}

// ReadParentID returns the parent process of thread, or 0 if that is unknown or outside this PID namespace.
func (r *Reader) ReadParentID(thread uint32) uint32 {
	parent, _ := r.readField(thread, "status", "PPid", "%d")
	return uint32(parent)
}
