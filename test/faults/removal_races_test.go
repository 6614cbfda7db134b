package faults

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/faults/proxy"
)

// changeBeforeCommits runs one of changes before each of n's next commits that mention name.
func changeBeforeCommits(t *testing.T, n *node, name string, changes ...func() error) (finish func()) {
	var commitCount atomic.Int32
	var changesByCommit sync.Map // A node repeats a commit after a timeout, and that copy must not overtake the change.
	remove := n.proxy.InterceptCommits(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if !mentionsName(request, name) {
			return send(ctx)
		}
		runChange, _ := changesByCommit.LoadOrStore(request.String(), sync.OnceFunc(func() {
			if index := int(commitCount.Add(1)) - 1; index < len(changes) {
				if err := changes[index](); err != nil {
					t.Error(err)
				}
			}
		}))
		runChange.(func())()
		return send(ctx)
	})
	return func() {
		remove()
		require.GreaterOrEqual(t, int(commitCount.Load()), len(changes), "intercepted commits")
	}
}

// link(2) fails with ENOENT, and without a request, while the kernel's link count of its source is 0.
func TestRemovalLeavesTheKernelALinkCount(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	var descriptors []int
	holdOnB := func(name string) error {
		descriptor, err := unix.Open(b.getPath(name), unix.O_PATH|unix.O_CLOEXEC, 0)
		descriptors = append(descriptors, descriptor)
		return err
	}
	// The kernel locks the name's directory during the removal, so the files are held from another one.
	require.NoError(t, os.Mkdir(a.getPath("removals"), 0o755))
	for _, file := range []string{"linked", "first", "second", "third"} {
		require.NoError(t, errors.Join(os.WriteFile(a.getPath(file), nil, 0o644), holdOnB(file)))
	}
	name := newFileName()
	path := a.getPath("removals", name)
	exchangeWith := func(file string) func() error {
		return func() error {
			return unix.Renameat2(unix.AT_FDCWD, a.getPath(file), unix.AT_FDCWD, path, unix.RENAME_EXCHANGE)
		}
	}
	for file, changes := range map[string][]func() error{
		"linked": {func() error { return unix.Link(path, a.getPath("link")) }},
		"first":  {exchangeWith("second"), exchangeWith("third")},
	} {
		require.NoError(t, unix.Rename(a.getPath(file), path))
		finish := changeBeforeCommits(t, b, name, changes...)
		require.NoError(t, unix.Unlink(b.getPath("removals", name)))
		finish()
	}
	for index, descriptor := range descriptors {
		var attributes unix.Statx_t
		require.NoError(t, unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_NLINK, &attributes))
		require.NoError(t, unix.Close(descriptor))
		if index < 3 { // The last file is the one that was removed.
			require.NotZero(t, attributes.Nlink, "the kernel's link count of file %d", index)
		}
	}
}

func TestStickyDirectoryProtectsANameThatAppearsDuringARename(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the test needs a second user")
	}
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	const user = 1001
	require.NoError(t, errors.Join(unix.Chmod(a.getPath(), 0o1777), os.WriteFile(a.getPath("source"), nil, 0o644), unix.Chown(a.getPath("source"), user, -1)))
	directory, err := os.Open(b.getPath())
	require.NoError(t, err)
	defer directory.Close()
	renameOnThread := func(target string) error {
		runtime.LockOSThread() // The thread ends with the goroutine.
		return errors.Join(unix.Setfsuid(user), unix.Renameat(int(directory.Fd()), "source", int(directory.Fd()), target))
	}
	renameInUserNamespace := func(target string) error {
		command := exec.CommandContext(t.Context(), "perl", "-e", `rename("/proc/self/fd/3/source", "/proc/self/fd/3/$ARGV[0]") or exit $!`, target)
		mappings := []syscall.SysProcIDMap{{HostID: user, Size: 1}}
		command.ExtraFiles = []*os.File{directory}
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: unix.CLONE_NEWUSER, UidMappings: mappings, GidMappings: mappings, Credential: &syscall.Credential{NoSetGroups: true},
		}
		if err := command.Run(); command.ProcessState == nil {
			return err
		}
		return unix.Errno(command.ProcessState.ExitCode())
	}
	for index, rename := range []func(target string) error{renameOnThread, renameInUserNamespace} {
		target := newFileName()
		finish := changeBeforeCommits(t, b, target, func() error { return os.WriteFile(a.getPath(target), []byte("kept"), 0o644) })
		require.ErrorIs(t, startCall(func() error { return rename(target) }).wait(), unix.EPERM, "rename %d", index)
		finish()
		require.NoError(t, checkContent(a.getPath(target), []byte("kept")))
	}
}
