package store_test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/test/harness"
)

func (replica *testReplica) listFiles(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(replica.directory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func TestReplicaRefusesLogThatDoesNotContinueItsState(t *testing.T) {
	t.Parallel()
	for _, damage := range []string{"first log segment", "state"} {
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 1, "LEASEFS_CHECKPOINT_INTERVAL=1h")
			replica := cluster.replicas[0]
			for index := range 10 { // A segment has 8 MiB.
				replica.putKey(t, fmt.Sprint("key", index), strings.Repeat("v", 1<<20))
			}
			if replica.process.Kill(); damage == "state" {
				require.NoError(t, os.RemoveAll(replica.listFiles(t, "state-*")[0]))
			} else {
				require.NoError(t, os.Truncate(replica.listFiles(t, "log/*.log")[0], 0))
			}
			for range 2 { // The first attempt must not discard the evidence.
				cluster.startReplica(replica)
				replica.process.WaitForExit()
				require.Contains(t, replica.process.ReadLog(), "the log or the state is corrupt")
			}
		})
	}
}

// writeColdKeys writes incompressible keys, and returns the largest table of replica once one has them.
func (replica *testReplica) writeColdKeys(t *testing.T) (path string) {
	const keyCount, valueBytes = 8, 64 << 10
	random, txn := rand.NewChaCha8([32]byte{1}), &pb.TxnRequest{}
	for index := range keyCount {
		put := &pb.PutRequest{Key: fmt.Append(nil, "cold", index), Value: make([]byte, valueBytes)}
		_, _ = random.Read(put.Value)
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	harness.WaitUntil(t, "the keys are written", func() bool {
		_, err := pb.NewKVClient(replica.connection).Txn(t.Context(), txn)
		return err == nil
	})
	harness.WaitUntil(t, "a table has the keys", func() bool {
		path = slices.MaxFunc(replica.listFiles(t, "state-*/*.sst"), func(left, right string) int { return cmp.Compare(getFileSize(left), getFileSize(right)) })
		return getFileSize(path) >= keyCount*valueBytes
	})
	return path
}

// getFileSize returns 0 for a deleted file.
func getFileSize(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// flipBit changes a data block of a table.
func flipBit(t *testing.T, path string) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	var content [1]byte
	offset := getFileSize(path) / 2
	_, err = file.ReadAt(content[:], offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{content[0] ^ 1}, offset)
	require.NoError(t, err)
}

func TestLeaderWithDamagedTableCopiesNothing(t *testing.T) {
	t.Parallel()
	for _, copyKind := range []string{"backup", "snapshot"} {
		t.Run(copyKind, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3, "LEASEFS_CHECKPOINT_INTERVAL=100ms", "LEASEFS_RETAINED_LOG=0")
			leader, followers := cluster.findRoles()
			flipBit(t, leader.writeColdKeys(t))
			if copyKind == "backup" {
				backup, restored := filepath.Join(t.TempDir(), "backup"), newCluster(t, 1)
				cluster.runCommand("backup", backup).RequireSuccess(t)
				harness.Run(t, "store", "restore", backup, "--data-dir", restored.replicas[0].directory, "--initial-cluster", restored.formatInitialCluster()).RequireSuccess(t)
				return
			}
			followers[0].process.Kill()
			require.NoError(t, os.RemoveAll(followers[0].directory))
			cluster.startReplica(followers[0])
			cluster.waitUntilHealthy(followers...)
			leader.process.Kill()
			followers[0].process.Kill() // The restart empties its caches.
			cluster.startReplica(followers[0])
			cluster.selectReplicas(followers...).requireEqualStates()
		})
	}
}

// The server computes the digest of damaged bytes, as version 0.4.0 does.
func TestBackupWithDamagedTableKeepsThePreviousFile(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, "LEASEFS_CHECKPOINT_INTERVAL=100ms")
	cluster.replicas[0].writeColdKeys(t)
	backup := filepath.Join(t.TempDir(), "backup")
	cluster.runCommand("backup", backup).RequireSuccess(t)
	intact, err := os.ReadFile(backup)
	require.NoError(t, err)
	archive := slices.Clone(intact[:len(intact)-sha256.Size])
	archive[len(archive)/2] ^= 1
	digest := sha256.Sum256(archive)

	listener, err := net.Listen("tcp", allocateAddress())
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterMaintenanceServer(server, &backupServer{backup: append(archive, digest[:]...)})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	harness.Run(t, "store", "backup", backup, "--endpoints", listener.Addr().String()).RequireFailure(t, "the state is corrupt")
	content, err := os.ReadFile(backup)
	require.NoError(t, err)
	require.Equal(t, intact, content)
}

// backupServer is a leader that has only a backup.
type backupServer struct {
	pb.UnimplementedMaintenanceServer
	backup []byte
}

func (*backupServer) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: 1}, Leader: 1}, nil
}

func (server *backupServer) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	return stream.Send(&pb.SnapshotResponse{Blob: server.backup})
}
