package fencing

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// An export serves one process at a time, and the configuration file of a host names the export of its node.
func TestStoreCommandsOpenNoNBDExport(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var connectionCount atomic.Int32
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connectionCount.Add(1)
			_ = connection.Close()
		}
	}()
	volume.servers[0].exportAddresses["admin"] = listener.Addr().String()
	for _, command := range [][]string{{"quota", "list"}, {"snapshot", "create", "saved"}, {"lost-writes"}} {
		volume.run(command...).RequireSuccess(t)
		require.Zero(t, connectionCount.Load(), command)
	}
}
