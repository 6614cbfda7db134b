package procinfo

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// ListUsedNodes returns the FUSE node ids on device that process has as a descriptor, working directory or root. That sends no request,
// and omits a process whose execve blocks it. With includesMounts it also resolves their mount points, which can.
func (r *Reader) ListUsedNodes(process uint32, device uint64, includesMounts bool) (nodes []uint64) {
	if includesMounts {
		return readNodeIDs(r.ListStartingPaths(process, device), device)
	}
	nodes, _ = inspectUnlessBlocked(r, process, func() ([]uint64, error) { return readNodeIDs(r.listReferences(process), device), nil })
	return nodes
}

func readNodeIDs(paths []string, device uint64) (nodes []uint64) {
	for _, path := range paths {
		if node := readNodeID(path, device); node != 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// readNodeID returns 0 unless path leads to a file on device whose attributes the kernel has received.
func readNodeID(path string, device uint64) uint64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, 0, &status) != nil || unix.Mkdev(status.Dev_major, status.Dev_minor) != device {
		return 0
	} else if status.Ctime == (unix.StatxTimestamp{}) {
		// The root has had no attributes yet, so nothing is cached. An invalidation would make the kernel discard the running GETATTRs, and refuse their callers by mode 0.
		return 0
	}
	// fuse_encode_fh stores both halves of the node id first.
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
	if err != nil || handle.Size() < 8 { // A container's seccomp filter can refuse the call.
		return status.Ino
	}
	return uint64(binary.NativeEndian.Uint32(handle.Bytes()))<<32 | uint64(binary.NativeEndian.Uint32(handle.Bytes()[4:]))
}
