package knownissues

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestPausedReaderIsSkippedAndCatchesUp(t *testing.T) {
	t.Parallel()
	for _, store := range []string{"builtin", "etcd"} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			c := cluster{Cluster: harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Store: store, Env: []string{"LEASEFS_FENCE_GRACE=2m"}}), t: t}
			directory := testfs.MakeDirectory(t, c.GetMount(0, "tmp"))
			oldContent := strings.Repeat("old ", testfs.MiB)
			testfs.WriteFile(t, directory+"/small", "old")
			testfs.WriteFile(t, directory+"/large", oldContent)
			sleeper := exec.CommandContext(t.Context(), "sleep", "600")
			sleeper.Dir = c.GetMount(1, "tmp")
			require.NoError(t, sleeper.Start())
			t.Cleanup(func() { _ = sleeper.Wait() })
			holder := testfs.OpenInProcess(t, c.GetMount(1, "lock"), os.O_CREATE|os.O_RDWR)
			holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
			writer := startWriter(t, testfs.MakeDirectory(t, c.GetMount(1, "job"))+"/output", os.O_TRUNC, "content")
			readers := map[string]*testfs.Process{}
			for _, name := range []string{"small", "large"} {
				readers[name] = testfs.OpenInProcess(t, c.GetMount(1, "tmp", name), os.O_RDONLY)
			}
			for range 16 { // The node takes a shared lock.
				require.Len(t, readers["large"].Run(testfs.Call{Operation: testfs.Read}).Data, len(oldContent))
			}

			c.GetNode(1).Pause()
			for name := range readers {
				testfs.WriteFile(t, directory+"/"+name, "new "+name)
			}
			require.NoError(t, os.Rename(directory, c.GetMount(0, "done")))
			for _, reader := range readers {
				reader.Start(testfs.Call{Operation: testfs.Read})
			}
			c.GetNode(1).Resume()

			for name, reader := range readers {
				require.Equal(t, testfs.Result{Data: []byte("new " + name)}, reader.WaitResult())
				require.Equal(t, testfs.Result{Data: []byte("new " + name)}, reader.Run(testfs.Call{Operation: testfs.Sendfile}))
			}
			writer.Require(testfs.Call{Operation: testfs.Fsync})
			holder.Require(newWriteCall("still locked"))
			harness.WaitUntil(t, "the working directory has its new path", func() bool {
				path, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", sleeper.Process.Pid))
				return path == c.GetMount(1, "done")
			})
		})
	}
}

func TestChangeOfAFileThatAPausedNodeCanWriteFailsNoOtherOutput(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	path := c.GetMount(0, "table")
	testfs.WriteFile(t, path, "first\n")
	testfs.OpenInProcess(t, c.GetMount(1, "table"), os.O_RDWR)
	knownbug.ExpectViolation(t, "L520", symptomEIO, c.checkOutputAfterPause(func() { testfs.Append(t, path, "second\n") }))
}
