package rawio_test

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/net/nettest"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/rawio"
)

func TestLoopSocketIsANetConn(t *testing.T) {
	connect := func() (dialed, accepted net.Conn, stop func(), err error) {
		listener, err := nettest.NewLocalListener("tcp")
		if err != nil {
			return nil, nil, nil, err
		}
		if dialed, err = rawio.Dial(t.Context(), listener.Addr().String()); err == nil {
			accepted, err = listener.Accept()
		}
		return dialed, accepted, func() { _, _ = dialed.Close(), accepted.Close() }, errors.Join(err, listener.Close())
	}
	t.Run("all processors", func(t *testing.T) { nettest.TestConn(t, connect) })
	eventloop.AdaptProcessors()
	t.Run("one processor", func(t *testing.T) { nettest.TestConn(t, connect) })
}
