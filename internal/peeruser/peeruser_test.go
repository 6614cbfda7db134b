package peeruser

import (
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClosedPeerHasNoUser(t *testing.T) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	connection, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer connection.Close()
	uid, err := findPeerUser(connection)
	require.NoError(t, err)
	require.EqualValues(t, os.Geteuid(), uid)

	_, err = client.Write([]byte("a request that stays readable"))
	require.NoError(t, err)
	require.NoError(t, client.Close())
	_, err = findPeerUser(connection)
	require.ErrorIs(t, err, errPeerClosed)
}
