package procinfo

import (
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
	_, err := r.addWritableDescriptors(thread, false, found)
	return found[inode], err
}

type descriptorsByInode map[uint64][]WritableDescriptor

// addWritableDescriptors adds those of the inodes that are keys of found. descriptorCount includes all others.
func (r *Reader) addWritableDescriptors(thread uint32, mayReadLinks bool, found descriptorsByInode) (descriptorCount int, err error) {
	err = r.scanDescriptors(thread, mayReadLinks, func(entry descriptorEntry, info []byte) {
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

// ReadParentID returns the parent process of thread, or 0 if that is unknown or outside this PID namespace.
func (r *Reader) ReadParentID(thread uint32) uint32 {
	parent, _ := r.readField(thread, "status", "PPid", "%d")
	return uint32(parent)
}
