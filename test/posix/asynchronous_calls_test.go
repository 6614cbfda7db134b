package posix

import (
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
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
	// vector, if set, divides the buffer of a write.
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

// aioControlBlock and aioEvent are struct iocb and struct io_event of linux/aio_abi.h.
type (
	aioControlBlock struct {
		_                      [3]uint32
		flags                  uint32
		opcode, _              uint16
		descriptor             uint32
		buffer, length, offset uint64
		_                      [2]uint64
	}
	aioEvent struct {
		_         [2]uint64
		result, _ int64
	}
)

// runWithAIOContext calls task on a locked thread, with a context for eventCount events.
func runWithAIOContext(eventCount int, task func(aioContext uintptr) error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var aioContext uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(eventCount), uintptr(unsafe.Pointer(&aioContext)), 0); errno != 0 {
		return os.NewSyscallError("io_setup", errno)
	}
	defer unix.Syscall(unix.SYS_IO_DESTROY, aioContext, 0, 0) //nolint:errcheck // It fails only for an invalid context.
	return task(aioContext)
}

// submitControlBlocks passes blocks to one io_submit, and returns the sum of their results.
func submitControlBlocks(aioContext uintptr, blocks []*aioControlBlock, afterSubmit func()) (byteCount int, err error) {
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, aioContext, uintptr(len(blocks)), uintptr(unsafe.Pointer(&blocks[0]))); errno != 0 {
		return 0, os.NewSyscallError("io_submit", errno)
	}
	if afterSubmit != nil {
		afterSubmit()
	}
	for range blocks {
		var event aioEvent
		errno := unix.EINTR
		for errno == unix.EINTR { // io_getevents is never restarted after a signal.
			_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, aioContext, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		}
		length, err := convertCompletion(event.result, errno)
		if err != nil {
			return 0, err
		}
		byteCount += length
	}
	return byteCount, nil
}

func transferByAIO(r transfer) (length int, err error) {
	block := &aioControlBlock{flags: r.flags, descriptor: uint32(r.file.Fd()), buffer: r.getAddress(), length: uint64(len(r.buffer)), offset: uint64(r.offset)}
	if r.isWrite {
		block.opcode = 1 // IOCB_CMD_PWRITE
	}
	if r.vector != nil {
		block.opcode, block.buffer, block.length = 8, uint64(uintptr(unsafe.Pointer(&r.vector[0]))), uint64(len(r.vector)) // IOCB_CMD_PWRITEV
	}
	err = runWithAIOContext(1, func(aioContext uintptr) (err error) {
		length, err = submitControlBlocks(aioContext, []*aioControlBlock{block}, r.afterSubmit)
		return err
	})
	return length, err
}

// registeredEntryMutex keeps the entry of a registered file from the queues of this process during another case's transfer.
// A node must take that entry for one of any file.
var registeredEntryMutex sync.RWMutex

func transferByRing(r transfer) (int, error) {
	var locker sync.Locker = &registeredEntryMutex
	if r.entryFlags&registeredFile == 0 {
		locker = registeredEntryMutex.RLocker()
	}
	locker.Lock()
	defer locker.Unlock()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ring, err := openRing(r.file)
	if err != nil {
		return 0, err
	}
	defer ring.Close()
	return r.runOn(ring)
}

// openRing returns a ring whose only registered file is file.
func openRing(file *os.File) (*uring.Ring, error) {
	ring, err := uring.Open()
	if err != nil {
		return nil, err
	} else if err := registerFile(ring, file); err != nil {
		ring.Close()
		return nil, err
	}
	return ring, nil
}

func registerFile(ring *uring.Ring, file *os.File) error {
	const registerFiles = 2
	descriptor := int32(file.Fd())
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, ring.Descriptor, registerFiles, uintptr(unsafe.Pointer(&descriptor)), 1, 0, 0); errno != 0 {
		return os.NewSyscallError("io_uring_register", errno)
	}
	return nil
}

func (r transfer) runOn(ring *uring.Ring) (int, error) {
	const opWrite, opVectorWrite = 23, 2
	entry := uring.Entry{
		Opcode: uring.OpRead, EntryFlags: r.entryFlags, Offset: uint64(r.offset), Buffer: r.getAddress(), Length: uint32(len(r.buffer)), Flags: r.flags,
	}
	if r.isWrite {
		entry.Opcode = opWrite
	}
	if r.vector != nil {
		entry.Opcode, entry.Buffer, entry.Length = opVectorWrite, uint64(uintptr(unsafe.Pointer(&r.vector[0]))), uint32(len(r.vector))
	}
	if r.entryFlags&registeredFile == 0 {
		entry.Descriptor = uint32(r.file.Fd())
	}
	return ring.Run(entry, r.afterSubmit)
}
