package rawio

import (
	"os"
	"sync/atomic"
	"syscall"
)

// Descriptor is a file descriptor that the runtime's poller does not watch. Its number is not reused during a call.
type Descriptor struct {
	number   int
	isClosed atomic.Bool
	// referenceCount counts the running calls, and 1 until Close.
	referenceCount atomic.Int32
}

// NewDescriptor takes ownership of a descriptor.
func NewDescriptor(number int) *Descriptor {
	d := &Descriptor{number: number}
	d.referenceCount.Store(1)
	return d
}

// Use calls use with the descriptor's number, unless it has been closed.
func (d *Descriptor) Use(use func(number uintptr)) {
	for count := d.referenceCount.Load(); count > 0 && !d.isClosed.Load(); count = d.referenceCount.Load() {
		if d.referenceCount.CompareAndSwap(count, count+1) {
			use(uintptr(d.number))
			_ = d.release() // The caller of Close has returned.
			return
		}
	}
}

func (d *Descriptor) release() error {
	if d.referenceCount.Add(-1) > 0 {
		return nil
	}
	return os.NewSyscallError("close", syscall.Close(d.number))
}

// Transfer is the function Transfer. It returns EBADF after Close.
func (d *Descriptor) Transfer(systemCall uintptr, buffer []byte) (length int, errno syscall.Errno) {
	errno = syscall.EBADF
	d.Use(func(number uintptr) { length, errno = Transfer(systemCall, number, buffer) })
	return length, errno
}

// Close closes the descriptor once the running calls have returned. It does not wait for them.
func (d *Descriptor) Close() error {
	if d.isClosed.Swap(true) {
		return os.ErrClosed
	}
	return d.release()
}
