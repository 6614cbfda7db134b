package peer

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotSurvivesAReceiverThatReadsNothingForSeconds(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if socket, err := listener.Accept(); err == nil {
			defer socket.Close()
			time.Sleep(writeTimeout + time.Second)
			_, _ = io.Copy(io.Discard, socket)
		}
	}()
	connection, err := Dial(t.Context(), listener.Addr().String(), nil, Hello{Purpose: PurposeSnapshot})
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write(make([]byte, 64<<20))
	require.NoError(t, err)
}
