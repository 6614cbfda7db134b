// Package rawio does socket and disk I/O with system calls that do not block and that the Go runtime
// does not see.
//
// An ordinary system call wakes the runtime's monitor thread, which then polls on a 20 µs timer, and
// a blocking one hands the processor to another thread. A process that serves one short request at a
// time spends more on those wake-ups than on the request; see journal/wake-ups.md.
//
// Lock order: no two mutexes of this package are held together. direction.mutex is held while a call waits for its socket.
package rawio

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// socket is a TCP connection with raw reads and writes.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
	// stream, once set, has the connection. Only its TLS session then calls Read and Write.
	stream atomic.Pointer[Stream]
}

// WrapSocket returns connection with raw reads and writes. Deadlines and Close work as before.
func WrapSocket(connection *net.TCPConn) (net.Conn, error) {
	raw, err := connection.SyscallConn()
	return &socket{TCPConn: connection, raw: raw}, err
}

// ConfigureClientTLS returns a copy of config for the client port of a store at address, or nil if config is nil.
func ConfigureClientTLS(config *tls.Config, address string) *tls.Config {
	if config = config.Clone(); config != nil {
		if config.NextProtos = []string{"h2"}; config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address)
		}
	}
	return config
}

// Transfer makes a raw read or write system call on a descriptor that does not block.
func Transfer(systemCall, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		length, _, errno := syscall.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(length), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// SendWithoutWaiting makes a raw write to a socket that may be in blocking mode. It returns EAGAIN if that is full.
func SendWithoutWaiting(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	length, _, errno := syscall.RawSyscall6(syscall.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)),
		syscall.MSG_DONTWAIT|syscall.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(length), 0
}

func (s *socket) Read(buffer []byte) (length int, err error) {
	if stream := s.stream.Load(); stream != nil {
		return stream.readSocket(buffer)
	}
	var errno syscall.Errno
	err = s.raw.Read(func(descriptor uintptr) bool {
		length, errno = Transfer(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("read", errno)
	} else if err == nil && length == 0 && len(buffer) > 0 {
		err = io.EOF
	}
	return length, err
}

func (s *socket) Write(buffer []byte) (length int, err error) {
	if stream := s.stream.Load(); stream != nil {
		stream.queueCiphertext(buffer)
		return len(buffer), nil
	}
	var errno syscall.Errno
	err = s.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && length < len(buffer); {
			var written int
			written, errno = Transfer(syscall.SYS_WRITE, descriptor, buffer[length:])
			length += written
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return length, err
}
