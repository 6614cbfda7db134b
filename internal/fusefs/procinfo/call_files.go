package procinfo

import (
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The descriptors of /proc/TID/syscall are kept in a set-associative cache, because an open costs more than a read.
const (
	callFileSetCount = 127
	callFilesPerSet  = 16
)

type callFile struct {
	thread     uint32
	descriptor int
}

type callFileSet struct {
	mutex sync.Mutex
	// files ends with the most recently used.
	files []callFile
}

func (r *Reader) readCallFile(thread uint32, line []byte) (int, error) {
	set := &r.callFiles[thread%callFileSetCount]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if index := slices.IndexFunc(set.files, func(f callFile) bool { return f.thread == thread }); index >= 0 {
		file := set.files[index]
		if length, err := file.read(line); err == nil {
			set.files = append(slices.Delete(set.files, index, index+1), file)
			return length, nil
		}
		set.evict(index) // The descriptor can belong to an earlier thread with the same id.
	}
	descriptor, err := unix.Open(r.getThreadPath(thread, "syscall"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	for len(set.files) == callFilesPerSet || (len(set.files) > 0 && r.hasExited(set.files[0].thread)) {
		set.evict(0)
	}
	file := callFile{thread, descriptor}
	set.files = append(set.files, file)
	return file.read(line)
}

func (r *Reader) hasExited(thread uint32) bool {
	return unix.Access(r.getThreadPath(thread, ""), unix.F_OK) != nil
}

func (s *callFileSet) evict(index int) {
	_ = unix.Close(s.files[index].descriptor)
	s.files = slices.Delete(s.files, index, index+1)
}

// read makes a raw system call, for the reason that package rawio gives.
func (f callFile) read(line []byte) (int, error) {
	length, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(f.descriptor), uintptr(unsafe.Pointer(&line[0])), uintptr(len(line)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(length), nil
}
