package peer

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/rawio"
)

// backlogWriter has a Write that never blocks. What the kernel does not accept at once goes to
// backlog, which a goroutine writes. Raft's flow control and writeTimeout bound the backlog.
type backlogWriter struct {
	raw syscall.RawConn
	// writeBlocking waits up to writeTimeout. After its error, socket is closed, which its reader then reports.
	writeBlocking func([]byte) (int, error)
	socket        io.Closer

	mutex      sync.Mutex
	backlog    []byte
	isDraining bool
}

func (writer *backlogWriter) Write(buffer []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.isDraining {
		writer.backlog = append(writer.backlog, buffer...)
		return len(buffer), nil
	}
	var length int
	var errno syscall.Errno
	if err := writer.raw.Control(func(descriptor uintptr) { length, errno = rawio.SendWithoutWaiting(descriptor, buffer) }); err != nil {
		return 0, err
	}
	if errno != 0 && errno != unix.EAGAIN {
		return 0, os.NewSyscallError("sendto", errno)
	}
	if length < len(buffer) {
		writer.backlog, writer.isDraining = append(writer.backlog, buffer[length:]...), true
		go writer.drainBacklog()
	}
	return len(buffer), nil
}

func (writer *backlogWriter) drainBacklog() {
	for {
		writer.mutex.Lock()
		backlog := writer.backlog
		writer.backlog, writer.isDraining = nil, len(backlog) > 0
		writer.mutex.Unlock()
		if len(backlog) == 0 {
			return
		} else if _, err := writer.writeBlocking(backlog); err != nil {
			_ = writer.socket.Close()
			return
		}
	}
}

// senderSocket is a socket whose Write never blocks.
type senderSocket struct {
	*net.TCPConn
	writer backlogWriter
}

func newSenderSocket(connection *net.TCPConn) (net.Conn, error) {
	raw, err := connection.SyscallConn()
	return &senderSocket{connection, backlogWriter{raw: raw, socket: connection, writeBlocking: func(buffer []byte) (int, error) {
		if err := connection.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return 0, err
		}
		return connection.Write(buffer)
	}}}, err
}

// SetWriteDeadline does nothing, because Write does not wait.
func (*senderSocket) SetWriteDeadline(time.Time) error { return nil }

func (socket *senderSocket) Write(buffer []byte) (int, error) { return socket.writer.Write(buffer) }

// switchableSocket is a socket whose reader can leave the runtime's poller and block in read(2). A
// message then wakes one thread and not two, with one system call and not three. From then on, Write never blocks.
type switchableSocket struct {
	net.Conn
	blocking atomic.Pointer[os.File]
	// writer is valid once blocking is set.
	writer backlogWriter
}

// switchToBlocking must not overlap a Read or Write. It ends all timeouts of reads.
func (socket *switchableSocket) switchToBlocking() error {
	raw, err := socket.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var duplicate int
	if controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) }); controlErr != nil || err != nil {
		return errors.Join(controlErr, os.NewSyscallError("fcntl", err))
	}
	optionErr := errors.Join(unix.SetNonblock(duplicate, false),
		unix.SetsockoptTimeval(duplicate, unix.SOL_SOCKET, unix.SO_SNDTIMEO, new(unix.NsecToTimeval(writeTimeout.Nanoseconds()))))
	file := os.NewFile(uintptr(duplicate), "peer socket")
	socket.writer.raw, err = file.SyscallConn()
	socket.writer.writeBlocking, socket.writer.socket = file.Write, socket
	socket.blocking.Store(file)
	return errors.Join(optionErr, err, socket.Conn.Close()) // fails if Close has run meanwhile
}

func (socket *switchableSocket) Read(buffer []byte) (int, error) {
	file := socket.blocking.Load()
	if file == nil {
		return socket.Conn.Read(buffer)
	}
	rawio.RenewTimeSlice()
	return file.Read(buffer)
}

func (socket *switchableSocket) Write(buffer []byte) (int, error) {
	if socket.blocking.Load() == nil {
		return socket.Conn.Write(buffer)
	}
	return socket.writer.Write(buffer)
}

func (socket *switchableSocket) SetReadDeadline(deadline time.Time) error {
	if socket.blocking.Load() != nil && deadline.IsZero() {
		return nil
	}
	return socket.Conn.SetReadDeadline(deadline)
}

func (socket *switchableSocket) SetWriteDeadline(deadline time.Time) error {
	if socket.blocking.Load() != nil {
		return nil
	}
	return socket.Conn.SetWriteDeadline(deadline)
}

// Close shuts a blocking socket down first, because closing its descriptor does not end a read.
func (socket *switchableSocket) Close() error {
	err := socket.Conn.Close()
	file := socket.blocking.Load()
	if file == nil {
		return err
	}
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) }) // fails only if it has ended
	}
	return file.Close()
}
