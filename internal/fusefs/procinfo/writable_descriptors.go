package procinfo

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// WritableDescriptor is the fdinfo of a descriptor that is open for writing.
type WritableDescriptor struct {
	MountID       uint64
	IsCloseOnExec bool
}

// FindWritableDescriptors returns the descriptors of thread for inode, on any file system. A thread that has exited has none.
// It may run for the FLUSH of an execve(2): unlike the links in fd/, fdinfo/ does not take the lock that the caller then holds.
func (r *Reader) FindWritableDescriptors(thread uint32, inode uint64) ([]WritableDescriptor, error) {
	found := descriptorsByInode{inode: nil}
	err := r.addWritableDescriptors(thread, found)
	return found[inode], err
}

type descriptorsByInode map[uint64][]WritableDescriptor

// addWritableDescriptors adds those of the inodes that are keys of found.
func (r *Reader) addWritableDescriptors(thread uint32, found descriptorsByInode) error {
	directory, err := os.Open(r.getThreadPath(thread, "fdinfo"))
	if err != nil {
		return ignoreExit(err)
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	if err != nil {
		return ignoreExit(err)
	}
	var buffer [128]byte // It holds the first four lines: pos, flags, mnt_id and ino.
	for _, name := range names {
		content, err := readStart(int(directory.Fd()), name, buffer[:])
		if ignoreExit(err) != nil {
			return err
		}
		_, inodeText, _ := bytes.Cut(content, []byte("\nino:\t"))
		inodeText, _, _ = bytes.Cut(inodeText, []byte("\n"))
		inode, err := strconv.ParseUint(string(inodeText), 10, 64)
		if _, isRequested := found[inode]; err != nil || !isRequested {
			continue
		}
		flags, _ := parseField(string(content), "flags", "%o")
		if mountID, _ := parseField(string(content), "mnt_id", "%d"); flags&unix.O_ACCMODE != unix.O_RDONLY {
			found[inode] = append(found[inode], WritableDescriptor{mountID, flags&unix.O_CLOEXEC != 0})
		}
	}
	return nil
}

func readStart(directory int, name string, buffer []byte) ([]byte, error) {
	descriptor, err := unix.Openat(directory, name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	length, err := unix.Read(descriptor, buffer)
	return buffer[:max(length, 0)], err
}

// ignoreExit drops the errors that mean that a thread or descriptor no longer exists.
func ignoreExit(err error) error {
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) {
		return nil
	}
	return err
}

// ReadMountDevice returns the st_dev of a mount in the namespace of thread. It is unknown for a detached mount.
func (r *Reader) ReadMountDevice(thread uint32, mountID uint64) (device uint64, isKnown bool) {
	table, _ := r.readThreadFile(thread, "mountinfo")
	_, line, _ := strings.Cut("\n"+table, fmt.Sprintf("\n%d ", mountID))
	var parentID, major, minor uint32
	_, err := fmt.Sscanf(line, "%d %d:%d", &parentID, &major, &minor)
	return unix.Mkdev(major, minor), err == nil
}

// ReadLastThreadID returns the id that the kernel has assigned last, or 0 if that is unknown.
func (r *Reader) ReadLastThreadID() uint32 {
	var buffer [128]byte
	content, _ := readStart(unix.AT_FDCWD, r.root+"/loadavg", buffer[:])
	id, _ := strconv.ParseUint(string(bytes.TrimSpace(content[bytes.LastIndexByte(content, ' ')+1:])), 10, 32)
	return uint32(id)
}

// IsSameProcess reports whether two running threads belong to one process.
func (r *Reader) IsSameProcess(thread, other uint32) bool {
	return thread == other || unix.Access(r.getThreadPath(thread, fmt.Sprintf("task/%d", other)), unix.F_OK) == nil
}

// ReadParentID returns the parent process of thread, or 0 if that is unknown or outside this PID namespace.
func (r *Reader) ReadParentID(thread uint32) uint32 {
	parent, _ := r.readField(thread, "status", "PPid", "%d")
	return uint32(parent)
}
