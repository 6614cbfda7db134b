package posix

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// readStatusField returns the number after name in /proc/PID/status.
func readStatusField(t *testing.T, node *harness.Process, name string) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	require.NoError(t, err)
	value, err := strconv.Atoi(string(regexp.MustCompile(name + `:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	return value
}

func TestCallerValuesDoNotSizeAllocations(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	run := func(name string, appendByte func(t *testing.T, file *os.File)) {
		t.Run(name, func(t *testing.T) {
			file := testfs.OpenFile(t, cluster.GetMount(0, name), unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND)
			before := readStatusField(t, cluster.GetNode(0), "VmHWM")
			appendByte(t, file)
			testfs.RequireContent(t, file.Name(), "A")
			require.Less(t, (readStatusField(t, cluster.GetNode(0), "VmHWM")-before)*kib, 256*mib, "growth of the node's peak memory")
		})
	}
	run("the count of io_submit", func(t *testing.T, file *os.File) {
		const blockCount, bufferCount, opVectorWrite = 1 << 15, 1024, 8
		words := unsafe.Slice((*uint64)(unsafe.Pointer(&allocateAligned(t, mib)[0])), mib/8)
		getAddress := func(word *uint64) uint64 { return uint64(uintptr(unsafe.Pointer(word))) }
		data, block, invalid, vector, pointers := &words[0], words[8:16], words[16:24], words[24:][:2*bufferCount], words[4096:][:blockCount]
		*data, vector[0], vector[1] = 'A', getAddress(data), 1
		block[2], block[3], block[4] = opVectorWrite|uint64(file.Fd())<<32, getAddress(&vector[0]), bufferCount
		invalid[2] = 0xffff // The kernel stops at this opcode.
		for index := range pointers {
			pointers[index] = getAddress(&block[0])
		}
		pointers[1] = getAddress(&invalid[0])
		var aioContext uintptr
		_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, blockCount/16, uintptr(unsafe.Pointer(&aioContext)), 0)
		require.Zero(t, errno)
		defer unix.Syscall(unix.SYS_IO_DESTROY, aioContext, 0, 0) //nolint:errcheck // It fails only for an invalid context.
		submittedCount, _, _ := unix.Syscall(unix.SYS_IO_SUBMIT, aioContext, blockCount, uintptr(unsafe.Pointer(&pointers[0])))
		require.EqualValues(t, 1, submittedCount)
	})
	run("the length of a ring's mapping", func(t *testing.T, file *os.File) {
		ring := requireRing(t)
		mapping, err := unix.Mmap(int(ring.Descriptor), uring.EntriesOffset, 1<<40, unix.PROT_READ, unix.MAP_SHARED)
		if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EFAULT) || errors.Is(err, unix.ENXIO) {
			t.Skipf("the kernel refuses the mapping: %v", err)
		}
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Munmap(mapping)) }()
		_, err = describeWrite(t, file, "A", 0).runOn(ring)
		require.NoError(t, err)
	})
}

func TestIdleReaderOfManyGrowingFilesNeedsFewThreads(t *testing.T) {
	const fileCount = 1000
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	var writers []*os.File
	for index := range fileCount {
		writers = append(writers, testfs.OpenFile(t, cluster.GetMount(0, strconv.Itoa(index)), unix.O_CREAT|unix.O_WRONLY))
		testfs.OpenFile(t, cluster.GetMount(1, strconv.Itoa(index)), unix.O_RDONLY)
	}
	var peakCount int
	testfs.RepeatDuring(t, func() error {
		peakCount = max(peakCount, readStatusField(t, cluster.GetNode(1), "Threads"))
		time.Sleep(20 * time.Millisecond)
		return nil
	}, func() (err error) {
		for _, writer := range writers {
			_, writeErr := writer.WriteString("line\n")
			err = errors.Join(err, writeErr)
		}
		time.Sleep(7 * time.Second) // The background publication notifies the reader of all files at once.
		for _, writer := range writers {
			err = errors.Join(err, writer.Close())
		}
		return err
	})
	t.Log("peak number of threads:", peakCount)
	require.Less(t, peakCount, fileCount/4)
}

// The node keeps reading one request a second to receive interrupts, and the kernel offers no way to skip a large one.
func TestBlockedLargeWritesStopGrowing(t *testing.T) {
	const writerCount = 40
	knownbug.ExpectViolationInAttempts(t, "E45", "the node grew by", 3, func(t *testing.T) error {
		cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Env: []string{"LEASEFS_MEMORY_LIMIT=32MiB"}})
		var files []*os.File
		for index := range writerCount {
			files = append(files, testfs.OpenFile(t, cluster.GetMount(0, strconv.Itoa(index)), unix.O_CREAT|unix.O_WRONLY))
			testfs.WriteAt(t, files[index], 0, "x")
		}
		var writers sync.WaitGroup
		defer writers.Wait()
		cluster.GetReplica(0).Pause()
		defer cluster.GetReplica(0).Resume()
		time.Sleep(3 * time.Second) // The node's caches expire.
		data := []byte(strings.Repeat("x", mib))
		for _, file := range files {
			writers.Go(func() { _, _ = file.Write(data) }) // The store can revoke the lease.
		}
		time.Sleep(2 * time.Second)
		before := readStatusField(t, cluster.GetNode(0), "VmRSS")
		time.Sleep(6 * time.Second)
		var violation error
		if growth := (readStatusField(t, cluster.GetNode(0), "VmRSS") - before) * kib; growth > 3*mib {
			violation = fmt.Errorf("the node grew by %d bytes in 6 s after blocked calls had used their share", growth)
		}
		return violation
	})
}

func TestOpenListingsShareAPartOfTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const listingCount, nameCount = 400, 1000
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Env: []string{"LEASEFS_MEMORY_LIMIT=32MiB"}})
	addName := func(index int) error { return os.Symlink("target", cluster.GetMount(0, fmt.Sprintf("%0250d", index))) }
	testfs.RunConcurrently(t, nameCount, func(index int) error { return addName(listingCount + index) })
	var listings []*os.File
	var before int
	for index := range listingCount {
		if index == listingCount/4 { // The heap has reached its working size.
			before = readStatusField(t, cluster.GetNode(0), "VmRSS")
		}
		require.NoError(t, addName(index)) // Listings of an unchanged directory share their pages.
		listings = append(listings, testfs.OpenFile(t, cluster.GetMount(0), unix.O_RDONLY))
		_, err := listings[index].Readdirnames(1)
		require.NoError(t, err)
	}
	growth := (readStatusField(t, cluster.GetNode(0), "VmRSS") - before) * kib
	t.Log("growth in MiB:", growth/mib)
	require.Less(t, growth, 50*mib, "the pages of these listings have 75 MiB")
	remaining, err := listings[listingCount-1].Readdirnames(0)
	require.NoError(t, err)
	require.Len(t, remaining, nameCount+listingCount-1)
}
