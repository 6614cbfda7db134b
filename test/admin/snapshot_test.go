package admin

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

const (
	smallVolumeBytes = 16 << 20
	heldFileBytes    = 5 << 20
)

var heldContent = testfs.GenerateBytes(1, heldFileBytes)

// startSmallCluster returns a cluster whose only file is /held.
func startSmallCluster(t *testing.T, store string) *harness.Cluster {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, DiskSize: smallVolumeBytes + 5<<20, Store: store})
	writeFile(t, cluster.GetMount(0, "held"), heldContent)
	return cluster
}

func mountSnapshot(t *testing.T, name string, volumeFlags ...string) string {
	mount, _ := startSnapshotServer(t, name, volumeFlags...)
	return mount
}

func startSnapshotServer(t *testing.T, name string, volumeFlags ...string) (string, *harness.Process) {
	mount := harness.CreateDirectory(t)
	process := harness.StartProcess(t, nil, append([]string{"mount", mount, "--snapshot", name}, volumeFlags...)...)
	harness.WaitUntil(t, "the mount of "+name, func() bool { return strings.Contains(process.ReadLog(), "serving") || !process.IsAlive() })
	require.True(t, process.IsAlive(), process.ReadLog())
	return mount, process
}

func waitForSpace(t *testing.T, cluster *harness.Cluster, usedBytes, snapshotBytes uint64) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("%d used bytes, %d of them in snapshots", usedBytes, snapshotBytes), func() bool {
		volume := waitForPendingWork(t, cluster)
		return volume.UsedBytes == usedBytes && volume.SnapshotBytes == snapshotBytes
	})
}

// fillVolume overwrites every block that can be allocated. Another process writes the file, because the child of a parallel
// test would inherit a descriptor of this one, and keep the removed file open for as long as its execve(2) is blocked in a close.
func fillVolume(t *testing.T, cluster *harness.Cluster) {
	harness.RunProgram(t, []string{"LC_ALL=C"}, "dd", "if=/dev/urandom", "of="+cluster.GetMount(0, "filler"),
		fmt.Sprint("bs=", smallVolumeBytes+1), "count=1", "iflag=fullblock").RequireFailure(t, "error writing", "No space left on device")
	require.NoError(t, os.Remove(cluster.GetMount(0, "filler")))
}

func runOnEachStore(t *testing.T, test func(t *testing.T, store string)) {
	t.Parallel()
	for _, store := range []string{localcluster.StoreBuiltin, localcluster.StoreEtcd} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			test(t, store)
		})
	}
}

func TestSnapshotHoldsExactlyItsBlocks(t *testing.T) {
	runOnEachStore(t, func(t *testing.T, store string) {
		cluster := startSmallCluster(t, store)
		writeFile(t, cluster.GetMount(0, "unlinked"), heldContent)
		unlinked := openFile(t, cluster.GetMount(0, "unlinked"), os.O_RDONLY)
		require.NoError(t, os.Remove(unlinked.Name()))
		for _, name := range []string{"first", "second"} {
			require.EqualValues(t, heldFileBytes, runJSON[meta.Snapshot](t, cluster, "snapshot", "create", name).ReferencedBytes)
		}
		require.NoError(t, unlinked.Close())
		require.NoError(t, os.Remove(cluster.GetMount(0, "held")))
		waitForSpace(t, cluster, heldFileBytes, heldFileBytes) // A child of a parallel test can still have the unlinked file open.
		fillVolume(t, cluster)
		writeFile(t, cluster.GetMount(0, "later"), testfs.GenerateBytes(3, 2*heldFileBytes))
		cluster.Run("snapshot", "delete", "first").RequireSuccess(t)
		waitForSpace(t, cluster, 3*heldFileBytes, heldFileBytes)
		require.Contains(t, cluster.Run("fsck", "--checksums").RequireSuccess(t), "Snapshots: 1, holding 5.0 MiB")

		mount := mountSnapshot(t, "second", "--dir", cluster.Directory)
		require.Equal(t, []string{"held"}, testfs.ListNames(t, mount))
		requireContent(t, mount+"/held", heldContent)
		require.ErrorIs(t, os.Remove(mount+"/held"), syscall.EROFS)

		unread := openFile(t, mountSnapshot(t, "second", "--dir", cluster.Directory)+"/held", os.O_RDONLY)
		cluster.Run("snapshot", "delete", "second").RequireSuccess(t)
		require.EqualValues(t, 2*heldFileBytes, runJSON[admin.Status](t, cluster, "status").Volume.UsedBytes)
		_, err := unread.Read(make([]byte, 1))
		require.Error(t, err)
		writeFile(t, cluster.GetMount(0, "last"), heldContent)
		cluster.Fsck("--checksums")
	})
}

// One node moves a file from a late directory to an early one and back, which a scan would see twice or never.
// Another creates numbered files.
func TestSnapshotUnderLoadIsOneInstant(t *testing.T) {
	runOnEachStore(t, func(t *testing.T, store string) {
		cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Store: store})
		for _, name := range []string{"early", "files", "late"} {
			testfs.MakeDirectory(t, cluster.GetMount(0, name))
		}
		paths := []string{cluster.GetMount(0, "early/moved"), cluster.GetMount(0, "late/moved")}
		writeFile(t, paths[0], nil)
		var fileCount atomic.Int64
		var isStopped atomic.Bool
		load, loadContext := errgroup.WithContext(t.Context())
		for _, step := range []func(int) error{
			func(index int) error { return os.Rename(paths[index%2], paths[1-index%2]) },
			func(index int) error {
				defer fileCount.Add(1)
				return os.WriteFile(cluster.GetMount(1, "files", fmt.Sprint(index)), testfs.GenerateBytes(index, 5000), 0o644)
			},
		} {
			load.Go(func() (err error) {
				for index := 0; err == nil && !isStopped.Load(); index++ {
					err = step(index)
				}
				return err
			})
		}
		defer isStopped.Store(true)
		minFileCounts := map[string]int{}
		for index := range int64(4) {
			for count := fileCount.Load(); count <= 200*index && loadContext.Err() == nil; count = fileCount.Load() {
				harness.WaitUntil(t, "another file", func() bool { return fileCount.Load() > count || loadContext.Err() != nil })
			}
			require.NoError(t, context.Cause(loadContext))
			minFileCounts[fmt.Sprint(index)] = int(fileCount.Load())
			cluster.Run("snapshot", "create", fmt.Sprint(index)).RequireSuccess(t)
		}
		cluster.Fsck()
		isStopped.Store(true)
		require.NoError(t, load.Wait())

		for name, minFileCount := range minFileCounts {
			mount := mountSnapshot(t, name, "--dir", cluster.Directory)
			require.Len(t, append(testfs.ListNames(t, mount+"/early"), testfs.ListNames(t, mount+"/late")...), 1)
			for index := range max(minFileCount, len(testfs.ListNames(t, mount+"/files"))-1) {
				requireContent(t, fmt.Sprint(mount, "/files/", index), testfs.GenerateBytes(index, 5000))
			}
		}
	})
}

func getVolumeFlags(v *testvolume.Volume) []string {
	return []string{"--disk", v.Device.Path(), "--endpoints", strings.Join(v.Config.Endpoints, ","), "--volume", v.Config.Volume}
}

func runOnVolume(t *testing.T, v *testvolume.Volume, arguments ...string) harness.Result {
	return harness.Run(t, append(arguments, getVolumeFlags(v)...)...)
}

// readMountedTree is testvolume.Volume.ReadTree for a mount whose files have at most one extended attribute.
func readMountedTree(t *testing.T, mount string) map[string]testvolume.File {
	tree := map[string]testvolume.File{}
	require.NoError(t, filepath.WalkDir(mount, func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		var stat syscall.Stat_t
		require.NoError(t, syscall.Lstat(path, &stat))
		file := testvolume.File{
			Mode: stat.Mode, UID: stat.Uid, GID: stat.Gid, Links: uint32(stat.Nlink), Device: uint32(stat.Rdev), Size: uint64(stat.Size), ModifyTime: stat.Mtim.Nano(),
		}
		buffer := make([]byte, 4096)
		if length, _ := unix.Llistxattr(path, buffer); length > 0 {
			name := string(buffer[:length-1])
			length, err = unix.Lgetxattr(path, name, buffer)
			require.NoError(t, err)
			file.Xattrs = map[string]string{name: string(buffer[:length])}
		}
		if entry.Type() == fs.ModeSymlink {
			file.Content, err = os.Readlink(path)
		} else if entry.Type().IsRegular() {
			buffer, err = os.ReadFile(path)
			file.Content = testvolume.Digest(buffer)
		}
		tree[filepath.Join("/", path[len(mount):])] = file
		return err
	}))
	return tree
}

func TestSnapshotNamesAndPruning(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	require.Equal(t, "[]\n", cluster.Run("snapshot", "list", "--json").RequireSuccess(t))
	for _, name := range []string{"hourly-c", "manual", "hourly-b", "hourly-a"} {
		cluster.Run("snapshot", "create", name).RequireSuccess(t)
	}
	cluster.Run("snapshot", "create", "manual").RequireFailure(t, `"manual"`, "already exists")
	cluster.Run("snapshot", "create", "a/b").RequireFailure(t, `"a/b"`, "does not match")
	harness.RunWithEnv(t, []string{"TMPDIR=" + t.TempDir() + "/absent"}, "snapshot", "create", "failed", "--dir", cluster.Directory).RequireFailure(t, "TMPDIR")
	for _, arguments := range [][]string{{"snapshot", "delete"}, {"snapshot", "restore"}, {"mount", t.TempDir(), "--snapshot"}} {
		cluster.Run(append(arguments, "absent")...).RequireFailure(t, `"absent"`, "no such snapshot")
	}
	cluster.Run("mount", t.TempDir(), "--snapshot", "").RequireFailure(t, "--snapshot is empty")
	cluster.Run("snapshot", "restore", "manual").RequireFailure(t, "unmount all nodes")
	require.Equal(t, "Deleted hourly-c, hourly-b.\n", cluster.Run("snapshot", "prune", "hourly-", "--keep", "1").RequireSuccess(t))
	require.Regexp(t, `^NAME.*\nmanual .* 5.0 MiB .*\nhourly-a .*\n$`, cluster.Run("snapshot", "list").RequireSuccess(t))
}

func TestSnapshotMountListsManySegmentsAndChecksPermissions(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	directory := testfs.MakeDirectory(t, cluster.GetMount(0, "large"))
	for index := range 600 {
		writeFile(t, fmt.Sprintf("%s/%0250d", directory, index), nil)
	}
	require.NoError(t, os.Chmod(cluster.GetMount(0, "held"), 0))
	require.Greater(t, runJSON[meta.Snapshot](t, cluster, "snapshot", "create", "large").SegmentCount, 4)
	mount := mountSnapshot(t, "large", "--dir", cluster.Directory)
	listing := openFile(t, mount+"/large", os.O_RDONLY)
	for range 2 {
		names, err := listing.Readdirnames(0)
		require.NoError(t, err)
		require.Equal(t, testfs.ListNames(t, directory), names)
		_, err = listing.Seek(0, io.SeekStart)
		require.NoError(t, err)
	}
	reader := exec.Command("cat", mount+"/held")
	if os.Geteuid() == 0 {
		reader.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1001, Gid: 1001}}
	}
	output, _ := reader.CombinedOutput()
	require.Contains(t, string(output), "Permission denied")
}

func TestSnapshotMountEnforcesACLsAndLogsNoReads(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	t.Parallel()
	cluster := startSmallCluster(t, "")
	writeFile(t, cluster.GetMount(0, "denied"), nil)
	setACL := func(name, permissionsOfUser1001, permissionsOfOthers string) {
		const noID = "\x00\xff\xff\xff\xff"
		acl := "\x02\x00\x00\x00" + "\x01\x00\x06" + noID + "\x02\x00" + permissionsOfUser1001 + "\x00\xe9\x03\x00\x00" +
			"\x04\x00\x00" + noID + "\x10\x00\x04" + noID + "\x20\x00" + permissionsOfOthers + noID
		require.NoError(t, unix.Setxattr(cluster.GetMount(0, name), "system.posix_acl_access", []byte(acl), 0))
	}
	setACL("held", "\x04", "\x00")
	setACL("denied", "\x00", "\x04")
	cluster.Run("snapshot", "create", "acl").RequireSuccess(t)
	setACL("held", "\x00", "\x04")
	mount, server := startSnapshotServer(t, "acl", "--dir", cluster.Directory)
	for name, permittedUser := range map[string]uint32{"held": 1001, "denied": 1002} {
		for _, user := range []uint32{1001, 1002} {
			reader := exec.Command("dd", "if="+mount+"/"+name, "of=/dev/null", "bs=1M", "iflag=direct")
			reader.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user}}
			if output, err := reader.CombinedOutput(); user == permittedUser {
				require.NoError(t, err, string(output))
			} else {
				require.Contains(t, string(output), "Permission denied")
			}
		}
	}
	require.NotContains(t, server.ReadLog(), "trySplice")
}

func TestBackupServiceKeepsTheLatestSnapshots(t *testing.T) {
	t.Parallel()
	cluster, stateDirectory := startSmallCluster(t, localcluster.StoreBuiltin), t.TempDir()
	unit, err := os.ReadFile(harness.GetModuleRoot(t) + "/packaging/systemd/leasefs-backup.service")
	require.NoError(t, err)
	script := strings.NewReplacer("$$", "$", "%%", "%", "/usr/bin/leasefs", harness.GetBinary(t)).
		Replace(regexp.MustCompile(`ExecStart=/bin/sh -c '([^']*)'`).FindStringSubmatch(string(unit))[1])
	runService := func(temporaryDirectory string) harness.Result {
		env := []string{"SNAPSHOT_COUNT=1", "STATE_DIRECTORY=" + stateDirectory, "TMPDIR=" + temporaryDirectory, "LEASEFS_ENDPOINTS=" + cluster.GetState().Endpoints[0]}
		return harness.RunProgram(t, env, "/bin/sh", "-c", script)
	}
	cluster.Run("snapshot", "create", "hourly-old").RequireSuccess(t)
	runService(stateDirectory+"/absent").RequireFailure(t, "TMPDIR")
	require.Len(t, testfs.ListNames(t, stateDirectory), 1)
	runService(stateDirectory).RequireSuccess(t)
	require.Regexp(t, `^NAME.*\nhourly-2.*\n$`, cluster.Run("snapshot", "list").RequireSuccess(t))
}

// The store is lost after the files of its backup were deleted, and all free blocks were overwritten.
func TestSnapshotInAStoreBackupRestoresEveryFile(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, localcluster.StoreBuiltin)
	cluster.Run("snapshot", "create", "kept").RequireSuccess(t)
	writeFile(t, cluster.GetMount(0, "held"), testfs.GenerateBytes(4, heldFileBytes))
	cluster.Run("snapshot", "create", "deleted").RequireSuccess(t)
	backup := filepath.Join(t.TempDir(), "backup")
	cluster.Run("store", "backup", backup).RequireSuccess(t)
	cluster.Run("snapshot", "delete", "deleted").RequireSuccess(t)
	require.NoError(t, os.Remove(cluster.GetMount(0, "held")))
	fillVolume(t, cluster)
	writeFile(t, cluster.GetMount(0, "later"), nil)
	laterInode := testfs.GetStat(t, cluster.GetMount(0, "later")).Ino
	cluster.Down()

	stopReplicas := restoreReplicas(t, cluster.GetState(), backup)
	result := cluster.Run("snapshot", "restore", "kept", "--checksums", "--json")
	result.RequireFailure(t, "damaged-snapshot", `"deleted"`)
	require.Len(t, decodeJSON[fsck.Report](t, result.Stdout).Violations, 1)
	cluster.Run("snapshot", "delete", "deleted").RequireSuccess(t)
	stopReplicas()
	cluster.Up()
	require.Equal(t, []string{"held"}, testfs.ListNames(t, cluster.GetMount(0)))
	requireContent(t, cluster.GetMount(0, "held"), heldContent)
	writeFile(t, cluster.GetMount(0, "new"), nil)
	require.Greater(t, testfs.GetStat(t, cluster.GetMount(0, "new")).Ino, laterInode)
	waitForSpace(t, cluster, heldFileBytes, 0)
	cluster.Fsck("--checksums")
}
