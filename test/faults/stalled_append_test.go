package faults

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// startStoppedAppender starts a process that stops before appendSource, which is Perl code that writes 4 MiB from $address to L.
// The second half of that buffer is a mapping of the new file bufferPath. The process handles SIGUSR1.
func startStoppedAppender(t *testing.T, bufferPath, logPath, appendSource string) *harness.Process {
	testfs.SkipWithoutPrograms(t, "perl")
	testfs.WriteFile(t, bufferPath, make([]byte, 2<<20))
	appender := harness.StartProgram(t, nil, "perl", "-e", fmt.Sprintf(`open(B, "<", shift) and open(L, ">>", shift) or die;
		$address = syscall(%[1]d, 0, 4 << 20, 3, %[2]d, -1, 0); syscall(%[1]d, $address + (2 << 20), 2 << 20, 1, %[3]d, fileno(B), 0) != -1 or die;
		$SIG{USR1} = sub {}; kill("STOP", $$); %[4]s`,
		unix.SYS_MMAP, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, unix.MAP_PRIVATE|unix.MAP_FIXED, appendSource), bufferPath, logPath)
	harness.WaitUntil(t, "the appender stops", func() bool { return strings.Contains(readThreadFiles(appender.PID, "status"), "(stopped)") })
	return appender
}

// evictBufferAfterAdmission resumes appender, and returns once the node has faulted in its buffer, the kernel has dropped those
// pages again, and stall has returned. The store of cluster is paused meanwhile, so no piece has been written.
func evictBufferAfterAdmission(t *testing.T, cluster *harness.Cluster, appender *harness.Process, bufferPath string, stall func()) {
	isBufferResident := func() bool {
		_, mapping, _ := strings.Cut(readThreadFiles(appender.PID, "smaps"), bufferPath)
		return regexp.MustCompile(`Rss: *(\d+)`).FindStringSubmatch(mapping)[1] == "2048"
	}
	cluster.GetReplica(0).Pause()
	defer cluster.GetReplica(0).Resume()
	appender.Resume()
	harness.WaitUntil(t, "the node has faulted in the buffer", isBufferResident)
	testfs.Overwrite(t, bufferPath, 0, make([]byte, 2<<20))
	require.False(t, isBufferResident())
	stall()
}

func TestHandledSignalDoesNotCutAnAppendWithoutAQuorum(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	require.EqualValues(t, 4<<20, signalAppendWithoutAQuorum(t, cluster, cluster.GetMount(0, "log")))
}

// signalAppendWithoutAQuorum returns the size of the new file logPath after an append of 4 MiB. The store of cluster stops between
// two of its pieces.
func signalAppendWithoutAQuorum(t *testing.T, cluster *harness.Cluster, logPath string) int64 {
	const validityTimeout, interruptTimeout = 3 * time.Second, 4 * time.Second
	source := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	testfs.WriteFile(t, logPath, "")
	appender := startStoppedAppender(t, source.GetMount(0, "buffer"), logPath,
		fmt.Sprintf(`syscall(%d, fileno(L), $address, 4 << 20); close(L) or die`, unix.SYS_WRITE))
	isInFault := func() bool { return strings.Contains(readThreadFiles(appender.PID, "stack"), "filemap_fault") }
	evictBufferAfterAdmission(t, cluster, appender, source.GetMount(0, "buffer"), func() {
		source.GetReplica(0).Pause()
		time.Sleep(validityTimeout)
	})
	harness.WaitUntil(t, "a page fault between two pieces", isInFault)
	cluster.GetReplica(0).Pause()
	time.Sleep(validityTimeout)
	source.GetReplica(0).Resume()
	harness.WaitUntil(t, "the page fault ends", func() bool { return !isInFault() })
	require.NoError(t, appender.Signal(unix.SIGUSR1))
	time.Sleep(interruptTimeout)
	cluster.GetReplica(0).Resume()

	appender.WaitForExit()
	status, err := os.Stat(logPath)
	require.NoError(t, err)
	return status.Size()
}
