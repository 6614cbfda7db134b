package store

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowListener fails Accept as soon as Close has begun, as a TCP listener does.
type slowListener struct {
	net.Listener
	closing  chan struct{}
	isClosed atomic.Bool
}

func (l *slowListener) Accept() (net.Conn, error) {
	<-l.closing
	return nil, net.ErrClosed
}

func (l *slowListener) Close() error {
	close(l.closing)
	time.Sleep(50 * time.Millisecond)
	l.isClosed.Store(true)
	return nil
}

func TestServeReturnsAfterItsListenerIsClosed(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	listener := &slowListener{closing: make(chan struct{})}
	server := newClientServer(ctx, nil)
	defer server.waitForHandlers()
	server.serve(ctx, listener)
	require.True(t, listener.isClosed.Load())
}
