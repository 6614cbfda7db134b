package promises

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// startTask runs task in the background. The channel gets its result.
func startTask[Result any](task func() Result) <-chan Result {
	results := make(chan Result, 1)
	go func() { results <- task() }()
	return results
}

func readKernelSize(t *testing.T, file *os.File) uint64 {
	var status unix.Statx_t
	require.NoError(t, unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status))
	return status.Size
}

// spliceFrom returns what one sendfile copies from offset on, or its error.
func spliceFrom(destination, source *os.File, offset int64) string {
	if _, err := unix.Sendfile(int(destination.Fd()), int(source.Fd()), &offset, 1<<20); err != nil {
		return err.Error()
	}
	content, _ := os.ReadFile(destination.Name()) // The caller compares it.
	return string(content)
}

// P2: the kernel sends no request for a transfer that starts at its own size of the file.
func TestTransfersOfAPausedNodeDoNotEndAtTheOldSize(t *testing.T) {
	t.Parallel()
	cluster, file, _ := mapOldContent(t)
	local, copied := testfs.OpenFile(t, t.TempDir()+"/copy", unix.O_CREAT|unix.O_WRONLY), testfs.OpenFile(t, cluster.GetMount(1, "copy"), unix.O_CREAT|unix.O_WRONLY)
	require.NoError(t, copied.Sync())
	cluster.GetNode(1).Pause()
	testfs.WriteFile(t, cluster.GetMount(0, "f"), "newer")
	spliced := startTask(func() string { return spliceFrom(local, file, int64(len("old"))) })
	copiedCount := startTask(func() int {
		count, _ := unix.CopyFileRange(int(file.Fd()), new(int64(len("old"))), int(copied.Fd()), nil, 100, 0) // An error is -1.
		return count
	})
	time.Sleep(200 * time.Millisecond)
	cluster.GetNode(1).Resume()
	require.Contains(t, []string{"er", unix.EIO.Error()}, <-spliced)
	require.Contains(t, []int{len("er"), -1}, <-copiedCount)
}

// The calls wait in the kernel while its size is raised. The node keeps its lease, because the whole store is paused.
func TestRaisedSizeReachesNoProgram(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	files := map[string]*os.File{}
	for _, name := range []string{"spliced", "sought", "appended", "idle", "writable"} {
		testfs.WriteFile(t, cluster.GetMount(0, name), "old")
		files[name] = testfs.OpenFile(t, cluster.GetMount(0, name), unix.O_RDONLY)
	}
	require.Equal(t, "old", spliceFrom(testfs.OpenFile(t, t.TempDir()+"/copy", unix.O_CREAT|unix.O_WRONLY), files["spliced"], 0))
	local, appender := testfs.OpenFile(t, t.TempDir()+"/copy", unix.O_CREAT|unix.O_WRONLY), testfs.OpenFile(t, cluster.GetMount(0, "writable"), unix.O_WRONLY|unix.O_APPEND)
	cluster.GetReplica(0).Pause()
	for _, name := range []string{"spliced", "sought", "appended", "idle"} {
		harness.WaitUntil(t, "the raise of the size of "+name, func() bool { return readKernelSize(t, files[name]) > 1<<32 })
	}
	appendByte := func(file *os.File) int64 {
		_, _ = file.WriteString("+") // The position shows a failure.
		position, _ := file.Seek(0, io.SeekCurrent)
		return position
	}
	spliced := startTask(func() string { return spliceFrom(local, files["spliced"], 0) })
	end := startTask(func() int64 {
		end, _ := files["sought"].Seek(0, io.SeekEnd)
		return end
	})
	positions := []<-chan int64{startTask(func() int64 { return appendByte(appender) }), startTask(func() int64 {
		file, _ := os.OpenFile(cluster.GetMount(0, "appended"), os.O_WRONLY|os.O_APPEND, 0)
		defer file.Close()
		return appendByte(file)
	})}
	readableCount, err := unix.IoctlGetInt(int(files["idle"].Fd()), unix.TIOCINQ)
	time.Sleep(200 * time.Millisecond)
	cluster.GetReplica(0).Resume()
	require.NoError(t, err)
	require.Equal(t, len("old"), readableCount)
	require.Equal(t, "old", <-spliced)
	require.EqualValues(t, len("old"), <-end)
	for _, position := range positions {
		require.EqualValues(t, len("old+"), <-position)
	}
	harness.WaitUntil(t, "the true size of an idle file", func() bool { return readKernelSize(t, files["idle"]) == uint64(len("old")) })
}

const dirtyPageCount = 4096

// startDirtyMapper returns an interpreter on node 0 that has stored "d" to each page of its mapping, at $address, of the file f.
// The last result has that file open.
func startDirtyMapper(t *testing.T) (_ *harness.Cluster, mapper, reader *testfs.Interpreter) {
	testfs.SkipWithoutPrograms(t, "perl")
	cluster, length := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}), dirtyPageCount*os.Getpagesize()
	testfs.WriteFile(t, cluster.GetMount(1, "f"), bytes.Repeat([]byte("o"), length))
	mapper = startPerlInterpreter(t, cluster.GetMount(0))
	reader = testfs.StartShell(t, cluster.GetMount(0))
	require.Empty(t, reader.Execute(`exec 9<"$1/f"`))
	require.Empty(t, mapper.Execute(fmt.Sprintf(`open(F, "+<$ARGV[0]/f") or die; $address = syscall(%d, 0, %d, 3, 1, fileno(F), 0); close(F); pipe(R, W); `+
		`for (0..%d) { syswrite(W, "d"); syscall(%d, fileno(R), $address + $_ * %d, 1) == 1 or die }`, unix.SYS_MMAP, length, dirtyPageCount-1, unix.SYS_READ, os.Getpagesize())))
	return cluster, mapper, reader
}

// The watchdog has no thread for each of these pages.
func TestKernelOfAPausedNodeServesNoneOfManyDirtyPages(t *testing.T) {
	t.Parallel()
	cluster, mapper, _ := startDirtyMapper(t)
	cluster.GetNode(0).Pause()
	testfs.WriteFile(t, cluster.GetMount(1, "f"), bytes.Repeat([]byte("n"), dirtyPageCount*os.Getpagesize()))
	loaded := startTask(func() string {
		return mapper.Execute(fmt.Sprintf(`for (1..16) { syscall(%d, 1, $address + ($_ * 251) * %d, 1) } print "\n"`, unix.SYS_WRITE, os.Getpagesize()))
	})
	time.Sleep(500 * time.Millisecond)
	cluster.GetNode(0).Resume()
	require.Empty(t, strings.Trim(<-loaded, "n"), "bytes from before another node's close")
}

func TestStoppedMapperLosesNothingInAStallOfTheStore(t *testing.T) {
	t.Parallel()
	cluster, mapper, reader := startDirtyMapper(t)
	isStopped := func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", reader.GetPID())) // The process can have exited.
		return strings.Contains(string(status), "tracing stop")
	}
	cluster.GetReplica(0).Pause()
	defer cluster.GetReplica(0).Resume()
	result := startTask(func() string {
		return mapper.Execute(`select(undef, undef, undef, 2.5); print mkdir("$ARGV[0]/new") ? "created\n" : "$!\n"`)
	})
	harness.WaitUntil(t, "the stop of the file's users", isStopped)
	time.Sleep(3500 * time.Millisecond) // The node forwards an interrupt after 3 s.
	require.NoError(t, unix.Kill(reader.GetPID(), unix.SIGTERM))
	harness.WaitUntil(t, "the delivery of a fatal signal", func() bool { return !isStopped() })
	cluster.GetReplica(0).Resume()
	require.Equal(t, "created", <-result)
	require.Equal(t, dirtyPageCount, strings.Count(testfs.ReadText(t, cluster.GetMount(1, "f")), "d"))
}
