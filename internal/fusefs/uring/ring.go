// Package uring is a minimal client of io_uring, which runs one entry at a time. Its constants and layouts are
// from linux/io_uring.h. It has no locks.
package uring

import (
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// EntriesOffset is the mmap offset of the array of entries. The counters are at offset 0.
	EntriesOffset = 0x1000_0000
	// CurrentPosition is the Offset with which an entry asks for the descriptor's position.
	CurrentPosition = 1<<64 - 1
	// RegisteredFile is IOSQE_FIXED_FILE: Descriptor is an index of the ring's own table.
	RegisteredFile = 1
	// OpRead is IORING_OP_READ.
	OpRead = 22

	entryCount   = 4
	mappingBytes = 4096
)

// ErrUnavailable means that the kernel or a sandbox refuses io_uring.
var ErrUnavailable = errors.New("io_uring_setup failed")

// Entry is struct io_uring_sqe. Buffer must not be on a Go stack.
type Entry struct {
	Opcode, EntryFlags uint8
	Descriptor         uint32
	Offset, Buffer     uint64
	Length, Flags      uint32
	_                  [3]uint32
	// FileIndex is 1 plus an index of the ring's own table, for an open or a close.
	FileIndex uint32
	_         [2]uint64
}

// Ring must be used from one locked thread, because the kernel completes an entry on the thread that submitted it.
type Ring struct {
	Descriptor        uintptr
	counters, entries []byte
	parameters        struct {
		_           [10]uint32
		submissions struct{ _, tail, _, _, _, _, array, _, _, _ uint32 }
		completions struct{ head, tail, mask, _, _, entries, _, _, _, _ uint32 }
	}
}

// Open creates a ring.
func Open() (*Ring, error) {
	r := &Ring{}
	var errno unix.Errno
	if r.Descriptor, _, errno = unix.Syscall(unix.SYS_IO_URING_SETUP, entryCount, uintptr(unsafe.Pointer(&r.parameters)), 0); errno != 0 {
		return nil, errors.Join(ErrUnavailable, errno)
	}
	for offset, mapping := range map[int64]*[]byte{0: &r.counters, EntriesOffset: &r.entries} {
		var err error
		if *mapping, err = unix.Mmap(int(r.Descriptor), offset, mappingBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
			r.Close()
			return nil, os.NewSyscallError("mmap", err)
		}
	}
	return r, nil
}

// Close destroys the ring.
func (r *Ring) Close() {
	_, _, _ = unix.Munmap(r.counters), unix.Munmap(r.entries), unix.Close(int(r.Descriptor))
}

func (r *Ring) getField(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.counters[offset]))
}

// Run submits entry and returns its result. afterSubmit, if not nil, runs before the wait.
func (r *Ring) Run(entry Entry, afterSubmit func()) (int, error) {
	const getEvents, completionBytes, resultOffset = 1, 16, 8
	submissions, completions := r.parameters.submissions, r.parameters.completions
	slot := r.getField(submissions.tail).Load() % entryCount
	(*[entryCount]Entry)(unsafe.Pointer(&r.entries[0]))[slot] = entry
	r.getField(submissions.array + 4*slot).Store(slot)
	r.getField(submissions.tail).Add(1)
	if afterSubmit != nil { // Otherwise one call submits and waits.
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, r.Descriptor, 1, 0, 0, 0, 0); errno != 0 {
			return 0, os.NewSyscallError("io_uring_enter", errno)
		}
		afterSubmit()
	}
	head := r.getField(completions.head).Load()
	for r.getField(completions.tail).Load() == head {
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, r.Descriptor, 1, 1, getEvents, 0, 0); errno != 0 && errno != unix.EINTR {
			return 0, os.NewSyscallError("io_uring_enter", errno)
		}
	}
	result := int32(r.getField(completions.entries + (head&r.getField(completions.mask).Load())*completionBytes + resultOffset).Load())
	if r.getField(completions.head).Add(1); result < 0 {
		return 0, unix.Errno(-result)
	}
	return int(result), nil
}
