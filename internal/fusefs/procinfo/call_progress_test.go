package procinfo

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kernelcall"
)

// fakeThread has the id of this process, so that it exists.
type fakeThread struct {
	t    *testing.T
	root string
}

func (f fakeThread) writeFile(name, content string) {
	path := filepath.Join(f.root, fmt.Sprint(os.Getpid()), name)
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o644))
}

func (f fakeThread) blockInCall(number int, functions ...string) {
	f.writeFile("syscall", fmt.Sprint(number, " 0x3 0x0 0x0 0x0 0x0 0x0 0x7ffc00000000 0x7f0000000000\n"))
	f.writeFile("status", "Name:\tcaller\nState:\tD (disk sleep)\nvoluntary_ctxt_switches:\t7\n")
	stack := ""
	for _, function := range functions {
		stack += "[<0>] " + function + "+0x1/0x20 [fuse]\n"
	}
	f.writeFile("stack", stack)
}

func startWatchedCall(t *testing.T) (fakeThread, kernelcall.Inspector) {
	thread := fakeThread{t, t.TempDir()}
	thread.blockInCall(1)
	return thread, NewFake(thread.root).WatchCall(t.Context(), uint32(os.Getpid()), "fuse_file_fallocate")
}

func TestProgressOfABlockedCall(t *testing.T) {
	for name, c := range map[string]struct {
		number    int
		functions []string
		expected  kernelcall.Progress
	}{
		"unreadable stack":       {1, nil, kernelcall.Pending},
		"wait for the reply":     {1, []string{"request_wait_answer", "fuse_file_fallocate"}, kernelcall.Pending},
		"wait for a page":        {1, []string{"folio_wait_bit_common", "truncate_inode_pages_range", "fuse_file_fallocate.llvm.1"}, kernelcall.WaitingForPage},
		"another call":           {2, nil, kernelcall.Finished},
		"outside the function":   {1, []string{"vfs_fallocate"}, kernelcall.Finished},
		"wait for the next lock": {1, []string{"fuse_file_fallocate", "vfs_fallocate"}, kernelcall.Finished},
	} {
		thread, inspect := startWatchedCall(t)
		thread.blockInCall(c.number, c.functions...)
		require.Equal(t, c.expected, inspect(), name)
	}
}

func TestOnlyItsOwnUserTimeFinishesARunnableCall(t *testing.T) {
	thread, inspect := startWatchedCall(t)
	thread.writeFile("syscall", "running\n")
	for index, userTicks := range []int{100, 100, 102, 103} {
		const format = "1 (caller) R 0 0 0 0 0 0 0 0 0 0 %d %d\n"
		thread.writeFile("stat", fmt.Sprintf(format, 1000*index, 1000*index))
		thread.writeFile(fmt.Sprintf("task/%d/stat", os.Getpid()), fmt.Sprintf(format, userTicks, 1000*index))
		require.Equal(t, userTicks == 103, inspect() == kernelcall.Finished, "userTicks is %d", userTicks)
	}
}
