package pathcall

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// findMemoryDevice returns the device of all memfds without huge pages.
var findMemoryDevice = sync.OnceValues(func() (uint64, error) {
	descriptor, err := unix.MemfdCreate("leasefs-probe", unix.MFD_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("memfd_create", err)
	}
	defer unix.Close(descriptor)
	file, err := statWithoutRequest(descriptor, "")
	return getDevice(&file), err
})

// mapSharedMemory maps the caller's descriptor. It must be a memfd of the caller's user that cannot shrink, or else an access could raise SIGBUS.
func mapSharedMemory(c *caller, descriptor int32) (*sharedMemory, error) {
	// The open of another kind of file could block, or have an effect.
	reference, err := unix.Openat(c.directory, getDescriptorLink(descriptor), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open descriptor %d: %w", descriptor, err)
	}
	defer unix.Close(reference)
	file, statErr := statWithoutRequest(reference, "")
	device, err := findMemoryDevice()
	if err := errors.Join(statErr, err); err != nil {
		return nil, err
	} else if getDevice(&file) != device || file.Uid != c.uid {
		return nil, fmt.Errorf("descriptor %d is not a memfd of user %d", descriptor, c.uid)
	}
	opened, err := unix.Open("/proc/thread-self/fd/"+strconv.Itoa(reference), unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open descriptor %d for writing: %w", descriptor, err)
	}
	defer unix.Close(opened)
	if seals, err := unix.FcntlInt(uintptr(opened), unix.F_GET_SEALS, 0); err != nil || seals&unix.F_SEAL_SHRINK == 0 {
		return nil, fmt.Errorf("descriptor %d lacks F_SEAL_SHRINK", descriptor)
	} else if file, err = statWithoutRequest(opened, ""); err != nil || file.Size != channelBytes {
		return nil, fmt.Errorf("descriptor %d has %d bytes, expected %d", descriptor, file.Size, channelBytes)
	}
	address, err := unix.MmapPtr(opened, 0, nil, channelBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	memory := (*sharedMemory)(address)
	if err := memory.prepare(opened); err != nil {
		memory.unmap()
		return nil, err
	}
	return memory, nil
}

// prepare keeps the caller from punching a hole. A page fault waits for that, and would hold the node's only processor.
func (m *sharedMemory) prepare(descriptor int) error {
	if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_FUTURE_WRITE); err != nil {
		return os.NewSyscallError("fcntl(F_ADD_SEALS)", err)
	} else if err := unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(m)), channelBytes), unix.MADV_POPULATE_WRITE); err != nil {
		return os.NewSyscallError("madvise(MADV_POPULATE_WRITE)", err)
	} else if version := m.version; version != protocolVersion {
		return fmt.Errorf("the library has protocol version %#x, expected %#x", version, protocolVersion)
	}
	return nil
}

func (m *sharedMemory) unmap() { _ = unix.MunmapPtr(unsafe.Pointer(m), channelBytes) } // It fails only for an unaligned address.
