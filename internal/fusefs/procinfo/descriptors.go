package procinfo

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// GetDescriptorPath returns a path that leads to the open file of a thread's descriptor.
func (r *Reader) GetDescriptorPath(thread uint32, descriptor int) string {
	return r.getThreadPath(thread, fmt.Sprintf("fd/%d", descriptor))
}

// ReadPosition returns the position of a thread's descriptor, which a read or write advances only at its end.
func (r *Reader) ReadPosition(thread uint32, descriptor int) (position uint64, isKnown bool) {
	return r.readField(thread, fmt.Sprintf("fdinfo/%d", descriptor), "pos", "%d")
}

// ListDescriptors returns the open descriptors of thread, or nil if they are unknown.
func (r *Reader) ListDescriptors(thread uint32) []int {
	descriptors, _ := listDescriptors(r.getThreadPath(thread, "fd"))
	return descriptors
}

// ListOwnFileDescriptors returns the descriptors of the calling thread, except those of anonymous inodes.
func (r *Reader) ListOwnFileDescriptors() (files []int, err error) {
	directory := r.root + "/thread-self/fd/"
	descriptors, err := listDescriptors(directory)
	for _, descriptor := range descriptors {
		if target, err := os.Readlink(directory + strconv.Itoa(descriptor)); err == nil && !strings.HasPrefix(target, "anon_inode:") {
			files = append(files, descriptor)
		}
	}
	return files, err
}

func listDescriptors(directory string) (descriptors []int, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if descriptor, err := strconv.Atoi(entry.Name()); err == nil {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors, err
}

// GrowOwnDescriptorTable makes room for all cached files. In a process with threads, an open that doubles the table
// waits for an RCU grace period, which stops a node with one processor for tens of milliseconds. The table never shrinks.
func GrowOwnDescriptorTable() {
	const length = 2 * maxCachedInfoFiles
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)           // Each failure only leaves the table as it is.
	file, _ := unix.Open("/", unix.O_PATH|unix.O_CLOEXEC, 0) // The close of a duplicate of another file could send a FLUSH.
	defer unix.Close(file)
	if duplicate, err := unix.FcntlInt(uintptr(file), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, length))-1); err == nil {
		_ = unix.Close(duplicate)
	}
}
