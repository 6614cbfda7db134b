package promises

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// P1 and P4: a synced store survives a fence, and a dirty page does not overwrite the successor's data.
func TestDirtyPagesOfAFencedNodeAreDiscarded(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	paths := testfs.JoinEach(cluster.ListMounts(), "f")
	testfs.WriteFile(t, paths[0], "first")
	writer := testfs.OpenInProcess(t, paths[0], unix.O_RDWR)
	writer.Require(testfs.Call{Operation: testfs.Store, Data: []byte("saved")})
	writer.Require(fsyncCall)
	writer.Require(testfs.Call{Operation: testfs.Store, Data: []byte("dirty")})
	cluster.GetNode(0).Pause()

	testfs.RequireContent(t, paths[1], "saved")
	testfs.Overwrite(t, paths[1], 0, []byte("newer"))
	cluster.GetNode(0).Resume()
	writer.RequireErrno(unix.EIO, fsyncCall)
	testfs.WaitForService(t, cluster.GetMount(0))
	writer.RequireErrno(unix.EIO, fsyncCall)
	writer.Kill()
	for _, path := range paths {
		testfs.RequireContent(t, path, "newer")
		testfs.RequireBytes(t, "newer", testfs.MapFile(t, testfs.OpenFile(t, path, unix.O_RDWR), len("newer"), unix.MAP_SHARED), "a new mapping")
	}
	cluster.Fsck(testfs.ChecksumFlag)
}
