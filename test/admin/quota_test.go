package admin

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/test/admin/testvolume"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestQuotaLimitsWritesOnAllMounts(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	uid := uint32(os.Geteuid())
	user := strconv.Itoa(int(uid))
	cluster.Run("quota", "set", "--user", user, "--bytes", "1MiB").RequireSuccess(t)
	cluster.Run("quota", "set", "--user", user, "--inodes", "3").RequireSuccess(t)
	writeFile(t, cluster.GetMount(0, "first"), make([]byte, limit))
	require.ErrorIs(t, os.WriteFile(cluster.GetMount(1, "second"), []byte("x"), 0o644), unix.EDQUOT)
	require.ErrorIs(t, os.WriteFile(cluster.GetMount(1, "third"), nil, 0o644), unix.EDQUOT)
	require.ErrorIs(t, os.Mkdir(cluster.GetMount(0, "directory"), 0o755), unix.EDQUOT)
	require.Equal(t, []quota.AccountReport{{ID: uid, Bytes: limit, ByteLimit: limit, Inodes: 3, InodeLimit: 3}},
		runJSON[quota.Report](t, cluster, "quota", "list").Users)
	require.Regexp(t, `user +`+user+` +1.0 MiB +1.0 MiB +3 +3 +0 B`, cluster.Run("quota", "list").RequireSuccess(t))
	harness.WaitUntil(t, "statfs counts 3 inodes", func() bool {
		var stat unix.Statfs_t
		require.NoError(t, unix.Statfs(cluster.GetMount(1), &stat))
		return stat.Files-stat.Ffree == 3
	})
	require.NoError(t, os.Remove(cluster.GetMount(0, "first")))
	writeFile(t, cluster.GetMount(1, "third"), make([]byte, limit))

	cluster.Run("quota", "set", "--group", "root", "--inodes", "77").RequireSuccess(t)
	require.Regexp(t, `group +0 .* 77 `, cluster.Run("quota", "list").RequireSuccess(t))
	cluster.Run("quota", "set", "--group", "root", "--inodes", "0123").RequireSuccess(t)
	require.Regexp(t, `group +0 .* 123 `, cluster.Run("quota", "list").RequireSuccess(t))
	cluster.Run("quota", "set", "--user", user, "--bytes", "0.5").RequireFailure(t, "at least 1 byte")
	cluster.Run("quota", "set", "--user", "absent-user", "--inodes", "1").RequireFailure(t, `--user is "absent-user"`)
	cluster.Run("quota", "set", "--bytes", "1").RequireFailure(t, "user group")
	cluster.Run("quota", "set", "--user", "1", "--group", "1", "--bytes", "1").RequireFailure(t, "user group")
	cluster.Run("quota", "set", "--user", "1").RequireFailure(t, "bytes inodes")
	cluster.Run("quota", "set", "--user", "1", "--inodes", "-1").RequireFailure(t, "--inodes is -1")
	cluster.Run("quota", "set", "--user", "1", "--inodes", "1", "--volume", "absent").RequireFailure(t, "no such volume")
}

func TestRepairRecountsWrongUsage(t *testing.T) {
	t.Parallel()
	v := testvolume.Format(t, testvolume.StartStore(t, ""), meta.MinDiskSize)
	readUsage := func() quota.Usage {
		usage, err := quota.ReadUsage(t.Context(), v.Client)
		require.NoError(t, err)
		return usage
	}
	v.Use(func(*headless.Node) {
		harness.WaitUntil(t, "the usage is complete", func() bool { return readUsage().IsComplete })
	})
	owner, unused := meta.Account{Kind: meta.AccountUser, ID: 54321}, meta.Account{Kind: meta.AccountGroup, ID: 54321}
	v.EditInode("/", func(inode *meta.Inode) { inode.UID = owner.ID })
	v.Put(unused.GetKey(meta.ClassAccountUsage), meta.AccountUsage{Blocks: 1}.Encode())
	violations := v.Check().Violations
	require.Len(t, violations, 3)
	require.Equal(t, fsck.KindAccountUsage, violations[0].Kind)

	report, err := fsck.Repair(t.Context(), v.Client, v.Device, fsck.Options{})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	usage := readUsage()
	require.True(t, usage.IsComplete)
	require.Equal(t, meta.AccountUsage{Inodes: 1}, usage.Counters[owner].AccountUsage)
	require.Zero(t, usage.Counters[unused])
}

func TestRepairOfAnInodeCompletesTheUsage(t *testing.T) {
	t.Parallel()
	v := testvolume.Format(t, testvolume.StartStore(t, ""), meta.MinDiskSize)
	v.EditInode("/", func(inode *meta.Inode) { inode.Blocks = 7 })
	report, err := fsck.Repair(t.Context(), v.Client, v.Device, fsck.Options{})
	require.NoError(t, err)
	require.NotEmpty(t, report.Repaired)
	usage, err := quota.ReadUsage(t.Context(), v.Client)
	require.NoError(t, err)
	require.True(t, usage.IsComplete)
	require.Equal(t, meta.AccountUsage{Inodes: 1}, usage.Counters[meta.Account{}].AccountUsage)
}

// An interrupted repair can leave no violation, and a count that has not started or is partial.
func TestRepairWithoutViolationsCompletesTheUsage(t *testing.T) {
	t.Parallel()
	v := testvolume.Format(t, testvolume.StartStore(t, ""), meta.MinDiskSize)
	var noCount, partialCount kv.Operation
	quota.PlanRecount(&noCount)
	partialCount.Put(meta.ClassUsageState.Key(), meta.EncodeNumber(meta.RootInode+1))
	for name, operation := range map[string]*kv.Operation{"no count": &noCount, "partial count": &partialCount} {
		_, err := v.Client.Apply(t.Context(), operation)
		require.NoError(t, err)
		report, err := fsck.Repair(t.Context(), v.Client, v.Device, fsck.Options{})
		require.NoError(t, err)
		require.Empty(t, report.Repaired, name)
		require.Empty(t, report.Violations, name)
		usage, err := quota.ReadUsage(t.Context(), v.Client)
		require.NoError(t, err)
		require.True(t, usage.IsComplete, name)
		require.Equal(t, meta.AccountUsage{Inodes: 1}, usage.Counters[meta.Account{}].AccountUsage, name)
	}
	revision := v.Get(meta.ClassUsageState.Key()).ModRevision
	_, err := fsck.Repair(t.Context(), v.Client, v.Device, fsck.Options{})
	require.NoError(t, err)
	require.Equal(t, revision, v.Get(meta.ClassUsageState.Key()).ModRevision, "a complete count must not be repeated")
}

// A node of format 1 logs no usage and cannot decode a repaired inode, so it can mount the volume only while that is unchanged.
func TestRepairConvertsFormat1OnlyBeforeItChangesTheVolume(t *testing.T) {
	t.Parallel()
	v := testvolume.Format(t, testvolume.StartStore(t, ""), meta.MinDiskSize)
	volume, _, err := meta.ReadVolume(t.Context(), v.Client)
	require.NoError(t, err)
	volume.FormatVersion = 1
	v.Put(meta.ClassVolume.Key(), volume.Encode())
	v.Delete(meta.ClassUsageState.Key())
	_, err = fsck.Repair(t.Context(), v.Client, v.Device, fsck.Options{})
	require.NoError(t, err)
	require.EqualValues(t, 1, readFormatVersion(t, v))
	require.False(t, v.Get(meta.ClassUsageState.Key()).Exists())

	v.EditInode("/", func(inode *meta.Inode) { inode.Blocks = 7 })
	report, err := fsck.Repair(t.Context(), v.Client, v.Device, fsck.Options{})
	require.NoError(t, err)
	require.NotEmpty(t, report.Repaired)
	require.Empty(t, report.Violations)
	require.EqualValues(t, meta.FormatVersion, readFormatVersion(t, v))
	require.Less(t, v.Get(meta.ClassVolume.Key()).ModRevision, v.GetInode("/").Revision)
	usage, err := quota.ReadUsage(t.Context(), v.Client)
	require.NoError(t, err)
	require.True(t, usage.IsComplete, "the repair has counted the usage")
	counters, err := quota.ReadVolumeCounters(t.Context(), v.Client)
	require.NoError(t, err)
	require.Zero(t, counters.Blocks, "the blocks of the repaired root")
}

// A node admits writes by the usage, so it must include every preallocation before the volume can be mounted.
func TestRestoreCountsPreallocationsBeforeItsCompletion(t *testing.T) {
	t.Parallel()
	const size = 8 * testfs.MiB
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	file := testfs.OpenFile(t, cluster.GetMount(0, "preallocated"), unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, size))
	require.NoError(t, file.Close())
	cluster.Run("snapshot", "create", "reserved").RequireSuccess(t)
	cluster.GetNode(0).Terminate()
	requireCompleteUsage := func() {
		t.Helper()
		report := runJSON[quota.Report](t, cluster, "quota", "list")
		require.True(t, report.IsComplete)
		require.Equal(t, []quota.AccountReport{{ID: uint32(os.Geteuid()), Bytes: size, Inodes: 2}}, report.Users)
	}
	cluster.Run("snapshot", "restore", "reserved").RequireSuccess(t)
	requireCompleteUsage()
	startCommandUntilPoint(t, hook.BeforeRestoreCompletion, "snapshot", "restore", "reserved", "--dir", cluster.Directory)
	requireCompleteUsage()
}
