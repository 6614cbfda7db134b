package fencing

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/certificates"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestNBDClientAndServerPresentARenewedCertificate(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	addresses := v.servers[0].exportAddresses
	openDisk(t, v.getDiskURL("a"))
	host, _, err := net.SplitHostPort(addresses["a"])
	require.NoError(t, err)
	require.NoError(t, certificates.Issue(filepath.Dir(v.certificatePath), certificates.Request{Hosts: []string{"host", host}, Validity: time.Hour, Replace: true}))
	renewed := loadTLS(t, v.certificatePath)
	expected := renewed.Certificates[0].Leaf
	require.True(t, expected.Equal(startNBDSession(t, addresses["b"], renewed).ConnectionState().PeerCertificates[0]), "the server's certificate")

	v.stopServers()
	listener, err := net.Listen("tcp", addresses["a"])
	require.NoError(t, err)
	defer listener.Close()
	requireClientCertificate := func(description string) {
		socket, err := listener.Accept()
		require.NoError(t, err)
		defer socket.Close()
		session, _, err := nbdclient.AcceptTLS(socket, renewed)
		require.NoError(t, err)
		require.True(t, expected.Equal(session.ConnectionState().PeerCertificates[0]), description)
	}
	requireClientCertificate("the client's certificate")
	other := issueCertificate(t)
	for _, extension := range []string{".key", ".crt"} {
		content, err := os.ReadFile(strings.TrimSuffix(other, ".crt") + extension)
		require.NoError(t, err)
		testfs.WriteFile(t, strings.TrimSuffix(v.certificatePath, ".crt")+extension, content)
		requireClientCertificate("the client's certificate after another authority has replaced " + extension)
	}
}
