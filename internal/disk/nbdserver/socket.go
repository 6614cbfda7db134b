package nbdserver

import (
	"errors"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/rawio"
)

// maxUnsentKernelBytes bounds the data in the kernel that a later reply has to wait behind.
const maxUnsentKernelBytes = 64 << 10

// Socket is the transport beneath a client's TLS session. It sends all records of a reply in one system call, where
// crypto/tls would make one, and so a packet, for each 16 KiB.
type Socket struct {
	net.Conn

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
	return &Socket{Conn: wrapped}, errors.Join(controlErr, os.NewSyscallError("setsockopt TCP_NOTSENT_LOWAT", err))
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

// writeBatch collects the writes of produce in memory, and then sends them. Calls must not overlap.
func (s *Socket) writeBatch(memory []byte, produce func() error) error {
	s.mutex.Lock()
	s.batch = memory[:0]
	s.mutex.Unlock()
	err := produce()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		_, err = s.Conn.Write(s.batch)
	}
	s.batch = nil
	return err
}
