package store_test

import (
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
	"time"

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

const coldKeyCount, coldValueBytes = 8, 64 << 10

// findColdTable returns the path of a table that is large enough for the keys of writeColdKeys, or "".
func (replica *testReplica) findColdTable(t *testing.T) string {
	for _, path := range slices.Backward(replica.listFiles(t, "state-*/*.sst")) {
		if getFileSize(path) >= coldKeyCount*coldValueBytes {
			return path
		}
	}
	return ""
}

// writeColdKeys writes incompressible keys, and waits until a table of replica has them.
func (replica *testReplica) writeColdKeys(t *testing.T) {
	random, txn := rand.NewChaCha8([32]byte{1}), &pb.TxnRequest{}
	for index := range coldKeyCount {
		put := &pb.PutRequest{Key: fmt.Append(nil, "cold", index), Value: make([]byte, coldValueBytes)}
		_, _ = random.Read(put.Value)
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	harness.WaitUntil(t, "the keys are written", func() bool {
		_, err := pb.NewKVClient(replica.connection).Txn(t.Context(), txn)
		return err == nil
	})
	harness.WaitUntil(t, "a table has the keys", func() bool { return replica.findColdTable(t) != "" })
}

// getFileSize returns 0 for a deleted file.
func getFileSize(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// damageColdTable flips a bit in a data block. It waits for a table that lasts, because a compaction soon replaces most new ones.
func (replica *testReplica) damageColdTable(t *testing.T) {
	var file *os.File
	harness.WaitUntil(t, "the table with the keys is stable", func() bool {
		path := replica.findColdTable(t)
		if time.Sleep(200 * time.Millisecond); path == replica.findColdTable(t) {
			file, _ = os.OpenFile(path, os.O_RDWR, 0)
		}
		return file != nil
	})
	defer file.Close()
	var content [1]byte
	const offset = coldKeyCount * coldValueBytes / 2
	_, err := file.ReadAt(content[:], offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{content[0] ^ 1}, offset)
	require.NoError(t, err)
}

func TestLeaderWithDamagedTableCopiesNothing(t *testing.T) {
	t.Parallel()
	for _, copyKind := range []string{"backup", "snapshot for an emptied replica", "snapshot for a lagging replica"} {
		t.Run(copyKind, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3, "LEASEFS_CHECKPOINT_INTERVAL=100ms", "LEASEFS_RETAINED_LOG=0")
			leader, followers := cluster.findRoles()
			if copyKind == "backup" {
				leader.writeColdKeys(t)
				leader.damageColdTable(t)
				backup, restored := filepath.Join(t.TempDir(), "backup"), newCluster(t, 1)
				cluster.runCommand("backup", backup).RequireSuccess(t)
				harness.Run(t, "store", "restore", backup, "--data-dir", restored.replicas[0].directory, "--initial-cluster", restored.formatInitialCluster()).RequireSuccess(t)
				return
			}
			receiver := followers[0]
			receiver.process.Kill()
			time.Sleep(1100 * time.Millisecond) // The leader keeps its log for a replica that has answered within 1 s.
			leader.writeColdKeys(t)
			// An emptied replica needs an answer of every voter, and a compaction can stop the leader as soon as it is damaged.
			receiver.proxy.configure(func() { receiver.proxy.blockedName = "*" })
			if copyKind == "snapshot for an emptied replica" {
				require.NoError(t, os.RemoveAll(receiver.directory))
			}
			cluster.startReplica(receiver)
			receiver.waitForLogText(t, "replica started")
			leader.damageColdTable(t)
			cluster.isolateReplica(nil)
			cluster.waitUntilHealthy(followers...)
			cluster.selectReplicas(followers...).requireEqualStates()
			leader.process.Kill()
			receiver.process.Kill() // The restart empties its caches.
			cluster.startReplica(receiver)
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
