package procinfo

import (
	"context"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The descriptors of /proc/TID/syscall and /proc/TID/stack are kept in a set-associative cache, because an open costs more than a read.
const (
	callFileSetCount = 127
	callFilesPerSet  = 16
)

type callFileKey struct {
	thread uint32
	name   string
}

type callFile struct {
	callFileKey
	descriptor int
}

type callFileSet struct {
	mutex sync.Mutex
	// files ends with the most recently used.
	files []callFile
}

// readCallFile takes the descriptor out of the cache during the read, so that a blocked read delays no other.
func (r *Reader) readCallFile(ctx context.Context, key callFileKey, line []byte, awaitsReply bool) (int, error) {
	if file, isCached := r.takeCallFile(key); isCached {
		if length, err := file.read(line, awaitsReply); err == nil {
			r.cacheCallFile(file, false)
			return length, nil
		}
		_ = unix.Close(file.descriptor) // It can belong to an earlier thread with the same id.
	}
	var descriptor int
	err := r.retryOnResourceError(ctx, func() (err error) {
		descriptor, err = unix.Open(r.getThreadPath(key.thread, key.name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return 0, err
	}
	file := callFile{key, descriptor}
	defer r.cacheCallFile(file, true)
	return file.read(line, awaitsReply)
}

func (r *Reader) takeCallFile(key callFileKey) (file callFile, isCached bool) {
	set := &r.callFiles[key.thread%callFileSetCount]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	index := slices.IndexFunc(set.files, func(f callFile) bool { return f.callFileKey == key })
	if index >= 0 {
		file = set.files[index]
		set.files = slices.Delete(set.files, index, index+1)
	}
	return file, index >= 0
}

func (r *Reader) cacheCallFile(file callFile, evictsExited bool) {
	set := &r.callFiles[file.thread%callFileSetCount]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for len(set.files) == callFilesPerSet || (evictsExited && len(set.files) > 0 && r.HasExited(set.files[0].thread)) {
		_ = unix.Close(set.files[0].descriptor)
		set.files = slices.Delete(set.files, 0, 1)
	}
	set.files = append(set.files, file)
}

// closeCallFiles empties the cache, and returns the number of descriptors that it had.
func (r *Reader) closeCallFiles() (closedCount int) {
	for index := range r.callFiles {
		set := &r.callFiles[index]
		set.mutex.Lock()
		for _, file := range set.files {
			_ = unix.Close(file.descriptor)
		}
		closedCount, set.files = closedCount+len(set.files), nil
		set.mutex.Unlock()
	}
	return closedCount
}

// HasExited is false for a zombie.
func (r *Reader) HasExited(thread uint32) bool {
	return unix.Access(r.getThreadPath(thread, ""), unix.F_OK) != nil
}

// read makes a raw system call, for the reason that package rawio gives, only if the thread awaits a reply. Any other
// can be in execve(2), which blocks the read until this process has answered its asynchronous I/O, and on older kernels a FLUSH.
func (f callFile) read(line []byte, awaitsReply bool) (int, error) {
	var length uintptr
	var errno unix.Errno
	if awaitsReply {
		length, _, errno = unix.RawSyscall6(unix.SYS_PREAD64, uintptr(f.descriptor), uintptr(unsafe.Pointer(&line[0])), uintptr(len(line)), 0, 0, 0)
	} else {
		length, _, errno = unix.Syscall6(unix.SYS_PREAD64, uintptr(f.descriptor), uintptr(unsafe.Pointer(&line[0])), uintptr(len(line)), 0, 0, 0)
	}
	if errno != 0 {
		return 0, errno
	}
	return int(length), nil
}
