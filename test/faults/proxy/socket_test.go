package proxy

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindSocketInode(t *testing.T) {
	listener, err := listenOnLoopback(t.Context())
	require.NoError(t, err)
	connection, err := net.DialTCP("tcp4", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer connection.Close()
	file, err := connection.File()
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)

	inode, err := findSocketInode(connection.LocalAddr().(*net.TCPAddr), connection.RemoteAddr().(*net.TCPAddr))
	require.NoError(t, err, "the kernel needs CONFIG_INET_TCP_DIAG")
	require.EqualValues(t, info.Sys().(*syscall.Stat_t).Ino, inode)
}
