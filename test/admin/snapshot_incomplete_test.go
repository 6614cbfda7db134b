package admin

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestSnapshotMountFailsOnlyTheOutputsOfWritersThatHadEnded(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	startOutputs := func(prefix string) {
		require.Empty(t, testfs.StartShell(t, cluster.GetMount(0, prefix)).Execute(`exec 3>"$1-empty" 4>"$1-continued"; env printf saved >&4`))
	}
	startOutputs("ended")
	cluster.GetNode(0).Terminate()
	cluster.Up()
	startOutputs("running")
	cluster.Run("snapshot", "create", "busy").RequireSuccess(t)
	mount := mountSnapshot(t, "busy", "--dir", cluster.Directory)
	for suffix, saved := range map[string]string{"-empty": "", "-continued": "saved"} {
		testfs.RequireContent(t, mount+"/running"+suffix, saved)
		content, err := os.ReadFile(mount + "/ended" + suffix)
		require.ErrorIs(t, err, unix.EIO)
		require.Equal(t, saved, string(content))
	}
}

func TestSnapshotAfterTheDeathOfAllNodesFailsTheirOutputs(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	require.Empty(t, testfs.StartShell(t, cluster.GetMount(0, "output")).Execute(`exec 3>"$1"; env printf saved >&3`))
	cluster.GetNode(0).Kill()
	client := connectToCluster(t, cluster)
	require.Eventually(t, func() bool {
		members, err := membership.ListMembers(t.Context(), client)
		return err == nil && len(members) == 1 && !members[0].IsAlive
	}, time.Minute, 100*time.Millisecond)
	cluster.Run("snapshot", "create", "dead").RequireSuccess(t)
	_, err := os.ReadFile(mountSnapshot(t, "dead", "--dir", cluster.Directory) + "/output")
	require.ErrorIs(t, err, unix.EIO)
}

func TestSnapshotHasExactlyTheMarkRequestsOfItsRevision(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	writeFile(t, cluster.GetMount(0, "output"), []byte("first half"))
	request := markrequest.Request{Inode: testfs.GetStat(t, cluster.GetMount(0, "output")).Ino, Writer: 1, Kind: meta.Output}
	cluster.GetNode(0).Terminate()
	client := connectToCluster(t, cluster)
	cluster.Run("snapshot", "create", "before").RequireSuccess(t)
	putKey(t, client, request.GetKey(), nil)
	cluster.Run("snapshot", "create", "after").RequireSuccess(t)

	_, err := os.ReadFile(mountSnapshot(t, "after", "--dir", cluster.Directory) + "/output")
	assert.ErrorIs(t, err, unix.EIO)
	cluster.Run("snapshot", "restore", "before").RequireSuccess(t)
	assert.Empty(t, listIncompletePaths(t, client))
	cluster.Run("snapshot", "restore", "after").RequireSuccess(t)
	assert.Equal(t, []string{"/output"}, listIncompletePaths(t, client))
}
