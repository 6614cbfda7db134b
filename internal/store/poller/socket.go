package poller

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/rawio"
)

const (
	// maxBacklogBytes of unsent output suspend the reader and block WaitForRoom.
	maxBacklogBytes = 4 << 20
	// After maxConsecutiveReads, a reader with more input continues on its own thread.
	maxConsecutiveReads = 4
)

// Socket is an ordinary connection until Serve, so that a handshake can block and use deadlines. From
// then on only the reader may call Read, deadlines fail, and Write never blocks: what the kernel does
// not accept goes to backlog.
//
// The goroutine that raises eventCount from 0 owns the reader, and resumes it until eventCount is 0
// again. Events are edge-triggered, so the reader waits for one only when the input is drained or the
// kernel has refused output.
type Socket struct {
	net.Conn
	eventCount atomic.Int64
	// hasHangup means that a short read does not imply a further event for the end of the input.
	hasHangup atomic.Bool

	// Used only by the reader and its owner.
	resume    func() (hasInput, isRunning bool)
	suspend   func(hasInput bool) bool
	isDrained bool

	mutex      sync.Mutex
	hasRoom    sync.Cond
	descriptor int // -1 before Serve
	backlog    bytes.Buffer
	failure    error // set before descriptor is closed
}

// NewSocket wraps connection, which must be a syscall.Conn.
func NewSocket(connection net.Conn) *Socket {
	socket := &Socket{Conn: connection, descriptor: -1}
	socket.hasRoom.L = &socket.mutex
	return socket
}

// DuplicateDescriptor returns a descriptor for connection that the runtime's poller does not watch.
func DuplicateDescriptor(connection net.Conn) (duplicate int, err error) {
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, os.NewSyscallError("fcntl", err))
}

// Serve runs reader on poller, closes the socket when reader returns, and returns its error.
func (socket *Socket) Serve(poller *Poller, reader func() error) error {
	descriptor, err := DuplicateDescriptor(socket.Conn)
	if err != nil {
		return errors.Join(err, socket.Close())
	}
	defer unix.Close(descriptor) //nolint:errcheck // Close has shut the socket down.
	defer socket.Close()
	socket.mutex.Lock()
	socket.descriptor = descriptor
	socket.mutex.Unlock()
	if err := socket.Conn.Close(); err != nil {
		return err // Close has run meanwhile
	}
	result := make(chan error, 1)
	resume, stop := iter.Pull(func(suspend func(bool) bool) {
		socket.suspend = suspend
		result <- reader()
	})
	socket.resume = resume
	if err := poller.addSocket(descriptor, socket); err != nil {
		stop()
		return err
	}
	return errors.Join(<-result, poller.removeSocket(descriptor))
}

func (socket *Socket) handleEvent(events uint32) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		socket.hasHangup.Store(true)
	}
	if socket.eventCount.Add(1) > 1 {
		return
	}
	for range maxConsecutiveReads {
		if socket.resumeReader() {
			return
		}
	}
	go func() {
		for isIdle := false; !isIdle; {
			isIdle = socket.resumeReader()
		}
	}()
}

// resumeReader lets the reader read once, and reports whether the caller's ownership has ended.
func (socket *Socket) resumeReader() bool {
	handledCount := socket.eventCount.Load()
	hasInput, _ := socket.resume()
	return !hasInput && socket.eventCount.Add(-handledCount) == 0
}

func (socket *Socket) Read(buffer []byte) (int, error) {
	if socket.suspend == nil {
		return socket.Conn.Read(buffer)
	}
	for len(buffer) > 0 {
		socket.suspend(!socket.isDrained)
		socket.isDrained = true
		if hasRoom, err := socket.sendBacklog(); err != nil {
			return 0, err
		} else if !hasRoom {
			continue
		}
		switch length, errno := rawio.Transfer(unix.SYS_READ, uintptr(socket.descriptor), buffer); {
		case errno == unix.EAGAIN:
		case errno != 0:
			return 0, os.NewSyscallError("read", errno)
		case length == 0:
			return 0, io.EOF
		default:
			socket.isDrained = length < len(buffer) && !socket.hasHangup.Load()
			return length, nil
		}
	}
	return 0, nil
}

func (socket *Socket) Write(buffer []byte) (int, error) {
	if socket.descriptor < 0 {
		return socket.Conn.Write(buffer)
	}
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	length := 0
	if socket.backlog.Len() == 0 {
		length = socket.sendLocked(buffer)
	}
	if socket.failure != nil {
		return length, socket.failure
	}
	socket.backlog.Write(buffer[length:])
	return len(buffer), nil
}

// sendLocked returns the length that the kernel has accepted.
func (socket *Socket) sendLocked(buffer []byte) (sent int) {
	for sent < len(buffer) && socket.failure == nil {
		length, errno := rawio.Transfer(unix.SYS_WRITE, uintptr(socket.descriptor), buffer[sent:])
		if sent += length; errno == unix.EAGAIN {
			break
		} else if errno != 0 {
			socket.failLocked(os.NewSyscallError("write", errno))
		}
	}
	return sent
}

func (socket *Socket) sendBacklog() (hasRoom bool, err error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.backlog.Len() > 0 {
		if socket.backlog.Next(socket.sendLocked(socket.backlog.Bytes())); socket.backlog.Len() == 0 {
			socket.backlog = bytes.Buffer{}
		}
		socket.hasRoom.Broadcast()
	}
	return socket.backlog.Len() <= maxBacklogBytes, socket.failure
}

// WaitForRoom blocks while the backlog is long and the socket is open. The reader must not call it.
func (socket *Socket) WaitForRoom() {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	for socket.backlog.Len() > maxBacklogBytes && socket.failure == nil {
		socket.hasRoom.Wait()
	}
}

// failLocked shuts the socket down. That causes an event, on which Read returns err.
func (socket *Socket) failLocked(err error) {
	if socket.failure == nil {
		socket.failure = err
		_ = unix.Shutdown(socket.descriptor, unix.SHUT_RDWR) // fails only if the connection has ended
		socket.hasRoom.Broadcast()
	}
}

// Close discards the backlog, and makes Read and Write fail. It is safe for concurrent use.
func (socket *Socket) Close() error {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.descriptor < 0 {
		return socket.Conn.Close()
	}
	socket.failLocked(net.ErrClosed)
	return nil
}
