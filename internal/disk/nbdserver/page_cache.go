package nbdserver

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pageCache reads cached data in system calls that the Go runtime does not see. One that waited for a stalled disk would stop
// the whole server at its next garbage collection, and RWF_NOWAIT alone still updates the access time and starts I/O for a miss.
type pageCache struct {
	descriptor uintptr
	// isUsable requires O_NOATIME, which only the file's owner may set.
	isUsable bool
}

// newPageCache sets O_NOATIME on file if it may.
func newPageCache(file *os.File) pageCache {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags|unix.O_NOATIME)
	}
	return pageCache{descriptor: file.Fd(), isUsable: err == nil}
}

// contains reports false before Linux 6.5, which added cachestat(2). length must be positive.
func (c pageCache) contains(offset, length int64) bool {
	var status unix.Cachestat_t
	span, pageBytes := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, int64(os.Getpagesize())
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, c.descriptor, uintptr(unsafe.Pointer(&span)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	return errno == 0 && int64(status.Cache) == (offset+length-1)/pageBytes-offset/pageBytes+1
}

// tryRead reports whether it has filled buffer. It fails on a file system without RWF_NOWAIT.
func (c pageCache) tryRead(buffer []byte, offset int64) bool {
	if !c.isUsable || len(buffer) == 0 || !c.contains(offset, int64(len(buffer))) {
		return false
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	length, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, c.descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return errno == 0 && int(length) == len(buffer)
}
