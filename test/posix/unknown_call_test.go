package posix

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

const opVectorRead = 1

// runWithOverwrittenEntry has submit call afterSubmit, which clears the queue before the paused node can read it.
func runWithOverwrittenEntry(t *testing.T, node *harness.Process, submit func(ring *uring.Ring, afterSubmit func()) (int, error)) (int, error) {
	ring := requireRing(t)
	entries, err := unix.Mmap(int(ring.Descriptor), uring.EntriesOffset, unix.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(entries)) }()
	node.Pause()
	defer node.Resume()
	return submit(ring, func() {
		clear(entries)
		node.Resume()
	})
}

// requireRing also locks the test to its thread.
func requireRing(t *testing.T) *uring.Ring {
	ring, err := uring.Open()
	if errors.Is(err, uring.ErrUnavailable) {
		t.Skip(err)
	}
	require.NoError(t, err)
	runtime.LockOSThread()
	t.Cleanup(func() {
		ring.Close()
		runtime.UnlockOSThread()
	})
	return ring
}

func TestRingWritesWithOverwrittenEntries(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	prepareWrite := func(t *testing.T, name string, openFlags int) transfer {
		testfs.WriteFile(t, cluster.GetMount(0, name), "12")
		write := describeWrite(t, testfs.OpenFile(t, cluster.GetMount(0, name), unix.O_WRONLY|openFlags), "A", 1)
		testfs.Append(t, cluster.GetMount(1, name), "remote")
		return write
	}
	submit := func(t *testing.T, write transfer) error {
		_, err := runWithOverwrittenEntry(t, cluster.GetNode(0), func(ring *uring.Ring, afterSubmit func()) (int, error) {
			write.entryFlags, write.afterSubmit = forceWorker, afterSubmit
			return write.runOn(ring)
		})
		return err
	}
	t.Run("RWF_APPEND", func(t *testing.T) {
		write := prepareWrite(t, "append", 0)
		write.flags = unix.RWF_APPEND
		if err := submit(t, write); err != nil {
			require.ErrorIs(t, err, unix.EAGAIN)
			require.NoError(t, submit(t, write))
		}
		testfs.RequireContent(t, write.file.Name(), "12remoteA")
	})
	t.Run("an overwrite at the old size", func(t *testing.T) {
		write := prepareWrite(t, "overwrite", 0)
		write.offset = 2
		if err := submit(t, write); err != nil {
			require.ErrorIs(t, err, unix.EAGAIN)
			require.NoError(t, submit(t, write))
		}
		testfs.RequireContent(t, write.file.Name(), "12Aemote")
	})
	t.Run("offset -1", func(t *testing.T) {
		write := prepareWrite(t, "position", 0)
		_, err := write.file.Seek(0, io.SeekEnd)
		require.NoError(t, err)
		write.offset = -1
		require.NoError(t, submit(t, write))
		expected := "12remoteAA"
		if err := submit(t, write); err != nil {
			require.ErrorIs(t, err, unix.ESPIPE)
			expected = "12remoteA"
		}
		testfs.RequireContent(t, write.file.Name(), expected)
	})
	t.Run("a repeated offset", func(t *testing.T) {
		write := prepareWrite(t, "repeated", 0)
		require.NoError(t, errors.Join(submit(t, write), submit(t, write)))
		testfs.RequireContent(t, write.file.Name(), "1Aremote")
	})
	t.Run("RWF_NOAPPEND", func(t *testing.T) {
		write := prepareWrite(t, "no-append", unix.O_APPEND)
		write.flags = unix.RWF_NOAPPEND
		var violation error
		if err := submit(t, write); err != nil {
			require.ErrorIs(t, err, unix.EOPNOTSUPP)
		} else if testfs.GetDescriptorStat(t, write.file).Size != int64(len("1Aremote")) {
			testfs.RequireContent(t, write.file.Name(), "12remoteA")
			violation = errors.New("the write was appended")
		}
		knownbug.ExpectIntermittentFailure(t, violation)
	})
}

func TestAppendFlagKeepsRemoteAppends(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for _, length := range []int{1, 3 * mib} {
		suite.Run(fmt.Sprint(length, " bytes"), func(t *testing.T, a, b string) {
			testfs.WriteFile(t, a+"/f", "12")
			file, data := testfs.OpenFile(t, a+"/f", unix.O_WRONLY), testfs.GenerateBytes(1, length)
			testfs.Append(t, b+"/f", "remote")
			_, err := unix.Pwritev2(int(file.Fd()), [][]byte{data}, 0, unix.RWF_APPEND)
			require.NoError(t, errors.Join(err, file.Close()))
			testfs.RequireContent(t, b+"/f", "12remote"+string(data))
		})
	}
}

// describeVectorRead returns a read of path into 1024 buffers that are not aligned, and the memory of each.
func describeVectorRead(t *testing.T, path string, bufferBytes int) (entry uring.Entry, buffers [][]byte) {
	const bufferCount, stride = 1024, 8 * kib
	memory := allocateAligned(t, bufferCount*stride)
	vector := unsafe.Slice((*unix.Iovec)(unsafe.Pointer(&allocateAligned(t, bufferCount*unix.SizeofIovec)[0])), bufferCount)
	for index := range vector {
		buffers = append(buffers, memory[index*stride+16:][:bufferBytes])
		vector[index] = unix.Iovec{Base: &buffers[index][0], Len: uint64(bufferBytes)}
	}
	descriptor := uint32(testfs.OpenFile(t, path, unix.O_RDONLY).Fd())
	return uring.Entry{Opcode: opVectorRead, Descriptor: descriptor, Buffer: uint64(uintptr(unsafe.Pointer(&vector[0]))), Length: bufferCount}, buffers
}

// legacyWriterSource appends "AB" to descriptor 3 with the pwritev2 of i386, and repeats that after EINTR. Its exit code is the errno.
const legacyWriterSource = `
.globl _start
_start:	mov $379, %eax; mov $3, %ebx; mov $vector, %ecx; mov $1, %edx; mov $0, %esi; mov $0, %edi; mov $0x10, %ebp; int $0x80
	cmp $-4, %eax; je _start
	mov $0, %edi; neg %eax; cmovns %eax, %edi; mov $60, %eax; syscall
vector:	.long data, 2
data:	.ascii "AB"
`

func TestAppendFlagOfInt80InA64BitProgram(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "gcc")
	if runtime.GOARCH != "amd64" {
		t.Skip("int 0x80 needs x86-64")
	}
	testfs.NewSuite(t, 2).Run("RWF_APPEND", func(t *testing.T, a, b string) {
		directory := t.TempDir()
		testfs.WriteFile(t, directory+"/writer.s", legacyWriterSource)
		testfs.RunScript(t, directory, "gcc -static -nostdlib -o writer writer.s")
		testfs.WriteFile(t, a+"/f", "123")
		writer := exec.CommandContext(t.Context(), directory+"/writer")
		writer.ExtraFiles = []*os.File{testfs.OpenFile(t, a+"/f", unix.O_WRONLY)}
		testfs.Append(t, b+"/f", "remote")
		err := writer.Run()
		if writer.ProcessState != nil && writer.ProcessState.Sys().(syscall.WaitStatus).Signal() == unix.SIGSEGV {
			t.Skip("the kernel lacks i386 emulation")
		}
		require.NoError(t, err)
		testfs.RequireContent(t, b+"/f", "123remoteAB")
	})
}
