package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestRemovedDirectoryHasItsLastAttributes(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for name, remove := range map[string]func(a, b string) error{
		"remote rmdir":          func(_, b string) error { return unix.Rmdir(b + "/removed") },
		"local rmdir":           func(a, _ string) error { return unix.Rmdir(a + "/removed") },
		"remote rename over it": func(_, b string) error { return unix.Rename(b+"/other", b+"/removed") },
	} {
		suite.Run(name, func(t *testing.T, a, b string) {
			testfs.MakeDirectory(t, b+"/other")
			directory := testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/removed"), unix.O_RDONLY)
			remoteDirectory, first := testfs.OpenFile(t, b+"/removed", unix.O_RDONLY), testfs.GetDescriptorStat(t, directory)
			require.NoError(t, unix.Chmod(b+"/removed", 0o751))
			testfs.WriteFile(t, b+"/removed/file", "")
			earlier := testfs.GetDescriptorStat(t, remoteDirectory)
			require.NoError(t, unix.Unlink(b+"/removed/file"))
			require.NoError(t, remove(a, b))

			last := testfs.GetDescriptorStat(t, directory)
			require.Zero(t, last.Nlink)
			require.EqualValues(t, unix.S_IFDIR|0o751, last.Mode)
			require.Greater(t, last.Mtim.Nano(), earlier.Mtim.Nano())
			require.Greater(t, last.Ctim.Nano(), first.Ctim.Nano())
			require.Greater(t, last.Ctim.Nano(), last.Mtim.Nano())
			remote := testfs.GetDescriptorStat(t, remoteDirectory)
			remote.Dev = last.Dev
			require.Equal(t, last, remote)
		})

		suite.Run(name+" keeps the mtime", func(t *testing.T, a, b string) {
			testfs.MakeDirectory(t, b+"/other")
			directory, modifyTime := testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/removed"), unix.O_RDONLY), unix.Timespec{Sec: 1000, Nsec: 1}
			require.NoError(t, unix.UtimesNano(b+"/removed", []unix.Timespec{modifyTime, modifyTime}))
			require.NoError(t, remove(a, b))
			require.Equal(t, modifyTime, testfs.GetDescriptorStat(t, directory).Mtim)
		})
	}
}

func TestRemovedDirectoryWithoutItsLastAttributesFailsStat(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	directory := testfs.OpenFile(t, testfs.MakeDirectory(t, cluster.GetMount(0, "removed")), unix.O_RDONLY)
	number := testfs.GetDescriptorStat(t, directory).Ino
	require.NoError(t, os.Remove(cluster.GetMount(1, "removed")))

	later := &meta.Inode{Number: number + 1}
	for meta.GetRemovedDirectoryKey(later.Number) != meta.GetRemovedDirectoryKey(number) {
		later.Number++
	}
	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: cluster.GetState().Endpoints, Volume: localcluster.VolumeName})
	require.NoError(t, err)
	defer client.Close()
	var operation kv.Operation
	meta.PutRemovedDirectory(&operation, later)
	_, err = client.Apply(t.Context(), &operation)
	require.NoError(t, err)
	require.ErrorIs(t, unix.Fstat(int(directory.Fd()), new(unix.Stat_t)), unix.ESTALE)
	require.ErrorIs(t, unix.Mkdirat(int(directory.Fd()), "child", 0o755), unix.ENOENT)
}
