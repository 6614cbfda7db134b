package posix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

const opVectorRead = 1

// runWithOverwrittenEntry has submit call afterSubmit, which replaces the entry before the paused node can read it.
func runWithOverwrittenEntry(t *testing.T, node *harness.Process, replacement uring.Entry, submit func(ring *uring.Ring, afterSubmit func()) (int, error)) (int, error) {
	ring := requireRing(t)
	entries, err := unix.Mmap(int(ring.Descriptor), uring.EntriesOffset, unix.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(entries)) }()
	node.Pause()
	defer node.Resume()
	return submit(ring, func() {
		*(*uring.Entry)(unsafe.Pointer(&entries[0])) = replacement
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

// The program can replace a running entry with anything. That must not move the data of its write.
func TestRingWritesWithOverwrittenEntries(t *testing.T) {
	const opWrite = 23
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	for name, c := range map[string]struct {
		openFlags, offset int
		flags             uint32
		// replacement is an entry that is otherwise that of the write, if it is not nil.
		replacement *uring.Entry
		expected    unix.Errno
	}{
		"RWF_APPEND":                        {flags: unix.RWF_APPEND, expected: unix.EOPNOTSUPP},
		"RWF_NOAPPEND":                      {openFlags: unix.O_APPEND, offset: 1, flags: unix.RWF_NOAPPEND, expected: unix.EOPNOTSUPP},
		"an overwrite at the old size":      {offset: 2, expected: unix.EOPNOTSUPP},
		"offset -1":                         {offset: -1, expected: unix.EOPNOTSUPP},
		"RWF_APPEND replaced by its offset": {flags: unix.RWF_APPEND, replacement: &uring.Entry{Offset: 2}, expected: unix.EAGAIN},
		"RWF_NOAPPEND replaced by an append": {
			openFlags: unix.O_APPEND, offset: 1, flags: unix.RWF_NOAPPEND, replacement: &uring.Entry{}, expected: unix.EOPNOTSUPP,
		},
	} {
		t.Run(name, func(t *testing.T) {
			skipWithoutWriteFlags(t, int(c.flags))
			testfs.WriteFile(t, cluster.GetMount(0, name), "12")
			write := describeWrite(t, testfs.OpenFile(t, cluster.GetMount(0, name), unix.O_WRONLY|c.openFlags), "A", c.offset)
			testfs.Append(t, cluster.GetMount(1, name), "remote")
			var replacement uring.Entry
			if c.replacement != nil {
				replacement = uring.Entry{Opcode: opWrite, Descriptor: uint32(write.file.Fd()), Offset: c.replacement.Offset, Buffer: write.getAddress(), Length: 1}
			}
			_, err := runWithOverwrittenEntry(t, cluster.GetNode(0), replacement, func(ring *uring.Ring, afterSubmit func()) (int, error) {
				write.flags, write.entryFlags, write.afterSubmit = c.flags, forceWorker, afterSubmit
				return write.runOn(ring)
			})
			require.ErrorIs(t, err, c.expected)
			require.NoError(t, write.file.Sync())
			testfs.RequireContent(t, cluster.GetMount(1, name), "12remote")
		})
	}
}

// The replacement describes the first request of the write, and its continuation. A kernel that does not advance offsets, such as
// Linux 6.12 with O_DIRECT, sends that at the first offset.
func TestContinuationOfAnOverwrittenEntryIsRefusedBesideAnEqualEntry(t *testing.T) {
	const opWrite = 23
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	path, content := cluster.GetMount(0, "f"), strings.Repeat("A", mib)+strings.Repeat("B", mib)
	write := describeWrite(t, testfs.OpenFile(t, path, unix.O_CREAT|unix.O_WRONLY|unix.O_DIRECT), content, 0)
	replacement := uring.Entry{Opcode: opWrite, Descriptor: uint32(write.file.Fd()), Buffer: write.getAddress(), Length: mib}
	length, err := runWithOverwrittenEntry(t, cluster.GetNode(0), replacement, func(ring *uring.Ring, afterSubmit func()) (int, error) {
		write.entryFlags, write.afterSubmit = forceWorker, afterSubmit
		return write.runOn(ring)
	})
	require.NoError(t, err)
	testfs.RequireContent(t, path, content[:mib])
	require.Equal(t, mib, length)
}

// An append that has taken the old size before its replacement sends the same request as the first of these writes.
func TestRingWriteAtAReplacedSizeFailsOnce(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for name, appendCount := range map[string]int{"the previous size": 1, "one of many sizes": 20} {
		suite.Run(name, func(t *testing.T, a, b string) {
			testfs.WriteFile(t, a+"/f", "12")
			write, ring := describeWrite(t, testfs.OpenFile(t, a+"/f", unix.O_RDWR), "A", 2), requireRing(t)
			for range appendCount {
				testfs.Append(t, b+"/f", "r")
			}
			requireKernelSize(t, write.file, 2+appendCount)
			_, err := write.runOn(ring)
			require.ErrorIs(t, err, unix.EAGAIN)
			require.NoError(t, write.file.Sync())
			testfs.RequireContent(t, b+"/f", "12"+strings.Repeat("r", appendCount))
			require.NoError(t, errors.Join(ignoreLength(write.runOn(ring)), write.file.Sync()))
			testfs.RequireContent(t, b+"/f", "12A"+strings.Repeat("r", appendCount-1))
		})
	}
	for name, resize := range map[string]func(*os.File) error{
		"ftruncate": func(file *os.File) error { return file.Truncate(mib) },
		"fallocate": func(file *os.File) error { return unix.Fallocate(int(file.Fd()), 0, 0, mib) },
		"write":     func(file *os.File) error { return ignoreLength(file.Write(make([]byte, mib))) },
	} {
		suite.Run("no failure after a local "+name, func(t *testing.T, a, _ string) {
			write := describeWrite(t, testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR), "A", 0)
			require.NoError(t, errors.Join(resize(write.file), write.file.Sync()))
			require.NoError(t, ignoreLength(write.runOn(requireRing(t))))
		})
	}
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

// legacyWriterSource appends "AB" to descriptor 3 with the pwritev2 of i386. Its exit code is the errno.
const legacyWriterSource = `
.globl _start
_start:	mov $379, %eax; mov $3, %ebx; mov $vector, %ecx; mov $1, %edx; mov $0, %esi; mov $0, %edi; mov $0x10, %ebp; int $0x80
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
