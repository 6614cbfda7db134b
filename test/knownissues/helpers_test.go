package knownissues

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

const (
	// hangTimeout is far above the duration of a call that does not hang.
	hangTimeout = 10 * time.Second
	// maxAttemptCount applies to the bugs that a starved node can miss.
	maxAttemptCount = 5

	symptomEIO  = "input/output error"
	symptomHang = "has not returned"
)

// cluster has the default of --fence-grace, and a directory for hooks.
type cluster struct {
	*harness.Cluster
	t             *testing.T
	hookDirectory string
}

func startCluster(t *testing.T, nodeCount int) cluster {
	return startClusterWithReplicas(t, nodeCount, 1)
}

func startClusterWithReplicas(t *testing.T, nodeCount, replicaCount int) cluster {
	hookDirectory := harness.CreateDirectory(t)
	env := []string{"LEASEFS_FENCE_GRACE=2m", "LEASEFS_HOOK_DIR=" + hookDirectory}
	return cluster{harness.StartCluster(t, harness.Options{Nodes: nodeCount, Replicas: replicaCount, Store: "builtin", Env: env}), t, hookDirectory}
}

// crashNode kills and fences a node.
func (c cluster) crashNode(index int) {
	node := c.GetNode(index)
	node.Kill()
	c.Run("fence", node.Name).RequireSuccess(c.t)
}

// setHook returns once node has read the hook. It also applies to every process that starts later.
func (c cluster) setHook(node *harness.Process, name hook.Name, content string) (remove func()) {
	path := filepath.Join(testfs.MakeDirectory(c.t, c.hookDirectory+"/all"), string(name))
	waitForHooks := func() {
		hasRead, err := harness.WaitForHooks(c.hookDirectory, &node.Process, testfs.Timeout)
		require.NoError(c.t, err)
		require.True(c.t, hasRead)
	}
	testfs.WriteFile(c.t, c.hookDirectory+"/new", content)
	require.NoError(c.t, os.Rename(c.hookDirectory+"/new", path))
	waitForHooks()
	return func() {
		require.NoError(c.t, os.Remove(path))
		waitForHooks()
	}
}

func (c cluster) waitForPausePoint(name hook.Name) {
	harness.WaitUntil(c.t, "a process reaches "+string(name), func() bool {
		paths, err := filepath.Glob(fmt.Sprintf("%s/*.%s.reached", c.hookDirectory, name))
		return err == nil && len(paths) > 0
	})
}

func newWriteCall(data string) testfs.Call {
	return testfs.Call{Operation: testfs.Write, Data: []byte(data)}
}

// startWriter returns a process that has created path, has written data and keeps the descriptor.
func startWriter(t *testing.T, path string, flags int, data string) *testfs.Process {
	writer := testfs.OpenInProcess(t, path, os.O_CREATE|os.O_WRONLY|flags)
	writer.Require(newWriteCall(data))
	return writer
}

// checkCall returns the errno of call, or nil.
func checkCall(process *testfs.Process, call testfs.Call) error {
	if errno := process.Run(call).Errno; errno != 0 {
		return errno
	}
	return nil
}

// checkReturn returns an error unless the started call of process returns within hangTimeout.
func checkReturn(process *testfs.Process) error {
	if _, hasReturned := process.PollResult(hangTimeout); !hasReturned {
		return fmt.Errorf("the call %s after %v", symptomHang, hangTimeout)
	}
	return nil
}

func checkContent(path, expected string) error {
	content, err := os.ReadFile(path)
	if err == nil && string(content) != expected {
		err = fmt.Errorf("%s has %q, expected %q", path, content, expected)
	}
	return err
}
