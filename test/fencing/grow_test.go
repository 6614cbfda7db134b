package fencing

import (
	"slices"
	"strings"
	"testing"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// A loop device keeps its size when its file grows, as a LUN does until a rescan.
func TestGrowNoticesABlockDeviceThatWasNotRescanned(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	directory, mount := t.TempDir(), harness.CreateDirectory(t)
	testfs.RunScript(t, directory, "truncate -s 32M disk")
	loopPath := harness.AttachLoopDevice(t, directory+"/disk")
	store := harness.StartCluster(t, harness.Options{Replicas: 1, StoreOnly: true})
	addEndpoints := func(arguments ...string) []string {
		return slices.Concat(arguments, []string{"--endpoints", strings.Join(store.GetState().Endpoints, ",")})
	}
	harness.Run(t, addEndpoints("format", "--disk", loopPath)...).RequireSuccess(t)
	agentPath := createMockDevice(t, mockHypervisorAgent, "a")
	node := harness.StartProcess(t, nil, addEndpoints("mount", mount, "--disk", loopPath, "--node-name", "a", "--fence-agent", agentPath)...)
	harness.WaitUntil(t, "the node serves", func() bool { return strings.Contains(node.ReadLog(), "serving") })
	defer node.Terminate()

	grow := addEndpoints("grow", "--new-size", "128MiB", "--disk", directory+"/disk")
	harness.Run(t, grow...).RequireFailure(t, `node "a" sees a disk of 33554432 bytes`)
	harness.RunProgram(t, nil, "losetup", "--set-capacity", loopPath).RequireSuccess(t)
	harness.WaitUntil(t, "grow accepts the rescanned device", func() bool { return harness.Run(t, grow...).ExitCode == 0 })
	content := testfs.GenerateBytes(1, 40*testfs.MiB)
	testfs.WriteFile(t, mount+"/file", content)
	testfs.RequireContent(t, mount+"/file", content)
}
