package nbdserver

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/rawio"
)

// maxUnsentKernelBytes bounds the data in the kernel that a later reply has to wait behind.
const maxUnsentKernelBytes = 64 << 10

// Socket is the transport beneath a client's TLS session. It sends all records of a reply in one system call, where
// crypto/tls would make one, and so a packet, for each 16 KiB.
type Socket struct {
	net.Conn
	raw syscall.RawConn

	mutex sync.Mutex
	// batch collects the writes while it is not nil.
	batch []byte
}

// NewSocket takes over connection.
func NewSocket(connection *net.TCPConn) (*Socket, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	wrapped, err := rawio.WrapSocket(connection)
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentKernelBytes)
	})
	return &Socket{Conn: wrapped, raw: raw}, errors.Join(controlErr, os.NewSyscallError("setsockopt TCP_NOTSENT_LOWAT", err))
}

func (s *Socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch == nil {
		return s.Conn.Write(data)
	}
	s.batch = append(s.batch, data...)
	return len(data), nil
}

// startBatch collects the writes in memory, until sendBatch returns or trySendBatch succeeds. Batches must not overlap.
func (s *Socket) startBatch(memory []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch = memory[:0]
}

// trySendBatch reports whether the kernel has taken the whole batch without a wait. Otherwise sendBatch must follow.
func (s *Socket) trySendBatch() (isSent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.raw.Control(func(descriptor uintptr) { // sendBatch gets an error again.
		length, _ := rawio.SendWithoutWaiting(descriptor, s.batch)
		if s.batch = s.batch[length:]; len(s.batch) == 0 {
			s.batch, isSent = nil, true
		}
	})
	return isSent
}

func (s *Socket) sendBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(s.batch)
	s.batch = nil
	return err
}
