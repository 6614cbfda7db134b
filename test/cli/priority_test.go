package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
)

func TestNodeHasThePriorityOfAReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Store: "builtin"})
	getNiceness := func(pid int) int32 {
		attributes, err := unix.SchedGetAttr(pid, 0)
		require.NoError(t, err)
		return attributes.Nice
	}
	if getNiceness(cluster.GetReplica(0).PID) == getNiceness(os.Getpid()) {
		t.Skip("needs CAP_SYS_NICE")
	}
	require.Equal(t, getNiceness(os.Getpid()), getNiceness(cluster.GetNode(0).PID), "a node of 'up'")
	node := harness.StartProcess(t, nil, "mount", harness.CreateDirectory(t), "--dir", cluster.Directory)
	harness.WaitUntil(t, "the mount", func() bool { return strings.Contains(node.ReadLog(), "serving") })
	require.EqualValues(t, -15, getNiceness(node.PID))
	node.Terminate()
}
