package peer

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/rawio"
)

// senderSocket is a socket whose Write never blocks. What the kernel does not accept at once goes to
// backlog, which a goroutine writes. Raft's flow control and writeTimeout bound the backlog.
type senderSocket struct {
	*net.TCPConn
	raw syscall.RawConn

	mutex      sync.Mutex
	backlog    []byte
	isDraining bool
}

func newSenderSocket(connection *net.TCPConn) (net.Conn, error) {
	raw, err := connection.SyscallConn()
	return &senderSocket{TCPConn: connection, raw: raw}, err
}

// SetWriteDeadline does nothing, because Write does not wait.
func (*senderSocket) SetWriteDeadline(time.Time) error { return nil }

func (socket *senderSocket) Write(buffer []byte) (int, error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.isDraining {
		socket.backlog = append(socket.backlog, buffer...)
		return len(buffer), nil
	}
	var length int
	var errno syscall.Errno
	if err := socket.raw.Control(func(descriptor uintptr) { length, errno = rawio.Transfer(unix.SYS_WRITE, descriptor, buffer) }); err != nil {
		return 0, err
	}
	if errno != 0 && errno != unix.EAGAIN {
		return 0, os.NewSyscallError("write", errno)
	}
	if length < len(buffer) {
		socket.backlog, socket.isDraining = append(socket.backlog, buffer[length:]...), true
		go socket.drainBacklog()
	}
	return len(buffer), nil
}

// drainBacklog closes the socket after an error, which its reader then reports.
func (socket *senderSocket) drainBacklog() {
	for {
		socket.mutex.Lock()
		backlog := socket.backlog
		socket.backlog, socket.isDraining = nil, len(backlog) > 0
		socket.mutex.Unlock()
		if len(backlog) == 0 {
			return
		}
		err := socket.TCPConn.SetWriteDeadline(time.Now().Add(writeTimeout))
		if err == nil {
			_, err = socket.TCPConn.Write(backlog)
		}
		if err != nil {
			_ = socket.Close()
			return
		}
	}
}

// acceptedSocket is a socket whose reader can leave the runtime's poller and block in read(2). A
// message then wakes one thread and not two, with one system call and not three.
type acceptedSocket struct {
	net.Conn
	blocking atomic.Pointer[os.File]
}

// switchToBlocking is called by the reader. It ends all use of the socket other than Read and Close.
func (socket *acceptedSocket) switchToBlocking() error {
	raw, err := socket.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var duplicate int
	if controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) }); controlErr != nil || err != nil {
		return errors.Join(controlErr, os.NewSyscallError("fcntl", err))
	}
	err = unix.SetNonblock(duplicate, false)
	socket.blocking.Store(os.NewFile(uintptr(duplicate), "peer socket"))
	return errors.Join(err, socket.Conn.Close()) // fails if Close has run meanwhile
}

func (socket *acceptedSocket) Read(buffer []byte) (int, error) {
	file := socket.blocking.Load()
	if file == nil {
		return socket.Conn.Read(buffer)
	}
	rawio.RenewTimeSlice()
	delayAcknowledgements(file)
	return file.Read(buffer)
}

// delayAcknowledgements makes TCP acknowledge every second message. Linux otherwise sends a packet for each message on a
// connection that is never written, which is half of the packets between replicas. It resets the option after an idle period.
func delayAcknowledgements(socket *os.File) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }) // It only saves packets.
	}
}

func (socket *acceptedSocket) SetReadDeadline(deadline time.Time) error {
	if socket.blocking.Load() != nil && deadline.IsZero() {
		return nil
	}
	return socket.Conn.SetReadDeadline(deadline)
}

// Close shuts a blocking socket down first, because closing its descriptor does not end a read.
func (socket *acceptedSocket) Close() error {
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
