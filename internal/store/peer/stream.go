package peer

import (
	"bytes"
	"errors"
	"io"
	"net"
	"time"
)

// stream is a connection whose first bytes were read together with its Hello.
type stream struct {
	net.Conn
	reader io.Reader
}

func (current stream) Read(buffer []byte) (int, error) { return current.reader.Read(buffer) }

// DetachStream returns the bytes after the Hello as a connection without timeouts, which the context of Dial or Accept
// no longer closes. It replaces connection.
func (connection *Connection) DetachStream() (net.Conn, error) {
	connection.stopWatching()
	buffered, err := connection.reader.Peek(connection.reader.Buffered())
	if err := errors.Join(err, connection.socket.SetDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return stream{connection.socket, io.MultiReader(bytes.NewReader(buffered), connection.socket)}, nil
}
