package frame

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/rawio"
	"github.com/leasefs/leasefs/internal/wait"
)

// ErrUnsupported means that the server refused the preface. No request has been sent.
var ErrUnsupported = errors.New("the server does not accept the frame protocol")

var errAborted = errors.New("the client has stopped waiting for this server")

// Client calls one server. It is safe for concurrent use.
type Client struct {
	LastDial rawio.DialResult

	address string
	tls     *tls.Config
	// mutex is held while connection is being replaced.
	mutex      wait.Mutex
	connection atomic.Pointer[clientConnection]
	isClosed   atomic.Bool
	// cancelDial ends the latest attempt to connect.
	cancelDial atomic.Pointer[context.CancelFunc]
	abortCount atomic.Uint64
}

// NewClient returns a client that connects when it is used. tlsConfig is nil for plaintext.
func NewClient(address string, tlsConfig *tls.Config) *Client {
	return &Client{address: address, tls: rawio.ConfigureClientTLS(tlsConfig, address)}
}

// Call sends request, which it does not keep, and returns the response. A failure that the server reports is a
// gRPC status error, and comes with the response's Argument. Any other leaves the outcome unknown.
func (c *Client) Call(ctx context.Context, request Message, timeout time.Duration) (Message, error) {
	deadline := wait.GetMonotonicTime() + timeout
	for {
		connection := c.connection.Load()
		if connection != nil {
			if call := connection.reserveCall(deadline); call != nil {
				return connection.runCall(ctx, call, request)
			}
		}
		if err := c.replaceConnection(ctx, connection, deadline); err != nil {
			return Message{}, err
		}
	}
}

// recordDial takes ErrUnsupported for a success, because the caller then reaches the server in another protocol.
func (c *Client) recordDial(ctx context.Context, err error) {
	if errors.Is(err, ErrUnsupported) {
		err = nil
	}
	c.LastDial.Record(ctx, err)
}

// Redial updates LastDial, with a connection that it closes again.
func (c *Client) Redial(ctx context.Context) {
	stream, err := c.dialStream(ctx)
	if c.recordDial(ctx, err); err == nil {
		newClientConnection(stream).retire()
	}
}

func (c *Client) replaceConnection(ctx context.Context, retired *clientConnection, deadline time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, deadline-wait.GetMonotonicTime())
	defer cancel()
	abortCount := c.abortCount.Load()
	if err := c.mutex.Lock(ctx); err != nil {
		return err
	}
	defer c.mutex.Unlock()
	if c.isClosed.Load() {
		return net.ErrClosed
	} else if c.connection.Load() != retired {
		return nil
	}
	if c.cancelDial.Store(&cancel); c.abortCount.Load() != abortCount {
		return errAborted
	}
	stream, err := c.dialStream(ctx)
	if c.recordDial(ctx, err); err != nil {
		return err
	}
	if c.connection.Store(newClientConnection(stream)); c.isClosed.Load() {
		c.Close()
	}
	return nil
}

func (c *Client) dialStream(ctx context.Context) (*rawio.Stream, error) {
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", c.address)
	if err != nil {
		return nil, err
	}
	defer dialed.Close()                                   // The stream has its own descriptor.
	socket, err := rawio.WrapSocket(dialed.(*net.TCPConn)) //nolint:forcetypeassert // The network is TCP.
	if err != nil {
		return nil, err
	} else if c.tls != nil {
		socket = tls.Client(socket, c.tls)
	}
	defer context.AfterFunc(ctx, func() { _ = dialed.SetDeadline(time.Unix(1, 0)) })()
	if err := exchangePrefaces(socket); errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, errors.Join(err, ctx.Err())
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return rawio.NewStream(socket, MaxFrameBytes)
}

func exchangePrefaces(socket net.Conn) error {
	_, err := io.WriteString(socket, Preface)
	// Another protocol's first message may be shorter than the preface.
	for answer, length := make([]byte, len(Preface)), 0; err == nil && length < len(answer); {
		var count int
		count, err = socket.Read(answer[length:])
		if length += count; string(answer[:length]) != Preface[:length] {
			return fmt.Errorf("it answered %q", answer[:length])
		}
	}
	return err
}

// AbortCalls fails the calls on the current connection and those that wait for a new one. Later calls connect again.
func (c *Client) AbortCalls() {
	c.abortCount.Add(1)
	if cancel := c.cancelDial.Load(); cancel != nil {
		(*cancel)()
	}
	if connection := c.connection.Load(); connection != nil {
		connection.stream.Close(errAborted)
	}
}

// Close closes the connection once its calls have ended, and fails later calls.
func (c *Client) Close() {
	c.isClosed.Store(true)
	if connection := c.connection.Load(); connection != nil {
		connection.retire()
	}
}
