package procinfo

import (
	"fmt"
	"os"
	"strconv"
	"strings"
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
