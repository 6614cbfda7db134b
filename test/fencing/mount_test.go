package fencing

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

// requireRejoin waits until a file that is written on victimMount can be read on survivorMount.
func requireRejoin(t *testing.T, victimMount, survivorMount string) {
	harness.WaitUntil(t, "the victim has rejoined", func() bool {
		return os.WriteFile(filepath.Join(victimMount, "after"), []byte("rejoined"), 0o600) == nil
	})
	requireContent(t, filepath.Join(survivorMount, "after"), "rejoined")
}

func requireContent(t *testing.T, path, expected string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

func TestOperatorFencesNode(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	victim, survivor := cluster.GetNode(0), cluster.GetNode(1)
	cluster.Run("fence", "absent").RequireFailure(t, `node "absent" is not a member`, victim.Name)
	harness.Run(t, "fence", "check", "--disk", cluster.GetState().Disk).RequireSuccess(t)

	require.Contains(t, cluster.Run("fence", victim.Name).RequireSuccess(t), "Fenced node")
	requireRejoin(t, cluster.GetMount(0), cluster.GetMount(1))

	// With no running node, only the command can apply and record these fences.
	victim.Pause()
	survivor.Kill()
	cluster.Run("fence", victim.Name, "--disk", createDisk(t)).RequireFailure(t, "superblock")
	cluster.Run("fence", victim.Name).RequireSuccess(t)
	cluster.Run("fence", survivor.Name, "--force", "--disk", "/nonexistent").RequireSuccess(t)
	cluster.Run("fence", victim.Name).RequireFailure(t, "the members are []")
	victim.Resume()
	cluster.Up()
	requireRejoin(t, cluster.GetMount(0), cluster.GetMount(1))
}

func TestPausedNodeIsFencedOverNBD(t *testing.T) {
	server := startNBDServer(t)
	store := harness.StartCluster(t, harness.Options{Replicas: 1, StoreOnly: true})
	endpoints := "--endpoints=" + strings.Join(store.GetState().Endpoints, ",")
	harness.Run(t, "format", endpoints, "--disk", server.diskPath).RequireSuccess(t)
	startNode := func(nodeName string) (*harness.Process, string) {
		flags := server.getFlags(nodeName, server.connect(t, nodeName))
		mount := harness.CreateDirectory(t)
		process := harness.StartProcess(t, nil, append([]string{"mount", mount, endpoints}, flags...)...)
		harness.WaitUntil(t, "the mount serves", func() bool { return strings.Contains(process.ReadLog(), "serving") })
		return process, mount
	}
	victim, victimMount := startNode("a")
	_, survivorMount := startNode("b")

	file, err := os.Create(filepath.Join(victimMount, "file"))
	require.NoError(t, err)
	_, err = file.WriteString("unpublished data of the victim")
	require.NoError(t, err)
	victim.Pause()
	require.NoError(t, os.WriteFile(filepath.Join(survivorMount, "file"), []byte("survivor"), 0o600))
	require.Contains(t, server.process.ReadLog(), `msg="disabled writes" node=a`)
	victim.Resume()
	require.Error(t, file.Close())
	requireRejoin(t, victimMount, survivorMount)
	requireContent(t, filepath.Join(victimMount, "file"), "survivor")
}
