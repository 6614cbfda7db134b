package rawio

import (
	"fmt"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Linux acknowledges in a packet of its own when a read empties a socket that has received two short segments since its last
// output, and no option prevents that. So a Stream can leave the last byte of its input in the socket. The acknowledgement then
// goes with the next output, unless a full segment's worth of input or the delayed acknowledgement's timer comes first.
//
// That byte keeps its whole kernel buffer allocated. If the receive window is nearly closed, epoll reports the socket despite
// SO_RCVLOWAT, and the next read removes the byte. A close with a kept byte resets the connection.

// ackDeferral belongs to the event loop.
type ackDeferral struct {
	isEnabled bool
	// hasKeptByte means that the first byte in the socket has been delivered, and that SO_RCVLOWAT is 2.
	hasKeptByte bool
}

// SetAckDeferral is for a stream that will write within a few milliseconds of each input. Only Receive may call it.
func (s *Stream) SetAckDeferral(isEnabled bool) { s.deferral.isEnabled = isEnabled }

// receive returns 0 at the end of the stream, like a read.
func (d *ackDeferral) receive(descriptor *Descriptor, buffer []byte) (length int, err error) {
	if !d.isEnabled && !d.hasKeptByte {
		return transferSocket(descriptor, syscall.SYS_RECVFROM, "read", buffer)
	}
	err = net.ErrClosed
	descriptor.Use(func(number uintptr) { length, err = d.receiveBehindKeptByte(number, buffer) })
	return length, err
}

func (d *ackDeferral) receiveBehindKeptByte(descriptor uintptr, buffer []byte) (length int, err error) {
	if d.hasKeptByte {
		if err := discardInput(descriptor, buffer[:1]); err != nil {
			return 0, err
		}
	}
	flags := 0
	if d.isEnabled {
		flags = unix.MSG_PEEK
	}
	length, err = receiveWithFlags(descriptor, buffer, flags)
	keepsByte := d.isEnabled && length > 0
	if keepsByte && length > 1 {
		err = discardInput(descriptor, buffer[:length-1])
	}
	if keepsByte != d.hasKeptByte {
		lowWaterMark := 1
		if d.hasKeptByte = keepsByte; keepsByte {
			lowWaterMark = 2
		}
		if err := unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, lowWaterMark); err != nil {
			return 0, os.NewSyscallError("setsockopt SO_RCVLOWAT", err)
		}
	}
	return length, err
}

// discardInput removes len(buffer) bytes that a peek has returned. It does not write buffer.
func discardInput(descriptor uintptr, buffer []byte) error {
	if length, err := receiveWithFlags(descriptor, buffer, unix.MSG_TRUNC); length != len(buffer) {
		return fmt.Errorf("discarded %d of %d bytes that the socket has returned: %v", length, len(buffer), err) //nolint:errorlint // EAGAIN must not match.
	}
	return nil
}

func receiveWithFlags(descriptor uintptr, buffer []byte, flags int) (int, error) {
	for {
		length, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), uintptr(flags), 0, 0)
		switch {
		case errno == 0:
			return int(length), nil
		case errno == syscall.EAGAIN:
			return 0, errno // A TLS session takes any wrapped error for a permanent one.
		case errno != syscall.EINTR:
			return 0, os.NewSyscallError("read", errno)
		}
	}
}
