package posix

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel suspends writeback during a truncation, so after the recall of a dirty page it waits for other nodes only after its reply.

func TestTruncationWithADirtyPageWaitsForASlowReader(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "f"), make([]byte, 2*pageBytes))
	file := testfs.OpenFile(t, cluster.GetMount(0, "f"), unix.O_RDWR)
	mapping := testfs.MapFile(t, file, pageBytes, unix.MAP_SHARED)
	kernelSize := getSizeOfPausedReader(t, cluster, func() error {
		return errors.Join(testfs.CopyInKernel(mapping, []byte("stored")), file.Truncate(pageBytes))
	})
	require.Equal(t, pageBytes, kernelSize, "FIONREAD")
}

// truncateBesideBufferedAppend has node 1 buffer the append "old". Node 0 then stores "x" to its mapping of that file and
// truncates it to size. The test must not be parallel, because another test's exec would close a copy of the descriptor, and so
// publish the append.
func truncateBesideBufferedAppend(t *testing.T, size int) (truncator, appender *os.File) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	files := openSharedAppenders(t, cluster.GetMount(0), cluster.GetMount(1))
	mapping := testfs.MapFile(t, files[0], 1, unix.MAP_SHARED)
	_, err := files[1].WriteString("old")
	require.NoError(t, errors.Join(err, testfs.CopyInKernel(mapping, []byte("x")), files[0].Truncate(int64(size))))
	return files[0], files[1]
}

func TestTruncationWithADirtyPageRemovesBufferedAppends(t *testing.T) {
	for _, size := range []int{1, len(sharedAppendContent)} {
		for _, laterAppend := range []string{"", "new"} {
			t.Run(fmt.Sprintf("size %d, then %d bytes", size, len(laterAppend)), func(t *testing.T) {
				_, appender := truncateBesideBufferedAppend(t, size)
				require.NoError(t, errors.Join(ignoreLength(appender.WriteString(laterAppend)), appender.Sync()))
				testfs.RequireContent(t, appender.Name(), "x"+sharedAppendContent[1:size]+laterAppend)
			})
		}
	}
}

func TestTruncationWithADirtyPageLowersTheKernelSizeOfAnAppender(t *testing.T) {
	truncator, appender := truncateBesideBufferedAppend(t, len(sharedAppendContent))
	_, err := appender.Seek(0, io.SeekStart)
	require.NoError(t, errors.Join(err, truncator.Sync()))
	kernelSize, err := unix.IoctlGetInt(int(appender.Fd()), unix.TIOCINQ)
	require.NoError(t, err)
	require.Len(t, sharedAppendContent, kernelSize, "FIONREAD")
}

func TestExtensionWithADirtyPageIncludesBufferedAppends(t *testing.T) {
	_, appender := truncateBesideBufferedAppend(t, len(sharedAppendContent)+4)
	require.NoError(t, appender.Sync())
	testfs.RequireContent(t, appender.Name(), "x"+sharedAppendContent[1:]+"old\x00")
}

// The release for the reader must outlast the truncation's wait for the lease of the appender.
func TestTruncationWithADirtyPageBesideAPausedAppender(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	files := openSharedAppenders(t, cluster.GetMount(0), cluster.GetMount(1))
	mapping := testfs.MapFile(t, files[0], 1, unix.MAP_SHARED)
	require.NoError(t, errors.Join(ignoreLength(files[1].WriteString("old")), testfs.CopyInKernel(mapping, []byte("x"))))
	cluster.GetNode(1).Pause()
	defer cluster.GetNode(1).Resume()
	testfs.RunConcurrently(t, 2, func(index int) error {
		if index == 0 {
			return files[0].Truncate(1)
		}
		time.Sleep(100 * time.Millisecond)
		_, err := os.Stat(cluster.GetMount(2, "f"))
		return err
	})
	testfs.RequireContent(t, cluster.GetMount(2, "f"), "x")
}

// truncateDuringOutage stores "x" to a mapping of the content "aaaa", and calls truncate while the store is paused. It returns
// the content on another node, and the errors of a concurrent close and a later fsync.
// Before Linux 6.16, the close leaves the page in the queue that the truncation has suspended, and the outage makes the node drop it.
func truncateDuringOutage(t *testing.T, mode os.FileMode, truncate func(*os.File) error) (string, error) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Store: "builtin"})
	file, err := os.OpenFile(cluster.GetMount(0, "f"), os.O_RDWR|os.O_CREATE|os.O_TRUNC, mode)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, errors.Join(ignoreLength(file.WriteString("aaaa")), file.Sync()))
	duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, errors.Join(err, testfs.CopyInKernel(testfs.MapFile(t, file, 1, unix.MAP_SHARED), []byte("x"))))
	replica := cluster.GetReplica(0)
	replica.Pause()
	var closeErr error
	testfs.RunConcurrently(t, 3, func(index int) error {
		switch index {
		case 0:
			return truncate(file)
		case 1:
			time.Sleep(200 * time.Millisecond)
			closeErr = unix.Close(duplicate)
			return nil
		}
		time.Sleep(10 * time.Second)
		replica.Resume()
		return nil
	})
	syncErr := file.Sync()
	content, err := os.ReadFile(cluster.GetMount(1, "f"))
	require.NoError(t, err)
	return string(content), errors.Join(closeErr, syncErr)
}

func TestTruncationDuringAnOutageKeepsMappedStores(t *testing.T) {
	content, err := truncateDuringOutage(t, 0o666, func(file *os.File) error { return file.Truncate(2) })
	require.NoError(t, err)
	require.Equal(t, "xa", content)
}

// With an execute bit, truncate(2) first waits for the store to exclude a running program.
func TestTruncationOfAnExecutableByPathDuringAnOutageKeepsMappedStores(t *testing.T) {
	content, err := truncateDuringOutage(t, 0o755, func(file *os.File) error { return os.Truncate(file.Name(), 2) })
	require.NoError(t, err)
	require.Equal(t, "xa", content)
}

func TestTruncatingOpenBesideADirtyPageRemovesBufferedAppends(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	files := openSharedAppenders(t, cluster.GetMount(0), cluster.GetMount(1))
	mapping := testfs.MapFile(t, files[0], 1, unix.MAP_SHARED)
	require.NoError(t, errors.Join(ignoreLength(files[1].WriteString("old")), testfs.CopyInKernel(mapping, []byte("x"))))
	descriptor, err := unix.Open(files[0].Name(), unix.O_WRONLY|unix.O_TRUNC, 0) // Package os would repeat the call after EINTR.
	require.NoError(t, err)
	require.NoError(t, errors.Join(ignoreLength(unix.Write(descriptor, []byte("new"))), unix.Close(descriptor), files[1].Sync()))
	testfs.RequireContent(t, files[1].Name(), "new")
}

func TestStoppedTruncationFailsIfItsNodeDies(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "f"), make([]byte, 2*pageBytes))
	testfs.OpenFile(t, cluster.GetMount(2, "f"), unix.O_RDONLY)
	writer := testfs.OpenFile(t, cluster.GetMount(1, "f"), unix.O_WRONLY)
	file := testfs.OpenFile(t, cluster.GetMount(0, "f"), unix.O_RDWR)
	mapping, err := unix.Mmap(int(file.Fd()), 0, pageBytes, unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, errors.Join(err, testfs.CopyInKernel(mapping, []byte("stored"))))
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	cluster.GetNode(2).Pause()
	defer cluster.GetNode(2).Resume()
	results := make(chan error, 1)
	go func() { results <- unix.Ftruncate(int(file.Fd()), pageBytes) }()
	time.Sleep(300 * time.Millisecond)
	require.Eventually(t, func() bool { // Each stat recalls the page.
		info, err := writer.Stat()
		return err == nil && info.Size() == pageBytes
	}, testfs.Timeout, time.Millisecond)
	time.Sleep(300 * time.Millisecond)
	require.Empty(t, results)
	cluster.GetNode(0).Kill()
	require.ErrorIs(t, <-results, unix.EIO)
}

// The handler outlasts the abort, and a recall then blocks it.
func TestAbortedTruncationLeavesTheNextCallAlone(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "f"), make([]byte, 2*pageBytes))
	testfs.OpenFile(t, cluster.GetMount(2, "f"), unix.O_RDONLY)
	writer, file := testfs.OpenFile(t, cluster.GetMount(1, "f"), unix.O_WRONLY), testfs.OpenFile(t, cluster.GetMount(0, "f"), unix.O_RDWR)
	require.NoError(t, testfs.CopyInKernel(testfs.MapFile(t, file, pageBytes, unix.MAP_SHARED), []byte("stored")))
	cluster.GetNode(2).Pause()
	defer cluster.GetNode(2).Resume()
	testfs.RunConcurrently(t, 2, func(index int) error {
		if index == 1 {
			time.Sleep(700 * time.Millisecond)
			_ = unix.Unmount(cluster.GetMount(0), unix.MNT_FORCE) // It aborts the connection of a busy mount.
			time.Sleep(100 * time.Millisecond)
			go writer.Stat() //nolint:errcheck // It can wait for the end of node 0.
			return nil
		}
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := unix.Ftruncate(int(file.Fd()), pageBytes); !errors.Is(err, unix.ECONNABORTED) {
			return fmt.Errorf("the truncation was not aborted: %w", err)
		}
		start := time.Now()
		if err := unix.Nanosleep(&unix.Timespec{Sec: 1}, nil); !errors.Is(err, unix.EINTR) && (err != nil || time.Since(start) > 3*time.Second) {
			return fmt.Errorf("nanosleep took %v: %w", time.Since(start), err)
		}
		return nil
	})
}

// Two nodes resize a file in turn, and the other one then stores to its last byte. Both also hold the kernel's lock of it in other calls.
func TestStoresAfterRemoteResizesAreKept(t *testing.T) {
	testfs.NewSuite(t, 2).RunWithRoundTimeout("beside local calls", func(t *testing.T, a, b string, startRound func()) {
		const headerBytes, roundCount = 64, 60
		expected := make([]byte, headerBytes)
		testfs.WriteFile(t, a+"/f", expected)
		var files [2]*os.File
		var mappings [2][]byte
		var steps []func() error
		for node, directory := range []string{a, b} {
			file, link := testfs.OpenFile(t, directory+"/f", unix.O_RDWR), fmt.Sprint(directory, "/link", node)
			files[node], mappings[node] = file, testfs.MapFile(t, file, 4*pageBytes, unix.MAP_SHARED)
			steps = append(steps,
				func() error { return testfs.CopyInKernel(mappings[node], []byte{0}) },
				func() error { return ignoreLength(file.WriteAt([]byte{0}, 1)) },
				func() error { return errors.Join(file.Chmod(0o600), os.Link(file.Name(), link), os.Remove(link)) },
				func() error { return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_ZERO_RANGE, 2, 1) })
		}
		runBesideLoad(t, func() error {
			return repeatCall(roundCount, func(round int) error {
				startRound()
				resizer, size := round%2, len(expected)+100
				if round%3 == 0 {
					if err := unix.Ftruncate(int(files[resizer].Fd()), int64(size+pageBytes)); err != nil {
						return err
					}
				}
				expected = slices.Concat(expected, make([]byte, 99), []byte("s"))
				return errors.Join(unix.Ftruncate(int(files[resizer].Fd()), int64(size)), testfs.CopyInKernel(mappings[1-resizer][size-1:], []byte("s")))
			})
		}, steps...)
		testfs.RequireContent(t, a+"/f", expected)
	})
}

// A thread extends a mapped file, and then computes. The next holder of the kernel's lock is a write that waits for its buffer.
func TestExtensionByAComputingThreadDoesNotDelayARemoteWrite(t *testing.T) {
	target, source := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}), harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	testfs.WriteFile(t, source.GetMount(0, "f"), "s")
	buffer := testfs.MapFile(t, testfs.OpenFile(t, source.GetMount(0, "f"), unix.O_RDONLY), 1, unix.MAP_PRIVATE)
	file, mapping := mapShortFile(t, target.GetMount(0, "f"))
	remote := testfs.OpenFile(t, target.GetMount(1, "f"), unix.O_WRONLY)
	require.NoError(t, testfs.CopyInKernel(mapping, []byte("m")))
	source.GetNode(0).Pause()
	var isExtended, isWritten atomic.Bool
	var writeDuration time.Duration
	testfs.RunConcurrently(t, 3, func(index int) (err error) {
		if index == 0 {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			err = unix.Ftruncate(int(file.Fd()), sizeAfterExtension)
			for isExtended.Store(true); !isWritten.Load(); {
			}
			return err
		}
		for !isExtended.Load() {
			runtime.Gosched()
		}
		if index == 1 {
			return ignoreLength(file.WriteAt(buffer, 2*pageBytes))
		}
		defer source.GetNode(0).Resume()
		defer isWritten.Store(true)
		time.Sleep(100 * time.Millisecond)
		start := time.Now()
		_, err = remote.WriteAt([]byte("w"), tailOffset)
		writeDuration = time.Since(start)
		return err
	})
	require.Less(t, writeDuration, 4*time.Second)
}
