package rawio

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/wait"
)

const hangupEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR

// LoopSocket is a TCP connection whose reads and writes wait in the event loop.
type LoopSocket struct {
	descriptor                  *Descriptor
	source                      *eventloop.Source
	localAddress, remoteAddress net.Addr
	hasHungUp                   atomic.Bool
	reading, writing            direction
	// isDrained means that more input would have caused an event. It is guarded by reading.mutex.
	isDrained bool
}

// direction is the state of the reads, or of the writes.
type direction struct {
	// mutex is held during a call.
	mutex sync.Mutex
	ready chan struct{}
	timer *time.Timer
	// deadline is a monotonic time, or 0.
	deadline atomic.Int64
	// deadlineMutex makes the change of deadline and timer atomic.
	deadlineMutex sync.Mutex
}

func (d *direction) initialize() {
	d.ready = make(chan struct{}, 1)
	d.timer = time.AfterFunc(time.Hour, d.wake)
	d.timer.Stop()
}

func (d *direction) wake() { wait.Signal(d.ready) }

func (d *direction) setDeadline(deadline time.Time) {
	d.deadlineMutex.Lock()
	defer d.deadlineMutex.Unlock()
	if deadline.IsZero() {
		d.deadline.Store(0)
		d.timer.Stop()
		return
	}
	now := wait.GetMonotonicTime()
	remaining := max(time.Until(deadline), 0)
	d.deadline.Store(int64(now + remaining))
	d.timer.Reset(remaining)
}

func (d *direction) hasExpired() bool {
	deadline := d.deadline.Load()
	return deadline != 0 && wait.GetMonotonicTime() >= time.Duration(deadline)
}

// detachSocket closes connection, which takes its socket out of the runtime's poller, and returns another descriptor of that.
func detachSocket(connection *net.TCPConn) (descriptor int, err error) {
	defer connection.Close()
	original, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := original.Control(func(fd uintptr) { descriptor, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return descriptor, errors.Join(controlErr, os.NewSyscallError("fcntl", err))
}

// Dial connects to a TCP address.
func Dial(ctx context.Context, address string) (*LoopSocket, error) {
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	descriptor, err := detachSocket(dialed.(*net.TCPConn)) //nolint:forcetypeassert // The network is TCP.
	if err != nil {
		return nil, err
	}
	s := &LoopSocket{descriptor: NewDescriptor(descriptor), localAddress: dialed.LocalAddr(), remoteAddress: dialed.RemoteAddr()}
	s.reading.initialize()
	s.writing.initialize()
	if s.source, err = eventloop.Watch(descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLET|hangupEvents, s.handleEvents); err != nil {
		return nil, errors.Join(err, s.descriptor.Close())
	}
	return s, nil
}

func (s *LoopSocket) handleEvents(events uint32) {
	if events&hangupEvents != 0 {
		s.hasHungUp.Store(true)
	}
	if events&^unix.EPOLLOUT != 0 {
		s.reading.wake()
	}
	s.writing.wake()
}

// transferSocket returns the error syscall.EAGAIN unwrapped.
func transferSocket(descriptor *Descriptor, systemCall uintptr, name string, buffer []byte) (int, error) {
	length, errno := descriptor.Transfer(systemCall, buffer)
	switch errno { //nolint:exhaustive // The default covers the rest.
	case 0:
		return length, nil
	case syscall.EAGAIN:
		return 0, syscall.EAGAIN
	case syscall.EBADF:
		return 0, net.ErrClosed
	default:
		return 0, os.NewSyscallError(name, errno)
	}
}

func (s *LoopSocket) Read(buffer []byte) (int, error) {
	s.reading.mutex.Lock()
	defer s.reading.mutex.Unlock()
	for !s.reading.hasExpired() {
		if s.isDrained {
			<-s.reading.ready
		}
		length, err := transferSocket(s.descriptor, syscall.SYS_READ, "read", buffer)
		if errors.Is(err, syscall.EAGAIN) {
			s.isDrained = true
			continue
		} else if err == nil && length == 0 && len(buffer) > 0 {
			err = io.EOF
		}
		// The end of the input causes no second event if it has arrived with the data.
		s.isDrained = err == nil && length < len(buffer) && !s.hasHungUp.Load()
		return length, err
	}
	return 0, os.ErrDeadlineExceeded
}

func (s *LoopSocket) Write(buffer []byte) (length int, err error) {
	s.writing.mutex.Lock()
	defer s.writing.mutex.Unlock()
	for !s.writing.hasExpired() {
		written, err := s.TryWrite(buffer[length:])
		if length += written; err != nil || length == len(buffer) {
			return length, err
		} else if written == 0 {
			<-s.writing.ready
		}
	}
	return length, os.ErrDeadlineExceeded
}

// TryWrite writes as much of buffer as the socket takes without a wait. It must not overlap another write.
func (s *LoopSocket) TryWrite(buffer []byte) (int, error) {
	length, err := transferSocket(s.descriptor, syscall.SYS_WRITE, "write", buffer)
	if errors.Is(err, syscall.EAGAIN) {
		return 0, nil
	}
	return length, err
}

// Close fails the pending read and write.
func (s *LoopSocket) Close() error {
	s.source.Remove()
	defer s.handleEvents(hangupEvents)
	return errors.Join(s.SetDeadline(time.Time{}), s.descriptor.Close())
}

// LocalAddr implements net.Conn.
func (s *LoopSocket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *LoopSocket) RemoteAddr() net.Addr { return s.remoteAddress }

// SetDeadline implements net.Conn.
func (s *LoopSocket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (s *LoopSocket) SetReadDeadline(deadline time.Time) error {
	s.reading.setDeadline(deadline)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (s *LoopSocket) SetWriteDeadline(deadline time.Time) error {
	s.writing.setDeadline(deadline)
	return nil
}
