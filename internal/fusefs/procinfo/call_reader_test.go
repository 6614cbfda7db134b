package procinfo

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func createFake(t *testing.T, contentByPath map[string]string) *Reader {
	root := t.TempDir()
	for path, content := range contentByPath {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, path), []byte(content), 0o600))
	}
	return NewFake(root)
}

func TestSampleCall(t *testing.T) {
	const arguments = " 0x1 0x2 0x3 0x4 0x5 0xffffffffffffff9c "
	for name, test := range map[string]struct {
		line     string
		expected ThreadState
	}{
		"64-bit program":         {"82" + arguments + "0x7ffc00000000 0x7f0000000000\n", BlockedInCall},
		"static 64-bit program":  {"82" + arguments + "0xc000040000 0x401000\n", BlockedInCall},
		"unknown ABI":            {"82" + arguments + "0xffd00000 0xf7f00579\n", Unknown},
		"io_uring worker":        {"82" + arguments + "0x0 0x7f0000000000\n", Unknown},
		"blocked outside a call": {"-1 0x7ffc00000000 0x7f0000000000\n", Unknown},
		"truncated line":         {"82 0x1", Unknown},
		"empty file":             {"", Unknown},
		"running":                {"running\n", StillRunning},
	} {
		call, state := createFake(t, map[string]string{"7/syscall": test.line}).sampleCall(t.Context(), 7, true)
		require.Equal(t, test.expected, state, name)
		if state == BlockedInCall {
			require.Equal(t, Call{7, 82, [6]uint64{1, 2, 3, 4, 5, 1<<64 - 100}, false}, call, name)
		}
	}
}

func TestCallsAtLowAddresses(t *testing.T) {
	const vector32, vector64 = "\x20\x00\x00\x00\x70\x05\xf0\xf7", "\x21\x00\x00\x00\x00\x00\x00\x00"
	sampleCall := func(vector string, number int) Call {
		line := fmt.Sprint(number, " 0x3 0xd 0x3 0x4 0x5 0x6 0xffd00000 0xf7f00579\n")
		call, state := createFake(t, map[string]string{"7/syscall": line, "7/auxv": vector}).sampleCall(t.Context(), 7, true)
		require.Equal(t, BlockedInCall, state)
		return call
	}
	require.True(t, sampleCall(vector32, 38).IsRename())
	require.True(t, sampleCall(vector32, 221).SetsProcessLock())
	require.EqualValues(t, 5<<32|4, sampleCall(vector32, map[string]int{"amd64": 333, "arm64": 361}[runtime.GOARCH]).Arguments[3], "offset of preadv")
	require.False(t, sampleCall(vector32, unix.SYS_RENAMEAT).IsRename())
	require.True(t, sampleCall(vector64, unix.SYS_RENAMEAT).IsRename())
	require.EqualValues(t, unix.SYS_IO_URING_ENTER, sampleCall(vector32, unix.SYS_IO_URING_ENTER).Number)
}

func TestPollCallGivesUpOnAThreadThatKeepsRunning(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sh", "-c", "echo; while :; do :; done")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	_, state := Host.PollCall(t.Context(), uint32(command.Process.Pid), ShortRunTime)
	require.Equal(t, StillRunning, state)
}

// startBlockedThreads returns the ids of threads that stay in read(2) until the test ends.
func startBlockedThreads(t testing.TB, count int) (threads []uint32) {
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	t.Cleanup(func() { _, _ = unix.Close(pipe[1]), unix.Close(pipe[0]) })
	started := make(chan uint32, 1)
	for range count {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			started <- uint32(unix.Gettid())
			_, _ = unix.Read(pipe[0], make([]byte, 1))
		}()
		thread := <-started
		for call, isKnown := (Call{}), false; !isKnown || call.Number != unix.SYS_READ; {
			call, isKnown = Host.ReadCall(t.Context(), thread)
		}
		threads = append(threads, thread)
	}
	return threads
}

func TestReadCallDoesNotAllocateWithManyThreads(t *testing.T) {
	ctx, threads := t.Context(), startBlockedThreads(t, 500)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		for _, thread := range threads {
			Host.ReadCall(ctx, thread)
		}
	}))
}

func TestDescriptorCacheIsBoundedAndDropsExitedThreads(t *testing.T) {
	files := map[string]string{}
	for index := range 2 * callFilesPerSet {
		files[fmt.Sprintf("%d/syscall", 1+index*callFileSetCount)] = "running\n"
	}
	reader := createFake(t, files)
	for index := range uint32(len(files)) {
		reader.sampleCall(t.Context(), 1+index*callFileSetCount, true)
	}
	set := &reader.callFiles[1]
	require.Len(t, set.files, callFilesPerSet)
	for _, file := range set.files {
		require.NoError(t, os.RemoveAll(reader.getThreadPath(file.thread, "")))
	}
	reader.sampleCall(t.Context(), 1, true)
	require.Len(t, set.files, 1)
}

func BenchmarkReadCall(b *testing.B) {
	ctx, threads := b.Context(), startBlockedThreads(b, 500)
	for index := 0; b.Loop(); index++ {
		Host.ReadCall(ctx, threads[index%len(threads)])
	}
}
