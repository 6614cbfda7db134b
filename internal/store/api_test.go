package store_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/certificates"
	"github.com/leasefs/leasefs/internal/store"
	"github.com/leasefs/leasefs/internal/store/loadgen"
	"github.com/leasefs/leasefs/test/harness"
)

func newStockClient(t *testing.T, tlsConfig *tls.Config, endpoints ...string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: tlsConfig})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

func TestLeaseSurvivesElectionAndExpiresWithoutRenewal(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, followers := cluster.findRoles()
	client := newStockClient(t, nil, followers[0].clientAddress)
	lease, err := client.Grant(t.Context(), 3)
	require.NoError(t, err)
	put, err := client.Put(t.Context(), "alive", "value", clientv3.WithLease(lease.ID))
	require.NoError(t, err)
	events := client.Watch(t.Context(), "alive", clientv3.WithRev(put.Header.Revision+1))
	renewalContext, stopRenewal := context.WithCancel(t.Context())
	defer stopRenewal()
	renewals, err := client.KeepAlive(renewalContext, lease.ID)
	require.NoError(t, err)
	require.NotNil(t, <-renewals)
	leader.process.Kill()
	for start := time.Now(); time.Since(start) < 4*time.Second; {
		require.NotNil(t, <-renewals)
	}
	followers[1].requireValue(t, "alive", "value")
	stopRenewal()
	require.Equal(t, clientv3.EventTypeDelete, (<-events).Events[0].Type)
	_, err = client.KeepAliveOnce(t.Context(), lease.ID)
	require.ErrorIs(t, err, rpctypes.ErrLeaseNotFound)
}

func TestWatchReportsProgressAndCompaction(t *testing.T) {
	t.Parallel()
	replica := startCluster(t, 1, "LEASEFS_WATCH_HISTORY=16KiB").replicas[0]
	client := newStockClient(t, nil, replica.clientAddress)
	events := client.Watch(t.Context(), "watched/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	require.True(t, (<-events).Created)
	for range 30 {
		replica.putKey(t, "other", strings.Repeat("x", 1000))
	}
	replica.putKey(t, "watched/key", "value")
	require.Equal(t, "watched/key", string((<-events).Events[0].Kv.Key))
	require.NoError(t, client.RequestProgress(t.Context()))
	progress := <-events
	require.True(t, progress.IsProgressNotify())
	require.EqualValues(t, 32, progress.Header.Revision)
	compacted := <-client.Watch(t.Context(), "other", clientv3.WithRev(2))
	require.ErrorIs(t, compacted.Err(), rpctypes.ErrCompacted)
}

func TestRequestsOutsideTheSubsetAreUnimplemented(t *testing.T) {
	t.Parallel()
	connection := startCluster(t, 1).replicas[0].connection
	kv := pb.NewKVClient(connection)
	_, revisionErr := kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("key"), Revision: 1})
	_, ignoreErr := kv.Put(t.Context(), &pb.PutRequest{Key: []byte("key"), IgnoreValue: true})
	_, compactErr := kv.Compact(t.Context(), &pb.CompactionRequest{Revision: 1})
	_, authErr := pb.NewAuthClient(connection).AuthEnable(t.Context(), &pb.AuthEnableRequest{})
	_, defragmentErr := pb.NewMaintenanceClient(connection).Defragment(t.Context(), &pb.DefragmentRequest{})
	for _, err := range []error{revisionErr, ignoreErr, compactErr, authErr, defragmentErr} {
		require.Equal(t, codes.Unimplemented, status.Code(err), "error: %v", err)
	}
}

func TestLargeRequestsAndResponses(t *testing.T) {
	t.Parallel()
	_, followers := startCluster(t, 3).findRoles()
	value := strings.Repeat("0123456789", 900_000)
	for range 3 { // more than one flow control window
		followers[0].putKey(t, "key", value)
		followers[0].requireValue(t, "key", value)
	}
	_, err := pb.NewKVClient(followers[0].connection).Put(t.Context(), &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 11<<20)})
	require.Equal(t, codes.ResourceExhausted, status.Code(err), "error: %v", err)
	followers[0].requireValue(t, "key", value)
}

func TestMutualTLS(t *testing.T) {
	t.Parallel()
	issueCertificate := func(directory string) transport.TLSInfo {
		require.NoError(t, certificates.Issue(directory, certificates.Request{Hosts: []string{"localhost", testHost}, Validity: time.Hour}))
		var info transport.TLSInfo
		info.TrustedCAFile, _ = certificates.GetPaths(directory, certificates.AuthorityName)
		info.CertFile, info.KeyFile = certificates.GetPaths(directory, "localhost")
		return info
	}
	trusted, foreign := issueCertificate(t.TempDir()), issueCertificate(t.TempDir())
	cluster := newCluster(t, 3, "LEASEFS_TLS_CA="+trusted.TrustedCAFile, "LEASEFS_TLS_CERT="+trusted.CertFile, "LEASEFS_TLS_KEY="+trusted.KeyFile)
	for _, replica := range cluster.replicas {
		cluster.startReplica(replica)
	}
	putKey := func(info transport.TLSInfo, replica *testReplica) error {
		info.TrustedCAFile = trusted.TrustedCAFile
		config, err := info.ClientConfig()
		require.NoError(t, err)
		connection, err := store.Dial(replica.clientAddress, config)
		require.NoError(t, err)
		defer connection.Close()
		_, err = pb.NewKVClient(connection).Put(t.Context(), &pb.PutRequest{Key: []byte("key")})
		return err
	}
	for _, replica := range cluster.replicas {
		harness.WaitUntil(t, "a put over TLS succeeds", func() bool { return putKey(trusted, replica) == nil })
		require.Error(t, putKey(foreign, replica))
		require.Error(t, putKey(transport.TLSInfo{}, replica))
		_, err := replica.getStatus()
		require.Error(t, err, "a client without TLS")
	}
}

func TestServeRejectsBadOptions(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1).replicas[0]
	for expected, arguments := range map[string][]string{
		"is not loopback":              {"--listen-client", "0.0.0.0:0"},
		`no entry for --name "other"`:  {"--name", "other"},
		"expected name=host:port":      {"--initial-cluster", "second"},
		"repeats the name":             {"--initial-cluster", "first=127.0.0.1:0"},
		"is in use by another process": {"--data-dir", running.directory},
		"--max-txn-rate is -1":         {"--max-txn-rate", "-1"},
	} {
		harness.Run(t, append([]string{
			"store", "serve", "--name", "first", "--data-dir", t.TempDir(), "--listen-client", "127.0.0.1:0", "--initial-cluster", "first=127.0.0.1:0",
		}, arguments...)...).RequireFailure(t, expected)
	}
}

func TestBenchRespectsTransactionRateLimit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, append([]string{"LEASEFS_MAX_TXN_RATE=200"}, stressEnvironment...)...)
	var report loadgen.Report
	output := cluster.runCommand("bench", "--json", "--clients", "4", "--duration", "2s", "--retention", "200ms", "--cold-files", "2000").RequireSuccess(t)
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Positive(t, report.Files)
	require.Less(t, report.WritesPerSecond, 205.0)
	cluster.requireEqualStates()
}

func TestLeaseSurvivesAPauseOfTheWholeStore(t *testing.T) {
	t.Parallel()
	replica := startCluster(t, 1).replicas[0]
	client := newStockClient(t, nil, replica.clientAddress)
	lease, err := client.Grant(t.Context(), 5)
	require.NoError(t, err)
	_, err = client.KeepAliveOnce(t.Context(), lease.ID)
	require.NoError(t, err)
	replica.process.Pause()
	time.Sleep(6 * time.Second)
	replica.process.Resume()
	_, err = client.KeepAliveOnce(t.Context(), lease.ID)
	require.NoError(t, err)
}
