package posix

import (
	"errors"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// transfer is one asynchronous read or write. Its buffer must not be on a Go stack.
type transfer struct {
	file    *os.File
	isWrite bool
	buffer  []byte
	offset  int
	flags   uint32
	// entryFlags has the IOSQE flags of io_uring.
	entryFlags uint8
	// vector, if set, divides the buffer of a write through io_uring.
	vector []unix.Iovec
	// afterSubmit, if set, runs on the submitting thread before it waits for the result.
	afterSubmit func()
}

const (
	registeredFile = 1 << 0 // IOSQE_FIXED_FILE
	forceWorker    = 1 << 4 // IOSQE_ASYNC
)

// asynchronousInterfaces submit a transfer and wait for its result.
var asynchronousInterfaces = map[string]func(transfer) (int, error){"io_submit": transferByAIO, "io_uring": transferByRing}

func (r transfer) getAddress() uint64 { return uint64(uintptr(unsafe.Pointer(&r.buffer[0]))) }

func convertCompletion(result int64, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	} else if result < 0 {
		return 0, unix.Errno(-result)
	}
	return int(result), nil
}

func transferByAIO(r transfer) (int, error) {
	// The layouts are struct iocb and struct io_event of linux/aio_abi.h.
	type controlBlock struct {
		_                      [3]uint32
		flags                  uint32
		opcode, _              uint16
		descriptor             uint32
		buffer, length, offset uint64
		_                      [2]uint64
	}
	var event struct {
		_         [2]uint64
		result, _ int64
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var aioContext uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&aioContext)), 0); errno != 0 {
		return 0, os.NewSyscallError("io_setup", errno)
	}
	defer unix.Syscall(unix.SYS_IO_DESTROY, aioContext, 0, 0) //nolint:errcheck // It fails only for an invalid context.
	block := &controlBlock{flags: r.flags, descriptor: uint32(r.file.Fd()), buffer: r.getAddress(), length: uint64(len(r.buffer)), offset: uint64(r.offset)}
	if r.isWrite {
		block.opcode = 1 // IOCB_CMD_PWRITE
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, aioContext, 1, uintptr(unsafe.Pointer(&block))); errno != 0 {
		return 0, os.NewSyscallError("io_submit", errno)
	}
	if r.afterSubmit != nil {
		r.afterSubmit()
	}
	errno := unix.EINTR
	for errno == unix.EINTR { // io_getevents is never restarted after a signal.
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, aioContext, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	return convertCompletion(event.result, errno)
}

// errNoRing means that the kernel or a sandbox refuses io_uring.
var errNoRing = errors.New("io_uring_setup failed")

func transferByRing(r transfer) (int, error) {
	// The constants and layouts are from linux/io_uring.h.
	const opRead, opWrite, getEvents, entriesOffset, mappingBytes = 22, 23, 1, 0x1000_0000, 4096
	const opVectorWrite, registerFiles = 2, 2
	type submission struct {
		opcode, entryFlags uint8
		descriptor         int32
		offset, buffer     uint64
		length, flags      uint32
	}
	var parameters struct {
		_           [10]uint32
		submissions struct{ _, tail, _, _, _, _, _, _, _, _ uint32 }
		completions struct{ _, tail, _, _, _, entries, _, _, _, _ uint32 }
	}
	runtime.LockOSThread() // The completion is delivered to the submitting thread.
	defer runtime.UnlockOSThread()
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return 0, errors.Join(errNoRing, errno)
	}
	defer unix.Close(int(ring))
	var mappings [2][]byte
	for index := range mappings {
		var err error
		if mappings[index], err = unix.Mmap(int(ring), int64(index)*entriesOffset, mappingBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
			return 0, err
		}
		defer unix.Munmap(mappings[index]) //nolint:errcheck // The mapping exists.
	}
	getField := func(offset uint32) *int32 { return (*int32)(unsafe.Pointer(&mappings[0][offset])) }
	entry := submission{opRead, r.entryFlags, int32(r.file.Fd()), uint64(r.offset), r.getAddress(), uint32(len(r.buffer)), r.flags}
	if r.isWrite {
		entry.opcode = opWrite
	}
	if r.vector != nil {
		entry.opcode, entry.buffer, entry.length = opVectorWrite, uint64(uintptr(unsafe.Pointer(&r.vector[0]))), uint32(len(r.vector))
	}
	if r.entryFlags&registeredFile != 0 {
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, ring, registerFiles, uintptr(unsafe.Pointer(&entry.descriptor)), 1, 0, 0); errno != 0 {
			return 0, os.NewSyscallError("io_uring_register", errno)
		}
		entry.descriptor = 0
	}
	*(*submission)(unsafe.Pointer(&mappings[1][0])), *getField(parameters.submissions.tail) = entry, 1
	if r.afterSubmit != nil { // Otherwise one call submits and waits.
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, 1, 0, 0, 0, 0); errno != 0 {
			return 0, os.NewSyscallError("io_uring_enter", errno)
		}
		r.afterSubmit()
	}
	for *getField(parameters.completions.tail) == 0 {
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, 1, 1, getEvents, 0, 0); errno != 0 && errno != unix.EINTR {
			return 0, os.NewSyscallError("io_uring_enter", errno)
		}
	}
	return convertCompletion(int64(*getField(parameters.completions.entries + 8)), 0)
}
