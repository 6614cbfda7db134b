package admin

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/harness"
)

// connectToCluster returns a client of the volume of cluster.
func connectToCluster(t *testing.T, cluster *harness.Cluster) *kv.Client {
	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: cluster.GetState().Endpoints})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func putKey(t *testing.T, client *kv.Client, key string, value []byte) {
	var operation kv.Operation
	operation.Put(key, value)
	_, err := client.Apply(t.Context(), &operation)
	require.NoError(t, err)
}

// startProxy returns a proxy for the only replica of cluster, and the flags with which a command uses it.
func startProxy(t *testing.T, cluster *harness.Cluster) (*proxy.StoreProxy, []string) {
	connection, err := proxy.DialStore(cluster.GetState().Endpoints[0])
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	storeProxy, err := proxy.StartStoreProxy(t.Context(), []*grpc.ClientConn{connection})
	require.NoError(t, err)
	return storeProxy, []string{"--endpoints", storeProxy.Endpoints[0], "--disk", cluster.GetState().Disk}
}

// startUntilPut returns a command whose transactions that put a key of class are delayed until release is called.
func startUntilPut(t *testing.T, cluster *harness.Cluster, class meta.Class, arguments ...string) (process *harness.Process, release func()) {
	storeProxy, flags := startProxy(t, cluster)
	var hasMatched atomic.Bool
	released := make(chan struct{})
	storeProxy.InterceptCommits(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		for _, operation := range request.Success {
			if bytes.HasPrefix(operation.GetRequestPut().GetKey(), []byte(kv.GetVolumePrefix("")+class.Key())) {
				hasMatched.Store(true)
				select {
				case <-released:
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
		}
		return send(ctx)
	})
	process = harness.StartProcess(t, nil, append(arguments, flags...)...)
	harness.WaitUntil(t, arguments[0]+" puts a key of class "+string(class), func() bool { return hasMatched.Load() || !process.IsAlive() })
	require.True(t, hasMatched.Load(), process.ReadLog())
	return process, sync.OnceFunc(func() { close(released) })
}

func TestOfflineCommandExcludesJoinsAndOtherCommands(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"fsck --repair", "recover", "snapshot restore saved", "migrate"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			cluster := startSmallCluster(t, "")
			cluster.Run("snapshot", "create", "saved").RequireSuccess(t)
			cluster.GetNode(0).Terminate()
			arguments, expectedOutput := strings.Fields(command), "\n0 violations"
			if command == "migrate" {
				arguments, expectedOutput = append(arguments, "--to-endpoints", testvolume.StartStore(t, "")[0]), "Moved the volume"
			} else {
				putKey(t, connectToCluster(t, cluster), meta.ClassAreaOwner.Key(3), []byte{0xff})
			}
			if command == "recover" {
				expectedOutput = "\n1 violations"
			}
			attached, releaseJoin := startUntilPut(t, cluster, meta.ClassMember, "mount", harness.CreateDirectory(t))
			offline, releaseOffline := startUntilPut(t, cluster, meta.ClassCommitToken, arguments...)
			releaseJoin()
			harness.WaitUntil(t, "the outcome of the join", func() bool { return !attached.IsAlive() || strings.Contains(attached.ReadLog(), "joined") })
			require.NotContains(t, attached.ReadLog(), "joined")
			for _, refused := range []string{
				"snapshot create hourly", "snapshot delete saved", "quota set --user 1 --bytes 1GiB", "grow --new-size 32MiB", "fsck --repair", "recover",
				"mount " + harness.CreateDirectory(t),
			} {
				cluster.Run(strings.Fields(refused)...).RequireFailure(t, "locked the volume", "leasefs "+arguments[0])
			}
			cluster.Run("format", "--force").RequireFailure(t, "locked the volume")
			releaseOffline()
			offline.WaitForExit()
			require.Contains(t, offline.ReadLog(), expectedOutput)
		})
	}
}

func TestLockOfAPausedOfflineCommandExpires(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	cluster.GetNode(0).Terminate()
	recovery, _ := startUntilPut(t, cluster, meta.ClassCommitToken, "recover")
	recovery.Pause()
	cluster.Up()
	requireContent(t, cluster.GetMount(0, "held"), heldContent)
}

// changingCommands need no disk, and change the volume.
var changingCommands = []string{"snapshot create hourly", "snapshot delete saved", "snapshot prune saved --keep 0", "quota set --user 1 --bytes 1GiB"}

func TestRetiredStoreIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	cluster.Run("snapshot", "create", "saved").RequireSuccess(t)
	cluster.GetNode(0).Terminate()
	cluster.Run("migrate", "--to-endpoints", testvolume.StartStore(t, "")[0]).RequireSuccess(t)
	selfMigration := "migrate --to-endpoints " + cluster.GetState().Endpoints[0]
	for _, command := range append([]string{selfMigration, "recover", "status", "fsck", "snapshot list", "quota list", "lost-writes"}, changingCommands...) {
		cluster.Run(strings.Fields(command)...).RequireFailure(t, "retired")
	}
}

func TestRestoredStoreRefusesChangesUntilRecover(t *testing.T) {
	t.Parallel()
	cluster, backup := startSmallCluster(t, localcluster.StoreBuiltin), t.TempDir()+"/backup"
	cluster.Run("snapshot", "create", "saved").RequireSuccess(t)
	cluster.Run("store", "backup", backup).RequireSuccess(t)
	cluster.Down()
	defer restoreReplicas(t, cluster.GetState(), backup)()
	for _, command := range append([]string{"store backup " + backup, "fsck", "scrub"}, changingCommands...) {
		cluster.Run(strings.Fields(command)...).RequireFailure(t, "leasefs recover")
	}
	cluster.Run("recover").RequireSuccess(t)
	cluster.Run("snapshot", "create", "hourly").RequireSuccess(t)
	cluster.Run("store", "backup", backup).RequireSuccess(t)
}

func TestMigrateFailsIfANodeJoinsAfterItsLockHasExpired(t *testing.T) {
	t.Parallel()
	cluster, targetEndpoint := startSmallCluster(t, ""), testvolume.StartStore(t, "")[0]
	cluster.GetNode(0).Terminate()
	// The first offline commit retires the source, after the copy.
	migration, release := startUntilPut(t, cluster, meta.ClassCommitToken, "migrate", "--to-endpoints", targetEndpoint)
	migration.Pause()
	cluster.Up()
	writeFile(t, cluster.GetMount(0, "late"), heldContent)
	cluster.GetNode(0).Terminate()
	release()
	migration.Resume()
	migration.WaitForExit()
	require.Contains(t, migration.ReadLog(), "a node joined the volume")
	harness.Run(t, "mount", harness.CreateDirectory(t), "--endpoints", targetEndpoint, "--disk", cluster.GetState().Disk).RequireFailure(t, "'leasefs migrate'")
	cluster.Up()
	requireContent(t, cluster.GetMount(0, "late"), heldContent)
}

func TestRestoreLocksTheVolumeBeforeItReadsTheSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	cluster.Run("snapshot", "create", "saved").RequireSuccess(t)
	cluster.GetNode(0).Terminate()
	storeProxy, flags := startProxy(t, cluster)
	var hasLock, hasLockedRead, hasUnlockedRead atomic.Bool
	prefix := kv.GetVolumePrefix("")
	storeProxy.Intercept(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		for _, operation := range request.Success {
			switch read := operation.GetRequestRange(); {
			case string(operation.GetRequestPut().GetKey()) == prefix+meta.ClassOfflineLock.Key():
				hasLock.Store(true)
			case !bytes.HasPrefix(read.GetKey(), []byte(prefix+meta.ClassSnapshotSegment.Key())) || read.GetKeysOnly() || read.GetCountOnly():
			case hasLock.Load():
				hasLockedRead.Store(true)
			default:
				hasUnlockedRead.Store(true)
			}
		}
		return send(ctx)
	})
	harness.Run(t, append([]string{"snapshot", "restore", "saved"}, flags...)...).RequireSuccess(t)
	require.True(t, hasLockedRead.Load())
	require.False(t, hasUnlockedRead.Load())
}
