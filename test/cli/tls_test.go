package cli

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
)

// issueCertificate returns the TLS flags of a new certificate for 127.0.0.1.
func issueCertificate(t *testing.T, directory, name string) []string {
	t.Helper()
	return strings.Fields(harness.Run(t, "certs", directory, name, "127.0.0.1").RequireSuccess(t))
}

func buildClientTLS(t *testing.T, flags []string) *tls.Config {
	t.Helper()
	config, err := transport.TLSInfo{TrustedCAFile: flags[1], CertFile: flags[3], KeyFile: flags[5]}.ClientConfig()
	require.NoError(t, err)
	return config
}

// startTLSStore starts three replicas by hand, as an administrator would, and returns their endpoints.
func startTLSStore(t *testing.T, command []string, certificateDirectory string) []string {
	t.Helper()
	var endpoints, peers, members []string
	for index := range 3 {
		endpoints = append(endpoints, harness.AllocateAddress(t))
		peers = append(peers, harness.AllocateAddress(t))
		members = append(members, fmt.Sprintf("store%d=%s", index, peers[index]))
	}
	for index, endpoint := range endpoints {
		name := fmt.Sprintf("store%d", index)
		harness.StartProcess(t, nil, slices.Concat(command, issueCertificate(t, certificateDirectory, name), []string{
			"--name", name, "--data-dir", filepath.Join(harness.CreateDirectory(t), "data"), "--listen-client", endpoint,
			"--listen-peer", peers[index], "--initial-cluster", strings.Join(members, ","),
		})...)
	}
	return endpoints
}

// startNode runs 'leasefs mount' and returns its mount point once it serves.
func startNode(t *testing.T, flags ...string) string {
	t.Helper()
	mountPoint, address := harness.CreateDirectory(t), harness.AllocateAddress(t)
	node := harness.StartProcess(t, nil, append([]string{"mount", mountPoint, "--metrics-listen", address}, flags...)...)
	harness.WaitUntil(t, "a healthy node", func() bool {
		require.True(t, node.IsAlive())
		_, err := monitoring.Fetch(t.Context(), address, "/health")
		return err == nil
	})
	return mountPoint
}

func TestMutualTLS(t *testing.T) {
	t.Parallel()
	for store, command := range map[string][]string{"etcd": {"etcd"}, "builtin": {"store", "serve"}} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			certificateDirectory := t.TempDir()
			endpoints := startTLSStore(t, command, certificateDirectory)
			nodeFlags := issueCertificate(t, certificateDirectory, "node")
			ctx, client := connectToStore(t, buildClientTLS(t, nodeFlags), endpoints...)
			harness.WaitUntil(t, "a write over TLS", func() bool {
				_, err := client.Put(ctx, "key", "value")
				return err == nil
			})

			volumeFlags := slices.Concat(nodeFlags, []string{"--endpoints", strings.Join(endpoints, ","), "--disk", createDiskFile(t)})
			harness.Run(t, append([]string{"format"}, volumeFlags...)...).RequireSuccess(t)
			mounts := []string{startNode(t, volumeFlags...), startNode(t, volumeFlags...)}
			writeFile(t, filepath.Join(mounts[0], "file"), "content")
			require.Equal(t, "content", readFile(t, filepath.Join(mounts[1], "file")))

			withoutCertificate := &tls.Config{RootCAs: buildClientTLS(t, nodeFlags).RootCAs}
			otherAuthority := buildClientTLS(t, issueCertificate(t, t.TempDir(), "node"))
			otherAuthority.RootCAs = withoutCertificate.RootCAs
			for name, config := range map[string]*tls.Config{"plain text": nil, "no certificate": withoutCertificate, "other authority": otherAuthority} {
				_, client := connectToStore(t, config, endpoints...)
				attemptCtx, cancel := context.WithTimeout(ctx, time.Second)
				_, err := client.Get(attemptCtx, "key")
				cancel()
				require.Error(t, err, name)
			}
		})
	}
}

func TestCertsKeepsKeysPrivateAndRejectsBadInput(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "certs")
	issueCertificate(t, directory, "host")
	authorityKey, hostKey := filepath.Join(directory, "ca.key"), filepath.Join(directory, "host.key")
	requirePrivate(t, directory, authorityKey, hostKey)
	originalAuthorityKey, originalHostKey := readFile(t, authorityKey), readFile(t, hostKey)

	harness.Run(t, "certs", directory, "host").RequireFailure(t, `"host"`, "--force")
	harness.Run(t, "certs", directory, "ca", "--force").RequireFailure(t, "reserved")
	harness.Run(t, "certs", directory, "../host").RequireFailure(t, `"../host"`, "host name")
	harness.Run(t, "certs", directory, "other", "10.0.0.1:2379").RequireFailure(t, `"10.0.0.1:2379"`)
	require.Equal(t, originalHostKey, readFile(t, hostKey))

	harness.Run(t, "certs", directory, "host", "--force").RequireSuccess(t)
	require.NotEqual(t, originalHostKey, readFile(t, hostKey))
	require.Equal(t, originalAuthorityKey, readFile(t, authorityKey))

	require.NoError(t, os.Remove(authorityKey))
	harness.Run(t, "certs", directory, "other").RequireFailure(t, "ca.key")
}

func TestCertsReplacesTheTargetsOfSymbolicLinks(t *testing.T) {
	t.Parallel()
	directory, targetDirectory := t.TempDir(), t.TempDir()
	for _, name := range []string{"/host.crt", "/host.key"} {
		require.NoError(t, os.WriteFile(targetDirectory+name, nil, 0o600))
		require.NoError(t, os.Symlink(targetDirectory+name, directory+name))
	}
	harness.Run(t, "certs", directory, "host", "--force").RequireSuccess(t)
	require.NoError(t, os.Remove(directory+"/host.crt"))
	require.NoError(t, os.Symlink("host.key", directory+"/host.crt"))
	result := harness.Run(t, "certs", directory, "host", "--force")
	_, err := tls.LoadX509KeyPair(targetDirectory+"/host.crt", targetDirectory+"/host.key")
	require.NoError(t, err)
	result.RequireFailure(t, "expected two files")
}

func TestCertsKeepsTheAuthorityBehindASymbolicLink(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	harness.Run(t, "certs", directory, "first").RequireSuccess(t)
	for _, extension := range []string{".crt", ".key"} {
		require.NoError(t, os.Symlink("ca"+extension, directory+"/host"+extension))
		result := harness.Run(t, "certs", directory, "host", "--force")
		_, err := tls.LoadX509KeyPair(directory+"/ca.crt", directory+"/ca.key")
		require.NoError(t, err)
		result.RequireFailure(t, "of the certificate authority")
		require.NoError(t, os.Remove(directory+"/host"+extension))
	}
}
