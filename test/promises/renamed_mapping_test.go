package promises

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestNewNamePublishesTheStoresOfItsOwnNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	a, b, expected := cluster.GetMount(0), cluster.GetMount(1), testfs.GenerateBytes(1, testfs.MiB)
	testfs.MakeDirectory(t, a+"/directory")
	testfs.WriteFile(t, a+"/exchanged", "old")
	for _, name := range []string{"/rename", "/link", "/exchange", "/directory/file"} {
		testfs.WriteFile(t, a+name, make([]byte, len(expected)))
		testfs.OpenInProcess(t, a+name, unix.O_RDWR).Require(testfs.Call{Operation: testfs.Store, Data: expected})
	}
	require.NoError(t, unix.Rename(a+"/rename", a+"/renamed"))
	require.NoError(t, unix.Link(a+"/link", a+"/linked"))
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, a+"/exchanged", unix.AT_FDCWD, a+"/exchange", unix.RENAME_EXCHANGE))
	require.NoError(t, unix.Rename(a+"/directory", a+"/moved"))
	cluster.GetNode(0).Kill()

	for _, name := range []string{"/renamed", "/linked", "/exchanged", "/moved/file"} {
		testfs.RequireContent(t, b+name, expected)
	}
	require.Empty(t, listLossCauses(t, cluster))
}
