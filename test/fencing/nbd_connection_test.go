package fencing

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/certificates"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestSecondConnectionDoesNotDisturbMount(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	node := volume.startNode("a")
	file := testfs.OpenFile(t, node.mount+"/file", os.O_CREATE|os.O_WRONLY)
	testfs.WriteAt(t, file, 0, "buffered")
	connection := startNBDSession(t, volume.servers[0].exportAddresses["a"], loadTLS(t, volume.certificatePath))
	sendNBDOption(t, connection, nbdOptionExportName)
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF, "the server has admitted a second client")
	require.NoError(t, file.Close())
	requireContent(t, node.mount+"/file", "buffered")
}

func TestMountsRecoverFromCrashOfServer(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	metricsAddress := harness.AllocateAddress(t)
	first, second := volume.startNode("a", "--metrics-listen", metricsAddress), volume.startNode("b")
	testfs.WriteFile(t, first.mount+"/saved", "saved")

	// An idle connection must not keep the disk locked.
	requestExport(t, startNBDSession(t, volume.servers[0].exportAddresses["admin"], loadTLS(t, volume.certificatePath)))
	volume.servers[0].process.Kill()
	lock := testfs.OpenFile(t, volume.servers[0].diskPath, os.O_RDONLY)
	harness.WaitUntil(t, "the disk is unlocked", func() bool { return unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil })
	require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_UN))
	harness.WaitUntil(t, "the node reports the loss", func() bool {
		_, err := monitoring.Fetch(t.Context(), metricsAddress, "/health")
		return err != nil
	})

	volume.startServers()
	testfs.WriteFile(t, first.mount+"/first", "first")
	testfs.WriteFile(t, second.mount+"/second", "second")
	requireContent(t, second.mount+"/first", "first")
	requireContent(t, first.mount+"/second", "second")
	requireContent(t, second.mount+"/saved", "saved")
	require.Equal(t, 2, strings.Count(first.ReadLog()+second.ReadLog(), "joined the volume"))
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

func TestNBDServerRefusesClientWithoutCertificate(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	server := volume.servers[0]
	address := server.exportAddresses["admin"]
	// A client of a node that is switched off is replaced by the next one that the server admits.
	require.Zero(t, volume.runAgent("off", "admin"))
	admitted := startNBDSession(t, address, loadTLS(t, volume.certificatePath))
	requestExport(t, admitted)

	foreign, anonymous := loadTLS(t, issueCertificate(t)), loadTLS(t, volume.certificatePath)
	foreign.RootCAs, anonymous.Certificates = anonymous.RootCAs, nil
	foreign.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &foreign.Certificates[0], nil }
	for expected, config := range map[string]*tls.Config{"unknown certificate authority": foreign, "certificate required": anonymous} {
		_, err := startNBDSession(t, address, config).Read(make([]byte, 1))
		require.ErrorContains(t, err, expected)

		control := tls.Client(dialAddress(t, server.controlAddress), withServerName(config, server.controlAddress))
		_, err = control.Read(make([]byte, 1))
		require.ErrorContains(t, err, expected)
	}

	plaintext := dialAddress(t, address)
	require.NoError(t, nbdclient.AnswerGreeting(plaintext, nbdClientFlags))
	sendNBDOption(t, plaintext, nbdOptionExportName)
	reply, err := io.ReadAll(plaintext)
	require.NoError(t, err)
	require.Len(t, reply, nbdOptionReplyBytes)
	require.EqualValues(t, nbdReplyTLSRequired, binary.BigEndian.Uint32(reply[12:]))

	harness.Run(t, "fsck", "--endpoints", volume.endpoints, "--volume", volume.name, "--disk", "nbd://"+address).RequireFailure(t, "names no certificate")
	require.NoError(t, admitted.SetDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = admitted.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "a refused client has ended the admitted connection")
	volume.run("fsck", "--checksums").RequireSuccess(t)
}

func TestNBDClientRefusesServerOfAnotherAuthority(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	volume.certificatePath = issueCertificate(t)
	volume.run("fsck").RequireFailure(t, "unknown authority")
}

const (
	nbdClientFlags                         = 3
	nbdOptionExportName, nbdOptionStartTLS = 1, 5
	nbdOptionReplyBytes, nbdExportBytes    = 20, 10
	nbdReplyTLSRequired                    = 1<<31 | 5
)

func loadTLS(t *testing.T, certificatePath string) *tls.Config {
	config, err := certificates.LoadMutualTLS(certificatePath)
	require.NoError(t, err)
	return config
}

func withServerName(config *tls.Config, address string) *tls.Config {
	config = config.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address)
	return config
}

func sendNBDOption(t *testing.T, connection net.Conn, option uint32) {
	_, err := connection.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte("IHAVEOPT"), option), 0))
	require.NoError(t, err)
}

// startNBDSession returns after the client's part of the TLS handshake. A refusal fails the first read.
func startNBDSession(t *testing.T, address string, config *tls.Config) *tls.Conn {
	connection := dialAddress(t, address)
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	require.NoError(t, nbdclient.AnswerGreeting(connection, nbdClientFlags))
	sendNBDOption(t, connection, nbdOptionStartTLS)
	_, err := io.ReadFull(connection, make([]byte, nbdOptionReplyBytes))
	require.NoError(t, err)
	session := tls.Client(connection, withServerName(config, address))
	require.NoError(t, session.Handshake())
	return session
}

// requestExport returns once the server serves session.
func requestExport(t *testing.T, session net.Conn) {
	sendNBDOption(t, session, nbdOptionExportName)
	_, err := io.ReadFull(session, make([]byte, nbdExportBytes))
	require.NoError(t, err)
}
