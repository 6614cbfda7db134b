// Package peer connects the replicas of the store over TCP, optionally with mutual TLS.
//
// A connection starts with a Hello and then carries length-prefixed frames. Raft messages may be
// lost, which Raft tolerates.
//
// Messages go from the replica that dialed to the one that accepted. Only a connection for PurposeLog carries others back: the
// Hello of the accepting replica, and then the responses to the appends. Each message then also carries TCP's acknowledgement
// of the previous one, which would otherwise double the packets between replicas.
//
// Lock order: no two mutexes of this package are held together.
package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/rawio"
)

const (
	protocolVersion = 3
	maxFrameBytes   = 64 << 20
	dialTimeout     = time.Second
	// TransferTimeout is how long the receiver of a snapshot may read nothing, as while it syncs a file. TCP_USER_TIMEOUT also
	// applies to a closed window, and a failed transfer starts again from its first byte.
	TransferTimeout = 30 * time.Second
)

// Purpose says what a connection carries.
type Purpose string

// The purposes of a connection.
const (
	PurposeControl  Purpose = "control"
	PurposeLog      Purpose = "log"
	PurposeProbe    Purpose = "probe"
	PurposeSnapshot Purpose = "snapshot"
	// PurposeRequests carries the gRPC requests that a follower forwards. See DetachStream.
	PurposeRequests Purpose = "requests"
)

// Hello identifies the replica that opened a connection. A probe has IDs only if it announces a new epoch.
type Hello struct {
	Version                          int
	Purpose                          Purpose
	ClusterID, From, To              uint64
	Name, PeerAddress, ClientAddress string
	// Epoch orders the data directories that member From has had.
	Epoch uint64
	// ReadsResponses allows NewResponseSender. A replica of 0.5 neither sets nor uses it.
	ReadsResponses bool `json:",omitempty"`
	// ChecksReadTerm means that the sender discards a read if its term has changed since it confirmed its leadership. A replica of 0.6 does not.
	ChecksReadTerm bool `json:",omitempty"`
}

// Connection is a buffered connection between two replicas.
type Connection struct {
	// Timeout limits each single read from the socket, if not 0.
	Timeout time.Duration

	writeTimeout time.Duration
	socket       net.Conn
	stopWatching func() bool
	reader       *bufio.Reader
	writer       *bufio.Writer
	input        []byte
	output       []byte

	isCompressing                     bool
	inputCompressor, outputCompressor compressor
}

// timedSocket applies the timeouts of a Connection.
type timedSocket struct{ *Connection }

const writeTimeout = 5 * time.Second

func (socket timedSocket) Read(buffer []byte) (int, error) {
	var deadline time.Time
	if socket.Timeout != 0 {
		deadline = time.Now().Add(socket.Timeout)
	}
	if err := socket.socket.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	return socket.socket.Read(buffer)
}

func (socket timedSocket) Write(buffer []byte) (int, error) {
	if err := socket.socket.SetWriteDeadline(time.Now().Add(socket.writeTimeout)); err != nil {
		return 0, err
	}
	return socket.socket.Write(buffer)
}

func newConnection(ctx context.Context, socket net.Conn) *Connection {
	connection := &Connection{socket: socket, Timeout: dialTimeout, writeTimeout: writeTimeout}
	connection.stopWatching = context.AfterFunc(ctx, func() { _ = socket.Close() })
	connection.reader = bufio.NewReaderSize(timedSocket{connection}, 128<<10)
	connection.writer = bufio.NewWriterSize(timedSocket{connection}, 128<<10)
	return connection
}

// Dial connects to address and sends hello. The connection is closed when ctx ends.
func Dial(ctx context.Context, address string, tlsConfig *tls.Config, hello Hello) (*Connection, error) {
	return dialSocket(ctx, address, tlsConfig, hello, rawio.WrapSocket)
}

func dialSocket(ctx context.Context, address string, tlsConfig *tls.Config, hello Hello, wrap func(*net.TCPConn) (net.Conn, error)) (*Connection, error) {
	unacknowledgedTimeout, blockedTimeout := userTimeout, writeTimeout
	if hello.Purpose == PurposeSnapshot {
		unacknowledgedTimeout, blockedTimeout = TransferTimeout, TransferTimeout
	}
	dialer := &net.Dialer{Timeout: dialTimeout, Control: func(_, _ string, socket syscall.RawConn) error { return setUserTimeout(socket, unacknowledgedTimeout) }}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		socket, err = wrap(socket.(*net.TCPConn))
	}
	if err != nil {
		return nil, err
	}
	switchable := &switchableSocket{Conn: socket}
	if hello.Purpose == PurposeLog {
		socket = switchable
	}
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.ServerName, _, _ = net.SplitHostPort(address) // the dial has checked address
		if err := socket.SetDeadline(time.Now().Add(writeTimeout)); err != nil {
			return nil, errors.Join(err, socket.Close())
		}
		socket = tls.Client(socket, tlsConfig) // the first write does the handshake
	}
	connection := newConnection(ctx, socket)
	hello.Version, connection.writeTimeout = protocolVersion, blockedTimeout
	connection.isCompressing = hello.Purpose == PurposeLog
	if err = connection.WriteJSON(hello); err == nil && hello.Purpose == PurposeLog {
		err = switchable.switchToBlocking()
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// Accept reads the Hello of an incoming connection. It closes socket on an error or when ctx ends.
// socket must be a syscall.Conn. A connection for PurposeLog can only be read without a Timeout.
func Accept(ctx context.Context, socket net.Conn, tlsConfig *tls.Config) (*Connection, Hello, error) {
	accepted := &switchableSocket{Conn: socket}
	if socket = accepted; tlsConfig != nil {
		socket = tls.Server(socket, tlsConfig)
	}
	connection := newConnection(ctx, socket)
	var hello Hello
	err := connection.ReadJSON(&hello)
	if err == nil && hello.Version != protocolVersion {
		err = fmt.Errorf("peer protocol version is %d, expected %d", hello.Version, protocolVersion)
	}
	if err == nil && hello.Purpose == PurposeLog {
		err = accepted.switchToBlocking()
	}
	if err != nil {
		return nil, hello, errors.Join(err, connection.Close())
	}
	return connection, hello, nil
}

// Close closes the connection without flushing it.
func (connection *Connection) Close() error {
	connection.stopWatching()
	return connection.socket.Close()
}

func (connection *Connection) Read(buffer []byte) (int, error) { return connection.reader.Read(buffer) }

func (connection *Connection) Write(buffer []byte) (int, error) {
	return connection.writer.Write(buffer)
}

// Flush sends the buffered output.
func (connection *Connection) Flush() error { return connection.writer.Flush() }

func (connection *Connection) writeFrame(payload []byte) error {
	if _, err := connection.Write(binary.AppendUvarint(connection.writer.AvailableBuffer(), uint64(len(payload)))); err != nil {
		return err
	}
	_, err := connection.Write(payload)
	return err
}

func (connection *Connection) readFrame() ([]byte, error) {
	length, err := binary.ReadUvarint(connection.reader)
	if err != nil {
		return nil, err
	}
	if length > maxFrameBytes {
		return nil, fmt.Errorf("peer frame has %d bytes, the limit is %d", length, maxFrameBytes)
	}
	connection.input = slices.Grow(connection.input[:0], int(length))[:length]
	_, err = io.ReadFull(connection.reader, connection.input)
	return connection.input, err
}

// WriteJSON sends value in one frame and flushes.
func (connection *Connection) WriteJSON(value any) error {
	payload, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return errors.Join(connection.writeFrame(payload), connection.Flush())
}

// ReadJSON decodes the next frame into value.
func (connection *Connection) ReadJSON(value any) error {
	payload, err := connection.readFrame()
	if err != nil {
		return err
	}
	return json.Unmarshal(payload, value)
}

// WriteMessage buffers message.
func (connection *Connection) WriteMessage(message *raftpb.Message) (err error) {
	if connection.output, err = (proto.MarshalOptions{}).MarshalAppend(connection.output[:0], message); err != nil {
		return err
	}
	if connection.isCompressing {
		return connection.writeFrame(connection.outputCompressor.compressMessage(connection.output))
	}
	return connection.writeFrame(connection.output)
}

// HasBufferedInput reports whether a further frame has begun to arrive.
func (connection *Connection) HasBufferedInput() bool { return connection.reader.Buffered() > 0 }

// ReadMessage returns the next Raft message.
func (connection *Connection) ReadMessage() (*raftpb.Message, error) {
	payload, err := connection.readFrame()
	if err == nil {
		payload, err = connection.inputCompressor.decompressMessage(payload)
	}
	if err != nil {
		return nil, err
	}
	message := &raftpb.Message{}
	return message, proto.Unmarshal(payload, message)
}
