package admin

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/test/admin/testvolume"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestBackupIsReplacedOnlyByOneOfTheSameLiveVolume(t *testing.T) {
	runOnEachStore(t, func(t *testing.T, store string) {
		cluster, directory := startSmallCluster(t, store), t.TempDir()
		path := directory + "/backup"
		testfs.WriteFile(t, path, "no backup")
		cluster.Run("store", "backup", path).RequireFailure(t, "is no valid backup", "is kept")
		requireContent(t, path, []byte("no backup"))
		testfs.WriteFile(t, path, "")
		for range 2 {
			cluster.Run("store", "backup", path).RequireSuccess(t)
		}
		expected, err := os.ReadFile(path)
		require.NoError(t, err)

		target := testvolume.StartStore(t, "")[0]
		harness.Run(t, "store", "backup", path, "--endpoints", target).RequireFailure(t, "is kept", "no such volume")
		harness.Run(t, "store", "backup", path, "--endpoints", target, "--volume", "other").RequireFailure(t, "is kept", "no such volume")
		startSmallCluster(t, store).Run("store", "backup", path).RequireFailure(t, "is kept", "a different volume")
		cluster.GetNode(0).Terminate()
		cluster.Run("migrate", "--to-endpoints", target).RequireSuccess(t)
		cluster.Run("store", "backup", path).RequireFailure(t, "is kept", "retired")
		requireContent(t, path, expected)
		require.Equal(t, []string{"backup"}, testfs.ListNames(t, directory))

		harness.Run(t, "store", "backup", path, "--endpoints", target).RequireSuccess(t)
	})
}

func TestBackupOfSeveralVolumesIsReplaced(t *testing.T) {
	runOnEachStore(t, func(t *testing.T, store string) {
		cluster, directory := startSmallCluster(t, store), t.TempDir()
		for _, name := range []string{"scratch", "genomics"} {
			require.NoError(t, disk.CreateFile(directory+"/"+name, smallVolumeBytes, false))
			harness.Run(t, "format", "--endpoints", cluster.GetState().Endpoints[0], "--volume", name, "--disk", directory+"/"+name).RequireSuccess(t)
		}
		for range 2 {
			cluster.Run("store", "backup", directory+"/original").RequireSuccess(t)
		}
		if store != localcluster.StoreBuiltin {
			return
		}
		cluster.Down()
		defer restoreReplicas(t, cluster.GetState(), directory+"/original")()
		cluster.Run("recover").RequireSuccess(t) // The other volumes still need a recovery.
		cluster.Run("store", "backup", directory+"/original").RequireFailure(t, "is kept", "records a restore")
		for range 2 {
			cluster.Run("store", "backup", directory+"/restored").RequireSuccess(t)
		}
	})
}

func TestBackupFollowsOnlyTheCallersSymbolicLink(t *testing.T) {
	runOnEachStore(t, func(t *testing.T, store string) {
		cluster, link, target := startSmallCluster(t, store), t.TempDir()+"/link", t.TempDir()+"/target"
		testfs.WriteFile(t, target, "")
		require.NoError(t, os.Symlink(target, link))
		cluster.Run("store", "backup", link).RequireSuccess(t)
		expected, err := os.ReadFile(link)
		require.NoError(t, err)
		require.NotEmpty(t, expected)
		requireContent(t, target, expected)

		testfs.SkipUnlessRoot(t)
		testfs.WriteFile(t, target, "no backup")
		require.NoError(t, os.Lchown(link, 1000, 1000))
		cluster.Run("store", "backup", link).RequireFailure(t, "belongs to uid 1000")
		requireContent(t, target, []byte("no backup"))
	})
}
