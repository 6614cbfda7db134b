package fencing

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestNBDServerOutlastsItsDescriptorLimit(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 64
	v := createNBDSite(t).createVolume("volume", 1)
	server := v.servers[0]
	require.NoError(t, unix.Prlimit(server.process.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	var connections []net.Conn
	for range descriptorLimit {
		connections = append(connections, dialAddress(t, server.exportAddresses["b"]))
	}
	waitForLogText(t, server.process, "too many open files", 1)
	for _, connection := range connections {
		require.NoError(t, connection.Close())
	}
	harness.WaitUntil(t, "the server has ended each connection", func() bool {
		log := server.process.ReadLog()
		require.True(t, server.process.IsAlive(), log)
		return strings.Count(log, `"NBD connection ended" node=b`) == descriptorLimit
	})
	testfs.WriteFile(t, v.startNode("b").mount+"/file", "content")
}
