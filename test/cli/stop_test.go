package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/mountpoint"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// startMount returns once a further node of cluster serves at mount.
func startMount(t *testing.T, cluster *harness.Cluster, mount string, flags ...string) *harness.Process {
	node := harness.StartProcess(t, nil, append([]string{"mount", mount, "--dir", cluster.Directory}, flags...)...)
	waitForLogText(t, node, "msg=serving")
	return node
}

// requireCleanExit relies on the line that every failing command prints.
func requireCleanExit(t *testing.T, node *harness.Process) {
	node.WaitForExit()
	require.Contains(t, node.ReadLog(), "left the volume")
	require.NotRegexp(t, `(?m)^leasefs: `, node.ReadLog())
}

func TestCleanStopPublishesEveryAcceptedWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	for round := range 3 {
		mount, name := harness.CreateDirectory(t), fmt.Sprint("log", round)
		node := startMount(t, cluster, mount)
		file := testfs.OpenFile(t, filepath.Join(mount, name), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
		var acceptedBytes atomic.Int64
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			for err := error(nil); err == nil; {
				var length int
				length, err = file.WriteString("record\n")
				acceptedBytes.Add(int64(length))
			}
		}()
		harness.WaitUntil(t, "writes are accepted", func() bool { return acceptedBytes.Load() > 1000 })
		node.Terminate()
		<-finished
		requireCleanExit(t, node)
		require.Equal(t, acceptedBytes.Load()+1, testfs.GetStat(t, cluster.GetMount(0, name)).Size, "the size counts one unreadable byte")
		require.ErrorIs(t, os.Rename(cluster.GetMount(0, name), cluster.GetMount(0, "rotated")), unix.EIO, "the log lacks the refused record")
		harness.Run(t, "lost-writes", "accept", cluster.GetMount(0, name)).RequireSuccess(t)
		require.Equal(t, strings.Repeat("record\n", int(acceptedBytes.Load())/len("record\n")), readFile(t, cluster.GetMount(0, name)))
	}
}

func TestCleanStopOutlastsAnOutageOfTheStore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Store: "builtin"})
	node, replica := cluster.GetNode(0), cluster.GetReplica(0)
	startIdleScript(t, `open(F, ">", $ARGV[0]) and syswrite(F, "buffered") or die;`, cluster.GetMount(0, "file"))
	replica.Pause()
	require.NoError(t, node.Signal(syscall.SIGTERM))
	time.Sleep(12 * time.Second)
	replica.Resume()
	requireCleanExit(t, node)
	harness.Run(t, "lost-writes", "accept", cluster.GetMount(1, "file")).RequireSuccess(t)
	require.Equal(t, "buffered", readFile(t, cluster.GetMount(1, "file")))
}

// startIdleScript returns once another process has run a Perl script on path. That process then keeps its descriptors and
// mappings. A descriptor of this process would be flushed by each fork and exec of a parallel test.
func startIdleScript(t *testing.T, script, path string) {
	writer := exec.CommandContext(t.Context(), "perl", "-e", script+`syswrite(STDOUT, "."); sleep`, path)
	output, err := writer.StdoutPipe()
	require.NoError(t, errors.Join(err, writer.Start()))
	go func() { _ = writer.Wait() }() // The end of the test kills it.
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
}

func fillVolume(t *testing.T, mount string) {
	for _, size := range []int{1 << 20, 4 << 10} {
		for index := 0; ; index++ {
			if err := os.WriteFile(fmt.Sprint(mount, "/filler-", size, "-", index), make([]byte, size), 0o600); err != nil {
				require.ErrorIs(t, err, unix.ENOSPC)
				break
			}
		}
	}
}

func TestStopWaitsForBlocksForDirtyPages(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: 32 << 20})
	oldContent := string(make([]byte, 1<<20))
	testfs.WriteFile(t, cluster.GetMount(0, "file"), oldContent)
	fillVolume(t, cluster.GetMount(1))
	startIdleScript(t, storeToMappingScript, cluster.GetMount(0, "file"))
	node := cluster.GetNode(0)
	require.NoError(t, node.Signal(syscall.SIGTERM))
	waitForLogText(t, node, "keeping them and retrying")
	testfs.RunScript(t, cluster.GetMount(1), "rm filler-*")
	node.WaitForExit()
	require.NotContains(t, node.ReadLog(), "were not published")
	require.NotEqual(t, oldContent[:64], readFile(t, cluster.GetMount(1, "file"))[1<<20-64:])
}

// storeToMappingScript maps 1 MiB of the file that is its argument, closes it, and has the kernel store to the mapping.
var storeToMappingScript = fmt.Sprintf(`open(F, "+<", $ARGV[0]) or die; $address = syscall(%d, 0, 1 << 20, 3, 1, fileno(F), 0); $address != -1 or die;
	close(F) or die; open(R, "<", "/dev/urandom") or die; syscall(%d, fileno(R), $address, 1 << 20) == 1 << 20 or die;`, unix.SYS_MMAP, unix.SYS_READ)

func TestStoresToAHoleOfAFullVolumeFailInTheirProgram(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, DiskSize: 32 << 20})
	testfs.RunScript(t, cluster.GetMount(0), "truncate -s 1M file")
	fillVolume(t, cluster.GetMount(0))
	require.EqualValues(t, unix.EFAULT, harness.RunProgram(t, nil, "perl", "-e", storeToMappingScript, cluster.GetMount(0, "file")).ExitCode)
	require.NotContains(t, cluster.GetNode(0).ReadLog(), "were not published")
}

func TestStopLeavesTheSuccessorsMount(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	writeFile(t, cluster.GetMount(0, "file"), "content")
	cluster.Run("snapshot", "create", "saved").RequireSuccess(t)
	for _, flags := range [][]string{nil, {"--snapshot", "saved"}} {
		mount := harness.CreateDirectory(t)
		old := startMount(t, cluster, mount, flags...)
		testfs.OpenInProcess(t, mount+"/file", unix.O_RDONLY)
		harness.RunProgram(t, nil, "fusermount3", "-u", "-z", mount).RequireSuccess(t)
		startMount(t, cluster, mount)
		old.Terminate()
		require.Equal(t, "content", readFile(t, mount+"/file"))
	}
}

func TestCleanRestartNeverExposesTheUnderlyingDirectory(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	unit := readFile(t, filepath.Join(harness.GetModuleRoot(t), "packaging/systemd/leasefs-mount@.service"))
	unitFlags := strings.Fields(regexp.MustCompile(`(?m)^ExecStart=/usr/bin/leasefs mount (.*)--config \S+ %f$`).FindStringSubmatch(unit)[1])
	unitMount := harness.CreateDirectory(t)
	for mount, node := range map[string]*harness.Process{cluster.GetMount(0): cluster.GetNode(0), unitMount: startMount(t, cluster, unitMount, unitFlags...)} {
		node.Terminate()
		requireCleanExit(t, node)
		require.ErrorIs(t, os.WriteFile(mount+"/result", nil, 0o600), unix.ENOTCONN)
	}
	cluster.Up()
	startMount(t, cluster, unitMount, unitFlags...)
	writeFile(t, unitMount+"/result", "saved")
	require.Equal(t, "saved", readFile(t, cluster.GetMount(0, "result")))
	cluster.Down()
	mounts, err := mountpoint.ListUnder(cluster.Directory)
	require.NoError(t, err)
	require.Empty(t, mounts)
}
