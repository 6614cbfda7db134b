package childcall

import (
	"errors"
	"math"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Syscall makes a call with up to five arguments. Like the functions that use it, it needs a thread that has called isolation.DetachDescriptors.
//
//go:uintptrescapes
func Syscall(number uintptr, arguments ...uintptr) (result int, _ error) {
	c := NewCaller()
	defer c.Close()
	var allArguments Arguments
	copy(allArguments[:], arguments)
	value, errno := c.runWithoutProcessor(number, &allArguments)
	if errno != 0 {
		return -1, errno
	}
	return int(value), nil
}

// Openat is unix.Openat.
func Openat(directory int, path string, flags int, mode uint32) (descriptor int, _ error) {
	pathBytes, err := unix.BytePtrFromString(path)
	if err != nil {
		return -1, err
	}
	return Syscall(unix.SYS_OPENAT, uintptr(directory), uintptr(unsafe.Pointer(pathBytes)), uintptr(flags), uintptr(mode))
}

// Statx is unix.Statx.
func Statx(directory int, path string, flags, mask int, status *unix.Statx_t) error {
	pathBytes, err := unix.BytePtrFromString(path)
	if err == nil {
		_, err = Syscall(unix.SYS_STATX, uintptr(directory), uintptr(unsafe.Pointer(pathBytes)), uintptr(flags), uintptr(mask), uintptr(unsafe.Pointer(status)))
	}
	return err
}

// Renameat2 is unix.Renameat2.
func Renameat2(oldDirectory int, oldPath string, newDirectory int, newPath string, flags uint) error {
	oldBytes, oldErr := unix.BytePtrFromString(oldPath)
	newBytes, newErr := unix.BytePtrFromString(newPath)
	err := errors.Join(oldErr, newErr)
	if err == nil {
		_, err = Syscall(unix.SYS_RENAMEAT2, uintptr(oldDirectory), uintptr(unsafe.Pointer(oldBytes)), uintptr(newDirectory), uintptr(unsafe.Pointer(newBytes)), uintptr(flags))
	}
	return err
}

// SetEmptyXattr is setxattr(2) with an empty value. In path, /proc/thread-self/fd has the descriptors of the calling thread.
func SetEmptyXattr(path, name string) error {
	pathBytes, pathErr := unix.BytePtrFromString(path)
	nameBytes, nameErr := unix.BytePtrFromString(name)
	err := errors.Join(pathErr, nameErr)
	if err == nil {
		_, err = Syscall(unix.SYS_SETXATTR, uintptr(unsafe.Pointer(pathBytes)), uintptr(unsafe.Pointer(nameBytes)))
	}
	return err
}

// Write is write(2) for any thread, because its child closes all other descriptors first. data must not be empty.
func Write(descriptor uintptr, data []byte) unix.Errno {
	c := NewCaller()
	defer c.Close()
	c.addPreparation(unix.SYS_CLOSE_RANGE, Arguments{descriptor + 1, math.MaxUint32, unix.CLOSE_RANGE_UNSHARE})
	if descriptor > 0 {
		c.addPreparation(unix.SYS_CLOSE_RANGE, Arguments{0, descriptor - 1})
	}
	var pinner runtime.Pinner
	pinner.Pin(&data[0])
	defer pinner.Unpin()
	_, errno := c.runWithoutProcessor(unix.SYS_WRITE, &Arguments{descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data))})
	return errno
}
