package fencing

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

func TestFormatThroughAnotherStoreDoesNotShareTheDisk(t *testing.T) {
	server := startNBDServer(t)
	startStore := func() string {
		return "--endpoints=" + harness.StartCluster(t, harness.Options{Replicas: 1, StoreOnly: true}).GetState().Endpoints[0]
	}
	endpoints, otherEndpoints, mount := startStore(), startStore(), harness.CreateDirectory(t)
	harness.Run(t, "format", endpoints, "--disk", server.diskPath).RequireSuccess(t)
	node := harness.StartProcess(t, nil, append([]string{"mount", mount, endpoints}, server.getFlags("a", "nbd://"+server.exportAddresses["a"])...)...)
	harness.WaitUntil(t, "the mount serves", func() bool { return strings.Contains(node.ReadLog(), "serving") })

	harness.Run(t, "format", "--force", otherEndpoints, "--disk", server.diskPath).RequireFailure(t, "mounted through another key store")
	require.NoError(t, os.WriteFile(mount+"/file", []byte("data"), 0o600))

	// A paused node writes no stamps, so it must notice the format itself.
	node.Pause()
	harness.Run(t, "format", "--force", otherEndpoints, "--disk", server.diskPath).RequireSuccess(t)
	node.Resume()
	harness.WaitUntil(t, "the node notices the format", func() bool { return strings.Contains(node.ReadLog(), "the disk was formatted again") })
	require.Error(t, os.WriteFile(mount+"/file", []byte("data"), 0o600))
}
