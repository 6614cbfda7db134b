package posix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// containerScript runs a cluster, and keeps the file "file" open as descriptor 7.
const containerScript = `"$0" up --detach --dir "$1" --nodes 2 --replicas 1 >/dev/null || exit
mkdir "$1/mnt/0/directory"; printf content > "$1/mnt/0/file"; exec 7<> "$1/mnt/0/file"
echo; read line; exec 7>&-; "$0" down --dir "$1" >/dev/null`

// The nodes run in a container, in whose PID namespace the threads of the test have no id.
func TestCallsFromOutsideTheContainerHaveNoEffect(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "nsenter")
	directory := harness.CreateDirectory(t)
	owner := testfs.StartInNamespaces(t, containerScript, harness.GetBinary(t), directory)
	container := fmt.Sprint("/proc/", owner)
	runInside := func(script string) string {
		return harness.RunProgram(t, nil, "nsenter", "--pid="+container+"/ns/pid_for_children", "--mount="+container+"/ns/mnt",
			"sh", "-ec", `cd "$0/mnt"; `+script, directory).RequireSuccess(t)
	}
	const listScript = `find 1 -printf '%p %s %m %n %C@\n'; cat 1/file`
	listing, mount := runInside(listScript), container+"/root"+directory+"/mnt/0"
	require.Contains(t, listing, "content")

	file, inherited := mount+"/file", copyDescriptorOfChild(t, owner, 7)
	_, sendfileErr := unix.Sendfile(int(testfs.OpenFile(t, t.TempDir()+"/copy", unix.O_CREAT|unix.O_WRONLY).Fd()), inherited, new(int64), 7)
	assert.Error(t, sendfileErr, "sendfile")
	for name, err := range map[string]error{
		"open": testfs.TryOpen(file, unix.O_RDONLY), "create": testfs.TryOpen(mount+"/new", unix.O_CREAT|unix.O_WRONLY),
		"O_TMPFILE": testfs.TryOpen(mount, unix.O_TMPFILE|unix.O_WRONLY), "opendir": testfs.TryOpen(mount, unix.O_DIRECTORY),
		"reopen": testfs.TryOpen(fmt.Sprint("/proc/self/fd/", inherited), unix.O_RDONLY), "stat": unix.Stat(file, new(unix.Stat_t)),
		"truncate": unix.Truncate(file, 0), "link": unix.Link(file, mount+"/link"), "rename": unix.Rename(file, mount+"/new"),
		"unlink": unix.Unlink(file), "mkdir": unix.Mkdir(mount+"/new", 0o755), "rmdir": unix.Rmdir(mount + "/directory"),
		"rename of a directory": unix.Rename(mount+"/directory", mount+"/new"), "chmod": unix.Chmod(mount+"/directory", 0o700),
		"symlink": unix.Symlink("target", mount+"/new"), "mkfifo": unix.Mkfifo(mount+"/new", 0o644),
		"read": ignoreLength(unix.Read(inherited, make([]byte, 1))), "write": ignoreLength(unix.Write(inherited, []byte("x"))),
		"fstat": unix.Fstat(inherited, new(unix.Stat_t)), "ftruncate": unix.Ftruncate(inherited, 0), "fchmod": unix.Fchmod(inherited, 0o600),
		"fallocate": unix.Fallocate(inherited, 0, 0, 100), "flock": unix.Flock(inherited, unix.LOCK_EX),
		"fsetxattr": unix.Fsetxattr(inherited, "user.name", nil, 0),
	} {
		assert.ErrorIs(t, err, unix.EACCES, name)
	}

	// A container runtime can still find the directory to bind, and an inherited descriptor can be closed.
	require.NoError(t, errors.Join(unix.Statfs(mount, new(unix.Statfs_t)), unix.Stat(mount+"/directory", new(unix.Stat_t)),
		unix.Fsync(inherited), unix.Flock(inherited, unix.LOCK_UN), unix.Close(inherited)))
	require.Equal(t, listing, runInside(listScript))
	require.Equal(t, "contentmore", runInside("printf more >> 0/file; cat 1/file"))
}

// copyDescriptorOfChild duplicates a descriptor of the only child of parent, as SCM_RIGHTS would.
func copyDescriptorOfChild(t *testing.T, parent, descriptor int) int {
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", parent))
	require.NoError(t, err)
	var child int
	_, err = fmt.Sscan(string(children), &child)
	require.NoError(t, err)
	process, err := unix.PidfdOpen(child, 0)
	require.NoError(t, err)
	defer unix.Close(process)
	duplicate, err := unix.PidfdGetfd(process, descriptor, 0)
	require.NoError(t, err)
	return duplicate
}

// A container lacks CAP_SYS_PTRACE by default. Its root can then inspect only the processes of root.
func TestNodeWithoutPtraceCapabilityRefusesOtherUsers(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "setpriv")
	cluster := harness.NewCluster(t)
	require.NoError(t, os.Chmod(cluster.Directory, 0o755))
	withoutCapability := []string{"--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace"}
	harness.RunProgram(t, nil, "setpriv", append(withoutCapability, harness.GetBinary(t),
		"up", "--detach", "--dir", cluster.Directory, "--nodes", "2", "--replicas", "1")...).RequireSuccess(t)
	runScript := func(script string, options ...string) (string, error) {
		arguments := append(append(options, withoutCapability...), "sh", "-ec", `cd "$0/mnt"; `+script, cluster.Directory)
		output, err := exec.Command("setpriv", arguments...).CombinedOutput()
		return string(output), err
	}
	output, err := runScript("umask 0; chmod 777 0; printf content > 0/file; cat 1/file")
	require.NoError(t, err, output)
	require.Equal(t, "content", output)
	for _, script := range []string{"cat 0/file", "echo >> 0/file", "echo > 0/new", "mv 0/file 0/new", "rm 0/file", "mkdir 0/new"} {
		output, err := runScript(script, "--reuid=65534", "--regid=65534", "--clear-groups")
		require.Error(t, err, script)
		require.Contains(t, output, "Permission denied", script)
	}
	output, err = runScript("ls 1; cat 1/file")
	require.NoError(t, err, output)
	require.Equal(t, "file\ncontent", output)
	require.Contains(t, cluster.GetNode(0).ReadLog(), "CAP_SYS_PTRACE")
}

// Root of a user namespace can read no kernel stack, and mount neither a block device nor fusectl.
func TestClusterRunsInAUserNamespace(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "unshare")
	if output, err := exec.Command("unshare", "--user", "--map-root-user", "true").CombinedOutput(); err != nil {
		t.Skipf("cannot create a user namespace: %v: %s", err, output)
	}
	const script = `cd "$1"; trap '"$0" down --dir "$1"' EXIT; "$0" up --detach --dir . --nodes 2 --replicas 1 >/dev/null
		cp /bin/echo mnt/0; mnt/1/echo executed
		dd if=/dev/zero of=mnt/0/f bs=3M count=1 oflag=append conv=notrunc status=none; truncate -s +1 mnt/0/f; wc -c < mnt/1/f`
	outputPath := t.TempDir() + "/output"
	testfs.StartInNamespaces(t, `unshare --user --map-root-user --mount sh -ec "$0" "$1" "$2" > "$3"; echo; cat`,
		script, harness.GetBinary(t), harness.CreateDirectory(t), outputPath)
	testfs.RequireContent(t, outputPath, fmt.Sprintf("executed\n%d\n", 3*mib+1))
}
