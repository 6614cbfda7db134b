package cli

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/test/harness"
)

var smallCluster = harness.Options{Nodes: 1, Replicas: 1}

func createDiskFile(t *testing.T) string {
	t.Helper()
	path := filepath.Join(harness.CreateDirectory(t), "disk")
	require.NoError(t, disk.CreateFile(path, 1<<30, false))
	return path
}

func TestFormatProtectsAnExistingVolume(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, smallCluster)
	writeFile(t, cluster.GetMount(0, "file"), "content")
	otherStore := harness.StartCluster(t, harness.Options{StoreOnly: true, Replicas: 1})

	cluster.Run("format").RequireFailure(t)
	cluster.Run("format", "--force").RequireFailure(t, "alive")
	otherStore.Run("format", "--disk", cluster.GetState().Disk).RequireFailure(t, "--force")
	otherStore.Run("format", "--force", "--disk", cluster.GetState().Disk).RequireFailure(t, "alive")
	// A killed node holds no lock on the disk file, like a node on another machine.
	cluster.GetNode(0).Kill()
	cluster.Run("format", "--force", "--volume", "other").RequireFailure(t, `volume "default"`, "alive")
	cluster.Up()
	harness.WaitUntil(t, "the fence of the killed node", func() bool { return strings.Contains(cluster.Run("format").Stderr, " 1 members") })
	cluster.GetNode(0).Terminate()
	cluster.Run("format").RequireFailure(t, "--force")
	cluster.Run("format", "--disk", createDiskFile(t)).RequireFailure(t, "--force")
	cluster.Up()
	require.Equal(t, "content", readFile(t, cluster.GetMount(0, "file")))

	cluster.GetNode(0).Terminate()
	cluster.Run("format", "--force").RequireSuccess(t)
	cluster.Up()
	entries, err := os.ReadDir(cluster.GetMount(0))
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestFormatProtectsAnotherFileSystem(t *testing.T) {
	t.Parallel()
	store := harness.StartCluster(t, harness.Options{StoreOnly: true, Replicas: 1})
	path := createDiskFile(t)
	harness.RunProgram(t, nil, "/sbin/mkfs.ext4", "-q", path).RequireSuccess(t)

	store.Run("format", "--disk", path).RequireFailure(t, "ext", "--force")
	store.Run("mount", harness.CreateDirectory(t), "--disk", path).RequireFailure(t)
	harness.RunProgram(t, nil, "/sbin/e2fsck", "-fn", path).RequireSuccess(t)
	store.Run("format", "--disk", path, "--force").RequireSuccess(t)
}

func TestMountRejectsBadInput(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, smallCluster)
	writeFile(t, cluster.GetMount(0, "file"), "content")
	mountPoint, otherDisk := harness.CreateDirectory(t), createDiskFile(t)

	harness.Run(t, "mount", mountPoint).RequireFailure(t, "--endpoints")
	harness.Run(t, "mount", mountPoint, "--endpoints", cluster.GetState().Endpoints[0]).RequireFailure(t, "--disk")
	cluster.Run("mount", filepath.Join(mountPoint, "absent")).RequireFailure(t, "absent", "no such file")
	cluster.Run("mount", otherDisk).RequireFailure(t, "not a directory")
	cluster.Run("mount", cluster.GetMount(0)).RequireFailure(t, "already mounted")
	cluster.Run("mount", mountPoint, "--disk", otherDisk+"-absent").RequireFailure(t, "-absent", "no such file")
	cluster.Run("mount", mountPoint, "--disk", otherDisk).RequireFailure(t, "no leasefs superblock")
	cluster.Run("mount", mountPoint, "--volume", "other").RequireFailure(t, `"other"`)
	cluster.Run("mount", mountPoint, "-o", "nonsense").RequireFailure(t, "nonsense")

	cluster.Run("format", "--volume", "other", "--disk", otherDisk).RequireSuccess(t)
	cluster.Run("mount", mountPoint, "--disk", otherDisk).RequireFailure(t, "different volume")

	device, err := disk.Open(otherDisk)
	require.NoError(t, err)
	defer device.Close()
	superblock, err := device.ReadSuperblock()
	require.NoError(t, err)
	superblock.FormatVersion = 99
	require.NoError(t, device.WriteSuperblock(superblock))
	cluster.Run("mount", mountPoint, "--volume", "other", "--disk", otherDisk).RequireFailure(t, "version 99")

	requireNoMounts(t, mountPoint)
	require.Equal(t, "content", readFile(t, cluster.GetMount(0, "file")))
}

func TestUnreachableStoreIsNamed(t *testing.T) {
	t.Parallel()
	endpoint := harness.AllocateAddress(t)
	harness.Run(t, "format", "--endpoints", endpoint, "--disk", createDiskFile(t)).RequireFailure(t, endpoint)
}

type outdatedEtcd struct {
	etcdserverpb.UnimplementedMaintenanceServer
}

func (outdatedEtcd) Status(context.Context, *etcdserverpb.StatusRequest) (*etcdserverpb.StatusResponse, error) {
	return &etcdserverpb.StatusResponse{Header: &etcdserverpb.ResponseHeader{}, Version: "3.6.8"}, nil
}

func TestOutdatedEtcdIsRejected(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	etcdserverpb.RegisterMaintenanceServer(server, outdatedEtcd{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	harness.Run(t, "format", "--endpoints", listener.Addr().String(), "--disk", createDiskFile(t)).RequireFailure(t, "3.6.8", "3.6.9")
}

func TestNameLongerThan255Bytes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, smallCluster)
	longest, tooLong := cluster.GetMount(0, strings.Repeat("n", 255)), cluster.GetMount(0, strings.Repeat("é", 128))
	writeFile(t, longest, "content")

	require.ErrorIs(t, os.WriteFile(tooLong, nil, 0o644), syscall.ENAMETOOLONG)
	require.ErrorIs(t, os.Mkdir(tooLong, 0o755), syscall.ENAMETOOLONG)
	require.ErrorIs(t, os.Symlink("target", tooLong), syscall.ENAMETOOLONG)
	require.ErrorIs(t, os.Rename(longest, tooLong), syscall.ENAMETOOLONG)
	require.Equal(t, "content", readFile(t, longest))
}

// writeUntilFull writes files of content until one fails with ENOSPC, and returns the names of the others.
func writeUntilFull(t *testing.T, directory, namePrefix string, content []byte, maxFileCount int) []string {
	t.Helper()
	var names []string
	for index := range maxFileCount {
		name := fmt.Sprintf("%s%d", namePrefix, index)
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o644); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			return names
		}
		names = append(names, name)
	}
	require.Failf(t, "no ENOSPC", "after %d files", maxFileCount)
	return nil
}

func TestFullVolume(t *testing.T) {
	t.Parallel()
	const diskSize, fileSize = 256 << 20, 4 << 20
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: diskSize})
	content := strings.Repeat("0123456789abcdef", fileSize/16)

	names := writeUntilFull(t, cluster.GetMount(0), "file", []byte(content), diskSize/fileSize+1)
	require.Greater(t, len(names)*fileSize, diskSize*3/4)
	for _, name := range names {
		require.True(t, content == readFile(t, cluster.GetMount(1, name)), "content of %s", name)
		require.NoError(t, os.Remove(cluster.GetMount(1, name)))
	}
	// The space returns, also to the other node.
	for _, name := range names[:len(names)*3/4] {
		harness.WaitUntil(t, "space for "+name, func() bool { return os.WriteFile(cluster.GetMount(1, name), []byte(content), 0o644) == nil })
	}
	cluster.Fsck("--checksums")
}

func TestFullStore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Store: "etcd", Env: []string{"LEASEFS_ETCD_QUOTA=1MiB"}})
	// The job ends at the first open that fails. A close waits for the store instead, so the job can also resume after the remedy.
	const script = `for ((i = 0; ; i++)); do grep -q "size quota" "$2" && exit; printf content > "$1$i" || exit; echo "${1##*/}$i" >> "$3"; done`
	firstName, listPath := strings.Repeat("n", 240)+"0", filepath.Join(t.TempDir(), "names")
	job := exec.CommandContext(t.Context(), "bash", "-c", script, "job", cluster.GetMount(0, strings.TrimSuffix(firstName, "0")), cluster.GetNode(0).Log, listPath)
	var jobErrors strings.Builder
	job.Stderr, job.Env = &jobErrors, append(os.Environ(), "LC_ALL=C")
	require.NoError(t, job.Start())
	harness.WaitUntil(t, "the store is full", func() bool { return strings.Contains(cluster.GetNode(0).ReadLog(), "size quota") })
	require.Equal(t, "content", readFile(t, cluster.GetMount(1, firstName)))
	require.ErrorIs(t, os.Mkdir(cluster.GetMount(1, "directory"), 0o755), syscall.ENOSPC)

	// The operator's remedy: raise the quota and disarm the alarm.
	cluster.GetReplica(0).Terminate()
	// In the background, because up waits for any node that must join again, which the alarm prevents.
	harness.StartProcess(t, []string{"LEASEFS_ETCD_QUOTA=1GiB"}, "up", "--detach", "--dir", cluster.Directory)
	ctx, client := connectToStore(t, nil, cluster.GetState().Endpoints...)
	_, err := client.AlarmDisarm(ctx, &clientv3.AlarmMember{})
	require.NoError(t, err)
	cluster.Up()
	harness.WaitUntil(t, "a successful write", func() bool { return os.WriteFile(cluster.GetMount(0, "after"), nil, 0o644) == nil })
	if job.Wait() != nil {
		require.Contains(t, jobErrors.String(), "No space left on device")
	}
	for name := range strings.FieldsSeq(readFile(t, listPath)) {
		require.Equal(t, "content", readFile(t, cluster.GetMount(1, name)))
	}
	cluster.Fsck("--checksums")
}
