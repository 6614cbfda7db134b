package admin

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/admin/populate"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

func runMigrate(t *testing.T, source, target *testvolume.Volume) harness.Result {
	return harness.Run(t, "migrate", "--disk", source.Device.Path(),
		"--endpoints", strings.Join(source.Config.Endpoints, ","), "--volume", source.Config.Volume,
		"--to-endpoints", strings.Join(target.Config.Endpoints, ","), "--to-volume", target.Config.Volume)
}

func requireUnmountable(t *testing.T, v *testvolume.Volume) {
	_, err := headless.Join(t.Context(), v.Config, v.Device, fence.Config{NodeName: "test"})
	require.ErrorContains(t, err, "'leasefs migrate'")
}

func readFormatVersion(t *testing.T, v *testvolume.Volume) uint32 {
	volume, _, err := meta.ReadVolume(t.Context(), v.Client)
	require.NoError(t, err)
	return volume.FormatVersion
}

func listIncompletePaths(t *testing.T, client *kv.Client) (paths []string) {
	files, err := admin.ListIncompleteFiles(t.Context(), client)
	require.NoError(t, err)
	for _, file := range files {
		paths = append(paths, file.Paths...)
	}
	return paths
}

// duplicatingBackend applies all earlier writes again before each new one.
type duplicatingBackend struct {
	kv.Backend
	mutex    sync.Mutex
	requests [][]byte
}

func (b *duplicatingBackend) Txn(ctx context.Context, request []byte, _ time.Duration) ([]byte, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, earlier := range b.requests {
		if _, err := b.Backend.Txn(ctx, earlier, time.Minute); err != nil {
			return nil, err
		}
	}
	var decoded pb.TxnRequest
	if proto.Unmarshal(request, &decoded) == nil && proxy.HasWrite(&decoded) {
		b.requests = append(b.requests, slices.Clone(request))
	}
	return b.Backend.Txn(ctx, request, time.Minute)
}

func TestMigrate(t *testing.T) {
	t.Parallel()
	etcd, builtin := testvolume.StartStore(t, localcluster.StoreEtcd), testvolume.StartStore(t, localcluster.StoreBuiltin)
	sample := testvolume.CreateSample(t, etcd)
	image := sample.SaveImage()
	expectedTree := sample.ReadTree()
	runWithVolumes := func(name string, test func(t *testing.T, source, target *testvolume.Volume)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := testvolume.LoadImage(t, etcd, image)
			test(t, source, testvolume.Connect(t, builtin, source.Device.Path()))
		})
	}

	runWithVolumes("pending appends and logs", func(t *testing.T, source, target *testvolume.Volume) {
		runMigrate(t, source, target).RequireSuccess(t)
		requireUnmountable(t, source)
		require.Equal(t, expectedTree, target.ReadTree())
		target.Use(func(member *headless.Node) {
			require.NoError(t, member.Rename(t.Context(), meta.RootInode, "small", meta.RootInode, "medium", 0))
			target.WaitForPendingWork()
		})
		require.Empty(t, target.Check().Violations)
		require.Equal(t, testvolume.Digest([]byte(testvolume.AppendedContent)), target.ReadTree()["/appended"].Content)
		runMigrate(t, source, target).RequireFailure(t, "a different volume")
	})
	runWithVolumes("directory times that depend on revisions", func(t *testing.T, source, target *testvolume.Volume) {
		source.Use(func(member *headless.Node) {
			require.NoError(t, member.Remove(t.Context(), meta.RootInode, "small", false))
		})
		source.Put(meta.ClassLateChange.Key(meta.RootInode), nil)
		expected := source.ReadTree()["/"]
		runMigrate(t, source, target).RequireSuccess(t)
		require.Equal(t, expected, target.ReadTree()["/"])
	})
	runWithVolumes("an older format version", func(t *testing.T, source, target *testvolume.Volume) {
		volume, _, err := meta.ReadVolume(t.Context(), source.Client)
		require.NoError(t, err)
		volume.FormatVersion = 3
		source.Put(meta.ClassVolume.Key(), volume.Encode())
		source.Put(meta.ClassOpenWriter.Key(source.GetInode("/small").Number, 1), nil)
		assert.Contains(t, listIncompletePaths(t, source.Client), "/small")
		runMigrate(t, source, source).RequireFailure(t, "already has keys")
		require.EqualValues(t, 3, readFormatVersion(t, source))
		runMigrate(t, source, target).RequireSuccess(t)
		require.EqualValues(t, meta.FormatVersion, readFormatVersion(t, target))
		require.Empty(t, target.List(meta.ClassOpenWriter.Key()))
		require.Contains(t, listIncompletePaths(t, target.Client), "/small")
	})
	runWithVolumes("a mark request after the copy", func(t *testing.T, source, target *testvolume.Volume) {
		request := markrequest.Request{Inode: source.GetInode("/small").Number, Writer: 1, Kind: meta.Output}
		storeRequest := sync.OnceFunc(func() { source.Put(request.GetKey(), nil) })
		err := admin.Migrate(t.Context(), source.Client, target.Client, source.Device, func(phase string, _ int) {
			if !strings.HasPrefix(phase, "copy") && len(target.List(meta.ClassInode.Key())) > 0 {
				storeRequest()
			}
		})
		require.ErrorIs(t, err, records.ErrVolumeInUse)
		runMigrate(t, source, target).RequireSuccess(t)
		require.Contains(t, listIncompletePaths(t, target.Client), "/small")
	})
	runWithVolumes("many files", func(t *testing.T, source, target *testvolume.Volume) {
		source.Use(func(member *headless.Node) {
			options := populate.Options{Name: "many", FileCount: 3000, WorkersPerNode: 100, Progress: func(int) {}}
			require.NoError(t, populate.Run(t.Context(), []*headless.Node{member}, options))
		})
		runMigrate(t, source, target).RequireSuccess(t)
		require.EqualValues(t, 3013, target.Check().FileCount)
	})
	runWithVolumes("refusals leave the source usable", func(t *testing.T, source, target *testvolume.Volume) {
		source.Use(func(*headless.Node) { runMigrate(t, source, target).RequireFailure(t, "unmount") })
		runMigrate(t, source, source).RequireFailure(t, "already has keys")
		runMigrate(t, source, testvolume.Format(t, builtin, meta.MinDiskSize)).RequireFailure(t, "already has keys")
		require.Equal(t, expectedTree, source.ReadTree())
		source.Delete(source.GetEntryKey("/small"))
		runMigrate(t, source, target).RequireFailure(t, "check the source", "/small")
	})
	runWithVolumes("a join and an interruption during the copy", func(t *testing.T, source, target *testvolume.Volume) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		err := admin.Migrate(ctx, source.Client, target.Client, source.Device, func(phase string, _ int) {
			if strings.HasPrefix(phase, "copy") && ctx.Err() == nil {
				_, err := headless.Join(t.Context(), source.Config, source.Device, fence.Config{NodeName: "test"})
				assert.ErrorIs(t, err, meta.ErrOfflineLocked)
				cancel()
			}
		})
		require.Error(t, err)
		requireUnmountable(t, target)
		require.Equal(t, expectedTree, source.ReadTree())
		target.Put(meta.EntryKey(meta.RootInode, "outdated"), []byte("left by the first run"))
		runMigrate(t, source, target).RequireSuccess(t)
		require.Equal(t, expectedTree, target.ReadTree())
	})
	runWithVolumes("delayed duplicates in a second run", func(t *testing.T, source, _ *testvolume.Volume) {
		target := *source
		target.Client = kv.NewClient(&duplicatingBackend{Backend: &memstore.Connection{
			Store: memstore.New(), PlanDelivery: func() memstore.Delivery { return memstore.Delivery{} },
		}}, "")
		defer target.Client.Close()
		expected := source.Check()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		require.Error(t, admin.Migrate(ctx, source.Client, target.Client, source.Device, func(phase string, _ int) {
			if !strings.HasPrefix(phase, "copy") && len(target.List(meta.ClassInode.Key())) > 0 {
				cancel()
			}
		}))
		require.NoError(t, admin.Migrate(t.Context(), source.Client, target.Client, source.Device, func(string, int) {}))
		actual := target.Check()
		require.Empty(t, actual.Violations)
		require.Equal(t, expected.Totals, actual.Totals)
	})
	runWithVolumes("an interruption before the last step", func(t *testing.T, source, target *testvolume.Volume) {
		runMigrate(t, source, target).RequireSuccess(t)
		copied, err := meta.DecodeVolume(source.Get(meta.ClassVolume.Key()))
		require.ErrorIs(t, err, meta.ErrRetired)
		copied.MigrationRole = meta.MigrationTarget
		target.Put(meta.ClassVolume.Key(), copied.Encode())
		requireUnmountable(t, target)
		otherDisk := *source
		otherDisk.Device = testvolume.Format(t, builtin, meta.MinDiskSize).Device
		runMigrate(t, &otherDisk, target).RequireFailure(t, "retired")
		runMigrate(t, source, target).RequireSuccess(t)
		require.Equal(t, expectedTree, target.ReadTree())
	})
}
