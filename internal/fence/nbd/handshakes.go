package nbd

import (
	"net"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const maxHandshakeCount = 4096

// handshakeSet has the connections of all ports that are not yet authenticated. It keeps them from using the descriptors
// that writes and authenticated clients need. A client finishes its handshake at once, so the oldest one gives way.
type handshakeSet struct {
	limit int

	mutex       sync.Mutex
	connections []net.Conn
}

func newHandshakeSet() (*handshakeSet, error) {
	var descriptorLimit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptorLimit)
	return &handshakeSet{limit: int(min(descriptorLimit.Cur/4, maxHandshakeCount))}, err
}

func (s *handshakeSet) add(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connections = append(s.connections, connection); len(s.connections) > s.limit {
		_ = s.connections[0].Close() // It fails only if it is closed.
		s.connections = s.connections[1:]
	}
}

func (s *handshakeSet) remove(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.connections, connection); index >= 0 {
		s.connections = slices.Delete(s.connections, index, index+1)
	}
}

// trackControlConnection is the http.Server.ConnState of the control port.
func (s *handshakeSet) trackControlConnection(connection net.Conn, state http.ConnState) {
	// The close of a TLS connection can block.
	if session, isTLS := connection.(interface{ NetConn() net.Conn }); isTLS {
		connection = session.NetConn()
	}
	if state == http.StateNew {
		s.add(connection)
	} else {
		s.remove(connection)
	}
}
