package fencing

import (
	"fmt"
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

func TestIdleConnectionsLeaveTheNBDServerItsDescriptors(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 128
	testfs.SkipWithoutPrograms(t, "prlimit")
	v := createNBDSite(t).createVolume("volume", 1)
	v.stopServers()
	server := v.servers[0]
	server.process = harness.StartProgram(t, nil, "prlimit", fmt.Sprint("--nofile=", descriptorLimit), harness.GetBinary(t), "fence", "nbd-server",
		"--disk", server.diskPath, "--certificate-file", v.certificatePath, "--control-listen", server.controlAddress,
		"--export", "a="+server.exportAddresses["a"], "--export", "b="+server.exportAddresses["b"])
	harness.WaitUntil(t, "the server answers", func() bool { return v.runAgent("status", "a") == agentExitCodeOff })
	for range descriptorLimit {
		dialAddress(t, server.exportAddresses["b"])
		dialAddress(t, server.controlAddress)
	}
	testfs.WriteFile(t, v.startNode("a").mount+"/file", "content")
	require.NotContains(t, server.process.ReadLog(), "too many open files")
}
