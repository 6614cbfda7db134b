package admin

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
