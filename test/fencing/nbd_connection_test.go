package fencing

import (
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestSecondConnectionDoesNotDisturbMount(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	node := volume.startNode("a")
	file := testfs.OpenFile(t, node.mount+"/file", os.O_CREATE|os.O_WRONLY)
	testfs.WriteAt(t, file, 0, "buffered")
	connection := dialAddress(t, volume.servers[0].exportAddresses["a"])
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF, "the server has greeted a second client")
	require.NoError(t, file.Close())
	requireContent(t, node.mount+"/file", "buffered")
}

func TestMountsRecoverFromCrashOfServer(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	metricsAddress := harness.AllocateAddress(t)
	first, second := volume.startNode("a", "--metrics-listen", metricsAddress), volume.startNode("b")
	testfs.WriteFile(t, first.mount+"/saved", "saved")

	// The child of an idle connection gets no request that would end it.
	idle := dialAddress(t, volume.servers[0].exportAddresses["admin"])
	_, err := idle.Read(make([]byte, 1))
	require.NoError(t, err)
	volume.servers[0].process.Kill()
	lock := testfs.OpenFile(t, volume.servers[0].diskPath, os.O_RDONLY)
	harness.WaitUntil(t, "the disk is unlocked", func() bool { return unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil })
	require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_UN))
	harness.WaitUntil(t, "the node reports the loss", func() bool {
		_, err := monitoring.Fetch(t.Context(), metricsAddress, "/health")
		return err != nil
	})

	volume.startServers()
	waitForLogText(t, first.Process, "joined the volume", 2)
	waitForLogText(t, second.Process, "joined the volume", 2)
	requireRejoin(t, second.mount, first.mount)
	requireContent(t, second.mount+"/saved", "saved")
}

func TestNodeDoesNotReconnectToAnotherDisk(t *testing.T) {
	t.Parallel()
	site := createNBDSite(t)
	volume, other := site.createVolume("volume", 1), site.createVolume("other", 1)
	node := volume.startNode("a")
	other.stopServers()
	volume.stopServers()
	volume.servers[0].diskPath = other.servers[0].diskPath
	volume.startServers()
	waitForLogText(t, node.Process, "now belongs to volume", 1)
	require.Equal(t, agentExitCodeOff, volume.runAgent("status", "a"))
}

func TestKnownBugNBDServerAdmitsClientWithoutSecret(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	var violation error
	if result := volume.run("fsck", "--checksums"); result.ExitCode == 0 {
		violation = fmt.Errorf("a client without the secret has read the disk at %s", volume.getDiskURL("admin"))
	}
	knownbug.ExpectFailure(t, violation)
}
