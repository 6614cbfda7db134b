package fencing

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// A loop device keeps its size when its file grows, as a LUN does until a rescan.
func TestGrowNoticesABlockDeviceThatWasNotRescanned(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	directory, mount := t.TempDir(), harness.CreateDirectory(t)
	loopPath := strings.TrimSpace(testfs.RunScript(t, directory, "truncate -s 32M disk && losetup --find --show disk"))
	t.Cleanup(func() { harness.RunProgram(t, nil, "losetup", "--detach", loopPath).RequireSuccess(t) })
	store := harness.StartCluster(t, harness.Options{Replicas: 1, StoreOnly: true})
	addEndpoints := func(arguments ...string) []string {
		return slices.Concat(arguments, []string{"--endpoints", strings.Join(store.GetState().Endpoints, ",")})
	}
	harness.Run(t, addEndpoints("format", "--disk", loopPath)...).RequireSuccess(t)
	agentPath := createMockDevice(t, mockHypervisorAgent, "a")
	node := harness.StartProcess(t, nil, addEndpoints("mount", mount, "--disk", loopPath, "--node-name", "a", "--fence-agent", agentPath)...)
	harness.WaitUntil(t, "the node serves", func() bool { return strings.Contains(node.ReadLog(), "serving") })
	defer node.Terminate()

	var err error
	if result := harness.Run(t, addEndpoints("grow", "--new-size", "128MiB", "--disk", directory+"/disk")...); result.ExitCode != 0 {
		result.RequireFailure(t, `node "a" sees a disk of`)
	} else if err = os.WriteFile(mount+"/file", make([]byte, 40*testfs.MiB), 0o600); err != nil {
		require.Contains(t, []error{unix.EIO, unix.ENOSPC}, errors.Unwrap(err))
	}
	knownbug.ExpectFailure(t, err)
}
