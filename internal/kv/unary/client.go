// Package unary calls one unary gRPC method over HTTP/2.
//
// Each call has a connection to itself, and writes and reads it on the caller's goroutine. That
// takes one write, one wake-up and a short code path, where grpc-go passes every call through a
// writer and a reader goroutine; see journal/wake-ups.md. It suits a few calls in flight.
package unary

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/rawio"
)

const maxIdleConnections = 8

// Client calls a method of one server. It is safe for concurrent use.
type Client struct {
	LastDial rawio.DialResult

	address, method string
	tls             *tls.Config

	mutex    sync.Mutex
	idle     []*connection
	isClosed bool
}

// NewClient returns a client that connects when it is used. tlsConfig is nil for plaintext.
func NewClient(address, method string, tlsConfig *tls.Config) *Client {
	return &Client{address: address, method: method, tls: rawio.ConfigureClientTLS(tlsConfig, address)}
}

// Call sends an encoded request and returns the encoded response. A failure that the server reports
// is a gRPC status error; any other leaves the outcome unknown. It may give up an eighth before timeout.
func (c *Client) Call(ctx context.Context, request []byte, timeout time.Duration) ([]byte, error) {
	deadline := time.Now().Add(timeout)
	connection, err := c.takeConnection(ctx, deadline)
	if err != nil {
		return nil, err
	}
	// Consecutive calls share a deadline, which saves an update of the runtime's timers.
	if advance := deadline.Sub(connection.deadline); advance < 0 || advance > timeout/8 {
		connection.deadline = deadline
		_ = connection.socket.SetDeadline(deadline) // A closed socket also fails the call.
	}
	stop := func() bool { return true }
	if ctx.Done() != nil {
		stop = context.AfterFunc(ctx, func() { _ = connection.socket.SetDeadline(time.Unix(1, 0)) })
	}
	response, callErr, err := connection.call(request)
	isInterrupted := !stop()
	if err != nil {
		c.closeIdle() // They lead to the same server, and would each fail one more call.
		return nil, errors.Join(err, ctx.Err(), connection.socket.Close())
	}
	c.putConnection(connection, isInterrupted)
	return response, callErr
}

func (c *Client) takeConnection(ctx context.Context, deadline time.Time) (*connection, error) {
	c.mutex.Lock()
	if last := len(c.idle) - 1; last >= 0 {
		defer c.mutex.Unlock()
		taken := c.idle[last]
		c.idle = slices.Delete(c.idle, last, last+1)
		return taken, nil
	}
	isClosed := c.isClosed
	if c.mutex.Unlock(); isClosed {
		return nil, net.ErrClosed
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	socket, err := rawio.Dial(ctx, c.address)
	if c.LastDial.Record(ctx, err); err != nil {
		return nil, err
	}
	if c.tls == nil {
		return newConnection(socket, "http", c.address, c.method), nil
	}
	return newConnection(tls.Client(socket, c.tls), "https", c.address, c.method), nil
}

// Redial updates LastDial, with a connection that it closes again.
func (c *Client) Redial(ctx context.Context) {
	socket, err := rawio.Dial(ctx, c.address)
	if c.LastDial.Record(ctx, err); err == nil {
		_ = socket.Close()
	}
}

func (c *Client) putConnection(connection *connection, isInterrupted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isInterrupted || c.isClosed || len(c.idle) >= maxIdleConnections || !connection.isReusable() {
		_ = connection.socket.Close()
	} else {
		c.idle = append(c.idle, connection)
	}
}

func (c *Client) closeIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, connection := range c.idle {
		_ = connection.socket.Close()
	}
	c.idle = nil
}

// Close closes the idle connections, and the others when their calls end.
func (c *Client) Close() {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	c.closeIdle()
}
