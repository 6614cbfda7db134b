package admin

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFsyncSucceedsInASnapshotMount(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	cluster.Run("snapshot", "create", "synced").RequireSuccess(t)
	mount := mountSnapshot(t, "synced", "--dir", cluster.Directory)
	for _, path := range []string{mount + "/held", mount} {
		assert.NoError(t, openFile(t, path, os.O_RDONLY).Sync())
	}
}
