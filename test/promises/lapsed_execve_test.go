package promises

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// executingMapperScript stores to each page of a mapping. At its first input, a thread or a child calls execve. At its second, it prints 16 pages.
const executingMapperScript = `
import ctypes, mmap, os, sys, threading
path, script, executor = sys.argv[1:]
libc, mapping = ctypes.CDLL(None), mmap.mmap(os.open(path, os.O_RDWR), 0)
mapping[:] = b"d" * len(mapping)
address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
def execute():
    libc.execv(script.encode(), (ctypes.c_char_p * 2)(b"script", None))
def load_pages():
    input()
    for index in range(1, 17):
        libc.write(1, ctypes.c_void_p(address + index * 251 * mmap.PAGESIZE), 1)
    print("\nend-of-output", flush=True)
print("end-of-output", flush=True)
input(), input(), input()
if executor == "child" and os.fork() == 0:
    execute()
    os._exit(0)
threading.Thread(target=load_pages).start()
print("end-of-output", flush=True)
if executor == "thread":
    execute()
`

// PTRACE_SEIZE waits for an execve, which waits for the paused node to look its interpreter up. That is missing, so the caller continues.
func TestExecveKeepsNoMapperOfAPausedNodeRunning(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "python3")
	for _, executor := range []string{"child", "thread"} {
		t.Run(executor, func(t *testing.T) {
			t.Parallel()
			cluster, length := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}), dirtyPageCount*os.Getpagesize()
			testfs.WriteFile(t, cluster.GetMount(1, "f"), bytes.Repeat([]byte("o"), length))
			script := t.TempDir() + "/script"
			require.NoError(t, os.WriteFile(script, []byte("#!"+cluster.GetMount(0, "missing")+"\n"), 0o700))
			mapper := testfs.StartShell(t, executingMapperScript, cluster.GetMount(0, "f"), script, executor)
			require.Empty(t, mapper.Execute(`exec python3 -c "$@"`))
			cluster.GetNode(0).Pause()
			defer cluster.GetNode(0).Resume()
			require.Empty(t, mapper.Execute(""))
			testfs.WriteFile(t, cluster.GetMount(1, "f"), bytes.Repeat([]byte("n"), length))
			loaded := startTask(func() string { return mapper.Execute("") })
			time.Sleep(500 * time.Millisecond)
			cluster.GetNode(0).Resume()
			require.Empty(t, strings.Trim(<-loaded, "n"), "bytes from before another node's close")
		})
	}
}
