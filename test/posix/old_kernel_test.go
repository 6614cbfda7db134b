package posix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/mountpoint"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// oldKernelNode is a node without the features that Linux 5.15 lacks, beside a normal one at otherMount.
type oldKernelNode struct {
	*harness.Process
	t                 *testing.T
	cluster           *harness.Cluster
	mount, otherMount string
}

func startOldKernelNode(t *testing.T) *oldKernelNode {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	n := &oldKernelNode{t: t, cluster: cluster, mount: harness.CreateDirectory(t), otherMount: cluster.GetMount(0)}
	testfs.WriteFile(t, n.mount+"/underlying", "")
	testfs.WriteFile(t, n.otherMount+"/file", "first")
	n.start()
	return n
}

func (n *oldKernelNode) start() {
	n.Process = harness.StartProcess(n.t, []string{setHook(n.t, hook.HideKernelFeatures)}, "mount", n.mount, "--dir", n.cluster.Directory)
	harness.WaitUntil(n.t, "the mount", func() bool { return unix.Access(n.mount+"/file", unix.F_OK) == nil })
}

func (n *oldKernelNode) requireMountCount(expected int) {
	mounts, err := mountpoint.ListUnder(n.mount)
	require.NoError(n.t, err)
	require.Len(n.t, mounts, expected)
}

func TestOldKernelNeverExposesTheDirectoryOfADeadMount(t *testing.T) {
	n := startOldKernelNode(t)
	var isDone atomic.Bool
	var group errgroup.Group
	group.Go(func() error {
		for !isDone.Load() {
			if unix.Access(n.mount+"/underlying", unix.F_OK) == nil {
				return os.ErrExist
			}
		}
		return nil
	})
	defer isDone.Store(true)
	for range 3 {
		n.Kill()
		n.start()
		n.requireMountCount(2)
	}
	isDone.Store(true)
	require.NoError(t, group.Wait(), "a path led to the underlying directory")

	n.Reload(n.mount).Terminate()
	n.requireMountCount(0)

	n.start()
	n.Kill()
	n.start()
	require.NoError(t, unix.Unmount(n.mount, unix.MNT_DETACH))
	n.WaitForExit()
	n.requireMountCount(0)
}

func TestOldKernelRefusesOnlySharedMappings(t *testing.T) {
	n := startOldKernelNode(t)
	require.Contains(t, n.ReadLog(), "MAP_SHARED fails with ENODEV")
	for _, flags := range []int{unix.O_RDONLY, unix.O_RDWR} {
		testfs.WriteFile(t, n.otherMount+"/file", "first")
		file := testfs.OpenFile(t, n.mount+"/file", flags)
		_, err := unix.Mmap(int(file.Fd()), 0, pageBytes, unix.PROT_READ, unix.MAP_SHARED)
		require.ErrorIs(t, err, unix.ENODEV)

		mapping := testfs.MapFile(t, file, pageBytes, unix.MAP_PRIVATE)
		for _, mount := range []string{n.otherMount, n.mount} {
			require.Equal(t, "first", string(mapping[:5]))
			testfs.Overwrite(t, mount+"/file", 0, "later")
			require.Equal(t, "later", string(mapping[:5]), mount)
			testfs.Append(t, mount+"/file", "+")
			require.Equal(t, "later+", string(mapping[:6]), mount)
			require.NoError(t, os.Truncate(mount+"/file", 2))
			require.Equal(t, "la\x00\x00\x00\x00", string(mapping[:6]), mount)
			testfs.WriteFile(t, mount+"/file", "first")
		}
	}
	require.NoError(t, exec.Command("cp", "/bin/true", n.otherMount).Run())
	require.NoError(t, exec.Command(n.mount+"/true").Run())
}

// Without FUSE_EXPIRE_ONLY, the notification that withdraws a name also detaches the mounts below it.
func TestOldKernelKeepsTheMountsBelowAChangedDirectory(t *testing.T) {
	n := startOldKernelNode(t)
	n.Process = n.Reload(n.mount)
	require.NoError(t, os.MkdirAll(n.mount+"/parent/child", 0o755))
	require.NoError(t, unix.Mount("tmpfs", n.mount+"/parent/child", "tmpfs", 0, ""))
	testfs.WriteFile(t, n.mount+"/parent/child/local", "local")
	walkOften := func(name string) {
		for range 200 {
			testfs.RequireContent(t, n.mount+name+"/child/local", "local")
		}
	}
	walkOften("/parent")
	require.NoError(t, os.Chmod(n.otherMount+"/parent", 0o750))
	walkOften("/parent")
	require.NoError(t, os.Rename(n.mount+"/parent", n.mount+"/local"))
	walkOften("/local")
	require.NoError(t, os.Rename(n.otherMount+"/local", n.otherMount+"/remote"))
	walkOften("/remote")
	testfs.RequireMissing(t, n.mount+"/local")
}

func TestOldKernelWithoutCachestatOrdersTheTimeOfAStore(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{setHook(t, hook.HideCachestat)}})
	testfs.WriteFile(t, cluster.GetMount(0, "data"), make([]byte, pageBytes))
	data := testfs.OpenFile(t, cluster.GetMount(0, "data"), unix.O_RDWR)
	mapping, storeTime := testfs.MapFile(t, data, pageBytes, unix.MAP_SHARED), time.Now()
	require.NoError(t, testfs.CopyInKernel(mapping, []byte("stored")))
	testfs.WriteFile(t, cluster.GetMount(0, "index"), "index")
	readTime := func(name string) time.Time {
		status := testfs.GetStat(t, cluster.GetMount(1, name))
		return time.Unix(status.Mtim.Unix())
	}
	require.WithinRange(t, readTime("data"), storeTime, readTime("index"))
}

// A container that binds the parent of the mount point as a slave gets each new mount, with and without MOVE_MOUNT_BENEATH.
func TestRestartReachesASlaveMountNamespace(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "file"), "content")
	for _, env := range [][]string{nil, {setHook(t, hook.HideKernelFeatures)}} {
		parent := harness.CreateDirectory(t)
		require.NoError(t, errors.Join(unix.Mount(parent, parent, "", unix.MS_BIND, ""), unix.Mount("", parent, "", unix.MS_SHARED, "")))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(parent, unix.MNT_DETACH)) })
		mount := testfs.MakeDirectory(t, parent+"/mount")
		slaveMount := fmt.Sprintf("/proc/%d/root%s", testfs.StartInNamespaces(t, "echo; read line || true"), mount)
		for range 3 {
			node := harness.StartProcess(t, env, "mount", mount, "--dir", cluster.Directory)
			harness.WaitUntil(t, "the mount", func() bool { return unix.Access(mount+"/file", unix.F_OK) == nil })
			testfs.RequireContent(t, slaveMount+"/file", "content")
			node.Kill()
			require.True(t, mountpoint.IsDead(slaveMount))
		}
	}
}
