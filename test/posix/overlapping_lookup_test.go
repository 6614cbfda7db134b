package posix

import (
	"bufio"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// Each name is looked up before, during and after its dentry's move, and so is that of the parent, which moves at the same time.
func TestRepeatedRemoteRenamesBesideLookups(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.NewSuite(t, 2).Run("directory and new parent", func(t *testing.T, a, b string) {
		mountTmpfs(t, a+"/old/mount")
		mountTmpfs(t, a+"/parent0/mount")
		readPath, readParentPath := openDentry(t, a+"/old"), openDentry(t, a+"/parent0")
		parent := testfs.OpenFile(t, b+"/parent0", unix.O_PATH)
		renameAll := func() error {
			for round := range 150 {
				parentName, path := fmt.Sprint("/parent", (round+1)%2), "/old"
				testfs.RunConcurrently(t, 2, func(index int) error {
					switch {
					case index == 0:
						return unix.Rename(fmt.Sprint(b, "/parent", round%2), b+parentName)
					case round%3 == 0:
						path = parentName + "/new"
						return unix.Renameat(unix.AT_FDCWD, b+"/old", int(parent.Fd()), "new")
					case round%3 == 1:
						path = "/other"
						return unix.Renameat(int(parent.Fd()), "new", unix.AT_FDCWD, b+path)
					}
					return unix.Rename(b+"/other", b+path)
				})
				if readPath() != a+path || readParentPath() != a+parentName {
					return fmt.Errorf("round %d has left the paths %s and %s", round, readPath(), readParentPath())
				} else if err := errors.Join(unix.Access(a+path+"/mount/marker", unix.F_OK), unix.Access(a+parentName+"/mount/marker", unix.F_OK)); err != nil {
					return fmt.Errorf("round %d has detached a mount: %w", round, err)
				}
			}
			return nil
		}
		paths := []string{"/old", "/other", "/parent0/new", "/parent1/new"}
		testfs.RepeatDuring(t, func() error {
			testfs.RunConcurrently(t, len(paths), func(index int) error { return ignoreMissing(unix.Access(a+paths[index], unix.F_OK)) })
			return nil
		}, renameAll)
	})
}

// The node gets no broadcast, and each new path leads through the old name of another directory.
func TestMountsFollowDependentRenamesDuringAFence(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	a, b := cluster.GetMount(1), cluster.GetMount(0)
	newPaths := map[string]string{"/result": "/result/previous", "/outer": "/inner/outer", "/outer/inner": "/inner"}
	readPaths := map[string]func() string{}
	for oldPath := range newPaths {
		mountTmpfs(t, a+oldPath+"/mount")
		readPaths[oldPath] = openDentry(t, a+oldPath)
	}
	cluster.GetNode(1).Pause()
	err := errors.Join(unix.Rename(b+"/result", b+"/temporary"), unix.Mkdir(b+"/result", 0o755), unix.Rename(b+"/temporary", b+"/result/previous"),
		unix.Rename(b+"/outer/inner", b+"/inner"), unix.Rename(b+"/outer", b+"/inner/outer"))
	waitForFence(t, cluster)
	cluster.GetNode(1).Resume()
	require.NoError(t, err)
	for oldPath, newPath := range newPaths {
		require.Eventually(t, func() bool { return readPaths[oldPath]() == a+newPath }, 20*time.Second, 10*time.Millisecond, oldPath)
		require.FileExists(t, a+newPath+"/mount/marker")
	}
}

// renameBesideTracedLoop renames a directory while a traced shell runs loop, which must end after the rename.
func renameBesideTracedLoop(t *testing.T, loop, oldPath, newPath string) {
	runtime.LockOSThread() // The tracer is a thread.
	defer runtime.UnlockOSThread()
	command := exec.CommandContext(t.Context(), "sh", "-c", "echo; "+loop+"; do :; done")
	command.SysProcAttr = &syscall.SysProcAttr{Ptrace: true}
	output, err := command.StdoutPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	_, err = unix.Wait4(command.Process.Pid, nil, 0, nil) // The shell stops after its execve.
	require.NoError(t, errors.Join(err, unix.PtraceCont(command.Process.Pid, 0)))
	_, err = bufio.NewReader(output).ReadByte()
	require.NoError(t, errors.Join(err, unix.Rename(oldPath, newPath), command.Wait()))
}

// The node cannot restart the call of a thread that has a tracer.
func TestRemoteRenameBesideTracedLookups(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 2)
	suite.Run("the new name keeps watches and mounts", func(t *testing.T, a, b string) {
		testfs.MakeDirectory(t, b+"/parent")
		for round := range 20 {
			oldPath, newPath := fmt.Sprint("/old", round), fmt.Sprint("/parent/new", round)
			mountTmpfs(t, a+oldPath+"/mount")
			readPath := openDentry(t, a+oldPath)
			renameBesideTracedLoop(t, "until [ -d '"+a+newPath+"' ]", b+oldPath, b+newPath)
			require.Equal(t, a+newPath, readPath())
			require.FileExists(t, a+newPath+"/mount/marker") // A second inode would lack the mount, like the watches.
		}
	})

	suite.Run("the old name keeps the path", func(t *testing.T, a, b string) {
		for round := range 40 {
			oldPath, newPath := fmt.Sprint("/old", round), fmt.Sprint("/new", round)
			readPath := openDentry(t, testfs.MakeDirectory(t, a+oldPath))
			renameBesideTracedLoop(t, "while [ -d '"+a+oldPath+"' ]", b+oldPath, b+newPath)
			require.Eventually(t, func() bool { return readPath() == a+newPath }, 5*time.Second, time.Millisecond, "round %d", round)
		}
	})

	suite.Run("the old name keeps mounts", func(t *testing.T, a, b string) {
		round := 0
		knownbug.ExpectViolationInAttempts(t, "W12", "no such file", 100, func(t *testing.T) error {
			round++
			oldPath, newPath := fmt.Sprint("/old", round), fmt.Sprint("/new", round)
			mountTmpfs(t, a+oldPath+"/mount")
			renameBesideTracedLoop(t, "while [ -d '"+a+oldPath+"' ]", b+oldPath, b+newPath)
			return unix.Access(a+newPath+"/mount/marker", unix.F_OK)
		})
	})
}
