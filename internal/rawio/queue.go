package rawio

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/eventloop"
)

const (
	queueDepth = 64

	commandRead     = 0
	commandWrite    = 1
	flagUsesEventFD = 1
)

// controlBlock and completion are struct iocb and struct io_event of linux/aio_abi.h, little-endian.
type controlBlock struct {
	data                     uint64
	_, transferFlags         uint32
	command, _               uint16
	descriptor               uint32
	buffer, length           uint64
	offset                   int64
	_                        uint64
	flags, eventfdDescriptor uint32
}

type completion struct {
	data, _   uint64
	result, _ int64
}

type slot struct {
	block controlBlock
	// buffer keeps the memory of the transfer on the heap and alive.
	buffer []byte
	result chan int64
}

// Queue runs direct I/O through Linux AIO. Completions arrive through the event loop, so a
// goroutine that waits for the disk holds no thread. It is safe for concurrent use.
type Queue struct {
	context         uintptr
	events          *Descriptor
	source          *eventloop.Source
	slots           [queueDepth]slot
	free            chan *slot
	retriesBlocking bool
	// completions belongs to the event loop.
	completions [queueDepth]completion
}

// NewQueue returns an empty queue. With retriesBlocking, a transfer that the kernel cannot start without
// blocking is submitted again, in a system call that may block.
func NewQueue(retriesBlocking bool) (*Queue, error) {
	q := &Queue{free: make(chan *slot, queueDepth), retriesBlocking: retriesBlocking}
	eventfd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	q.events = NewDescriptor(eventfd)
	if _, _, errno := syscall.Syscall(unix.SYS_IO_SETUP, queueDepth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, errors.Join(describeSetupError(errno), q.events.Close())
	}
	for index := range q.slots {
		q.slots[index] = slot{
			block:  controlBlock{data: uint64(index), flags: flagUsesEventFD, eventfdDescriptor: uint32(eventfd)},
			result: make(chan int64, 1),
		}
		q.free <- &q.slots[index]
	}
	// Every completion is an edge, so the counter is never read.
	if q.source, err = eventloop.Watch(eventfd, unix.EPOLLIN|unix.EPOLLET, func(uint32) { q.deliverCompletions() }); err != nil {
		return nil, errors.Join(err, q.events.Close())
	}
	return q, nil
}

func describeSetupError(errno syscall.Errno) error {
	if errno == syscall.EAGAIN {
		return fmt.Errorf("this host has fewer than %d free asynchronous I/O slots; raise the sysctl fs.aio-max-nr above fs.aio-nr: %w", queueDepth, errno)
	}
	return os.NewSyscallError("io_setup", errno)
}

func (q *Queue) deliverCompletions() {
	var noWait unix.Timespec
	count, _, errno := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, queueDepth,
		uintptr(unsafe.Pointer(&q.completions)), uintptr(unsafe.Pointer(&noWait)), 0)
	switch errno { //nolint:exhaustive // Other errors mean that the queue is closed.
	case 0:
		for _, completed := range q.completions[:count] {
			q.slots[completed.data].result <- completed.result
		}
	case syscall.EINTR:
		q.deliverCompletions()
	}
}

// TryRead fills buffer from a descriptor that was opened with O_DIRECT, and reports whether it did.
// Without retriesBlocking it gives up where the kernel would have to block before it starts the transfer.
// After false the caller uses pread(2), which also tells whether there is an error.
func (q *Queue) TryRead(descriptor int, buffer []byte, offset int64) bool {
	return q.tryTransfer(commandRead, descriptor, buffer, offset) == int64(len(buffer))
}

// TryWrite is TryRead for pwrite(2). It honors O_DSYNC. errno is the error of the attempt, or 0.
func (q *Queue) TryWrite(descriptor int, buffer []byte, offset int64) (isWritten bool, errno syscall.Errno) {
	result := q.tryTransfer(commandWrite, descriptor, buffer, offset)
	return result == int64(len(buffer)), syscall.Errno(max(-result, 0))
}

// tryTransfer returns the result of submitAndWait.
func (q *Queue) tryTransfer(command uint16, descriptor int, buffer []byte, offset int64) int64 {
	s, isOpen := <-q.free
	if !isOpen {
		return -int64(syscall.EBADF)
	}
	defer func() {
		s.buffer = nil
		q.free <- s
	}()
	s.buffer = buffer
	s.block.command, s.block.descriptor, s.block.offset = command, uint32(descriptor), offset
	s.block.buffer, s.block.length = uint64(uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))), uint64(len(buffer))
	result := q.submitAndWait(s, unix.RWF_NOWAIT)
	if result == -int64(syscall.EAGAIN) && q.retriesBlocking {
		result = q.submitAndWait(s, 0)
	}
	return result
}

// submitAndWait returns the number of bytes transferred, or a negated errno.
func (q *Queue) submitAndWait(s *slot, transferFlags uint32) int64 {
	s.block.transferFlags = transferFlags
	blocks := [1]*controlBlock{&s.block}
	var errno syscall.Errno
	// A write waits for a frozen file system even with RWF_NOWAIT, and a raw system call would stop the other goroutines.
	if transferFlags&unix.RWF_NOWAIT != 0 && s.block.command == commandRead {
		_, _, errno = syscall.RawSyscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&blocks)))
	} else {
		_, _, errno = syscall.Syscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&blocks)))
	}
	if errno != 0 {
		return -int64(errno)
	}
	return <-s.result
}

// Close waits for the transfers in flight. Later ones report false. It must be called only once.
func (q *Queue) Close() error {
	for range queueDepth {
		<-q.free
	}
	close(q.free)
	q.source.Remove()
	err := q.events.Close()
	// This waits for an RCU grace period, and fails only for an unknown context.
	go syscall.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0) //nolint:errcheck // See above.
	return err
}
