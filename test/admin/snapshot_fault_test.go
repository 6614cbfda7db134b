package admin

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// sampleVolume is a copy of testvolume.CreateSample.
type sampleVolume struct {
	*testvolume.Volume
	t            *testing.T
	expectedTree map[string]testvolume.File
}

// newSampleRunner returns a function that runs a parallel subtest on its own sampleVolume.
func newSampleRunner(t *testing.T, store string) func(name string, test func(*testing.T, sampleVolume)) {
	t.Parallel()
	endpoints := testvolume.StartStore(t, store)
	sample := testvolume.CreateSample(t, endpoints)
	image, expectedTree := sample.SaveImage(), sample.ReadTree()
	return func(name string, test func(*testing.T, sampleVolume)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, sampleVolume{testvolume.LoadImage(t, endpoints, image), t, expectedTree})
		})
	}
}

func (v sampleVolume) runCommand(arguments ...string) harness.Result {
	return runOnVolume(v.t, v.Volume, arguments...)
}

// startUntilPoint returns a command that has stopped itself at point.
func (v sampleVolume) startUntilPoint(point hook.Name, arguments ...string) *harness.Process {
	return startCommandUntilPoint(v.t, point, append(arguments, getVolumeFlags(v.Volume)...)...)
}

func startCommandUntilPoint(t testing.TB, point hook.Name, arguments ...string) *harness.Process {
	directory := t.TempDir()
	testfs.WriteFile(t, filepath.Join(testfs.MakeDirectory(t, directory+"/all"), string(point)), "stop")
	temporaryDirectory := t.TempDir()
	process := harness.StartProcess(t, []string{"LEASEFS_HOOK_DIR=" + directory, "TMPDIR=" + temporaryDirectory}, arguments...)
	harness.WaitUntil(t, "the pause point "+string(point), process.IsStopped)
	require.Empty(t, testfs.ListNames(t, temporaryDirectory))
	return process
}

// addLargeFile creates /large, which spans more areas than one transaction holds.
func (v sampleVolume) addLargeFile(member *headless.Node) {
	_, err := member.CreateFile(v.t.Context(), meta.RootInode, "large", make([]byte, 13<<20))
	require.NoError(v.t, err)
}

func (v sampleVolume) removeFiles(member *headless.Node) {
	for _, name := range []string{"small", "medium", "sparse", "appended"} {
		require.NoError(v.t, member.Remove(v.t.Context(), meta.RootInode, name, false))
	}
}

// createSnapshot leaves some blocks only in the snapshot "sample".
func (v sampleVolume) createSnapshot() {
	v.runCommand("snapshot", "create", "sample").RequireSuccess(v.t)
	v.Use(func(member *headless.Node) {
		v.removeFiles(member)
		v.WaitForPendingWork()
	})
}

// overwriteFreeBlocks writes to nearly all blocks that the usage counts as free.
func (v sampleVolume) overwriteFreeBlocks(member *headless.Node) {
	usage, err := alloc.ReadUsage(v.t.Context(), v.Client)
	require.NoError(v.t, err)
	_, err = member.CreateFile(v.t.Context(), meta.RootInode, "filler", make([]byte, (usage.TotalBlocks-usage.UsedBlocks)*disk.BlockSize-meta.ChunkSize))
	require.NoError(v.t, err)
}

func (v sampleVolume) requireIntactSnapshot() {
	v.t.Helper()
	require.Equal(v.t, v.expectedTree, readMountedTree(v.t, mountSnapshot(v.t, "sample", getVolumeFlags(v.Volume)...)))
	require.Empty(v.t, v.Check().Violations)
}

// waitForSweep requires a member.
func (v sampleVolume) waitForSweep() {
	harness.WaitUntil(v.t, "the sweep of the snapshot", func() bool { return len(v.List(meta.ClassSnapshot.Key())) == 0 })
	v.WaitForPendingWork()
	require.Empty(v.t, slices.Concat(v.List(meta.ClassSnapshotHold.Key()), v.List(meta.ClassSnapshotSegment.Key())))
	report := v.Check()
	require.Empty(v.t, report.Violations)
	usage, err := alloc.ReadUsage(v.t.Context(), v.Client)
	require.NoError(v.t, err)
	require.Equal(v.t, report.ReferencedBlocks, usage.UsedBlocks)
}

func TestInterruptedSnapshotCommands(t *testing.T) {
	runWithSample := newSampleRunner(t, "")
	creationPoints := []hook.Name{hook.BeforeSnapshotCopy, hook.AfterSnapshotCopy, hook.AfterSnapshotHolds, hook.BeforeSnapshotSegments, hook.BeforeSnapshotCompletion}
	deletionPoints := []hook.Name{hook.AfterSnapshotDeletion, hook.AfterSnapshotHolds, hook.BeforeSnapshotSegments}
	for command, points := range map[string][]hook.Name{"create": creationPoints, "delete": deletionPoints} {
		for _, point := range points {
			runWithSample(fmt.Sprint(command, " killed ", point), func(t *testing.T, v sampleVolume) {
				v.Use(v.addLargeFile)
				if command == "delete" {
					v.runCommand("snapshot", "create", "sample").RequireSuccess(t)
				}
				v.startUntilPoint(point, "snapshot", command, "sample").Kill()
				require.Empty(t, v.Check().Violations)
				v.runCommand("snapshot", "restore", "sample").RequireFailure(t, "no such snapshot")
				v.Use(func(member *headless.Node) {
					require.NoError(t, member.Remove(t.Context(), meta.RootInode, "large", false))
					v.waitForSweep()
				})
			})
		}
	}
	runWithSample("create delayed before its holds", func(t *testing.T, v sampleVolume) {
		hookPath := filepath.Join(testfs.MakeDirectory(t, t.TempDir()+"/all"), string(hook.AfterSnapshotCopy))
		testfs.WriteFile(t, hookPath, "")
		hookDirectory := filepath.Dir(filepath.Dir(hookPath))
		creator := harness.StartProcess(t, []string{"LEASEFS_HOOK_DIR=" + hookDirectory}, append([]string{"snapshot", "create", "sample"}, getVolumeFlags(v.Volume)...)...)
		harness.WaitUntil(t, "the copy", func() bool { return len(testfs.ListNames(t, hookDirectory)) > 1 })
		v.Use(func(member *headless.Node) {
			v.removeFiles(member)
			v.WaitForPendingWork()
			require.Empty(t, v.Check().Violations)
			v.overwriteFreeBlocks(member)
			require.NoError(t, os.Remove(hookPath))
			creator.WaitForExit()
			v.WaitForPendingWork()
		})
		v.requireIntactSnapshot()
	})
	for _, point := range creationPoints[1:] {
		runWithSample(fmt.Sprint("create resumed after its lease ", point), func(t *testing.T, v sampleVolume) {
			creator := v.startUntilPoint(point, "snapshot", "create", "sample")
			v.Use(func(*headless.Node) {
				v.waitForSweep()
				creator.Resume()
				creator.WaitForExit()
				require.Contains(t, creator.ReadLog(), "lost its lease")
				v.waitForSweep()
			})
		})
	}
	runWithSample("create overtaken by a restore", func(t *testing.T, v sampleVolume) {
		v.runCommand("snapshot", "create", "sample").RequireSuccess(t)
		v.Use(v.addLargeFile)
		creator := v.startUntilPoint(hook.AfterSnapshotCopy, "snapshot", "create", "overtaken")
		v.runCommand("snapshot", "restore", "sample").RequireSuccess(t)
		creator.Resume()
		creator.WaitForExit()
		require.Contains(t, creator.ReadLog(), "an offline command changed the volume")
		require.Len(t, v.List(meta.ClassSnapshot.Key()), 1)
	})
	for _, point := range []hook.Name{hook.AfterRestoreDeletion, hook.AfterRestoreCopy, hook.BeforeRestoreCompletion} {
		runWithSample(fmt.Sprint("restore stopped ", point), func(t *testing.T, v sampleVolume) {
			v.createSnapshot()
			v.Use(v.overwriteFreeBlocks)
			stopped := v.startUntilPoint(point, "snapshot", "restore", "sample")
			for _, arguments := range [][]string{{"mount", t.TempDir()}, {"fsck", "--repair"}, {"grow"}, {"snapshot", "create", "other"}, {"snapshot", "delete", "sample"}} {
				v.runCommand(arguments...).RequireFailure(t, "leasefs snapshot restore sample")
			}
			report := decodeJSON[fsck.Report](t, v.runCommand("snapshot", "restore", "sample", "--json").RequireSuccess(t))
			require.Empty(t, report.Repaired)
			stopped.Resume()
			stopped.WaitForExit()
			require.Contains(t, stopped.ReadLog(), "leasefs: ")
			require.Equal(t, v.expectedTree, v.ReadTree())
			v.runCommand("snapshot", "delete", "sample").RequireSuccess(t)
			v.Use(func(*headless.Node) { v.waitForSweep() })
		})
	}
}

func TestSnapshotSurvivesMaintenance(t *testing.T) {
	runWithSample := newSampleRunner(t, localcluster.StoreEtcd)
	repairVolume := func(v sampleVolume, expectedKind fsck.Kind) {
		require.Contains(v.t, v.runCommand("fsck").Stdout, expectedKind)
		v.runCommand("fsck", "--repair").RequireSuccess(v.t)
	}
	for name, maintain := range map[string]func(v *sampleVolume){
		"recover": func(v *sampleVolume) { v.runCommand("recover").RequireSuccess(v.t) },
		"grow":    func(v *sampleVolume) { v.runCommand("grow", "--new-size", "24MiB").RequireSuccess(v.t) },
		"migrate": func(v *sampleVolume) {
			target := testvolume.Connect(v.t, testvolume.StartStore(v.t, localcluster.StoreBuiltin), v.Device.Path())
			runMigrate(v.t, v.Volume, target).RequireSuccess(v.t)
			v.Volume = target
		},
		"restore of a later snapshot": func(v *sampleVolume) {
			v.runCommand("snapshot", "create", "later").RequireSuccess(v.t)
			v.runCommand("snapshot", "restore", "later").RequireSuccess(v.t)
		},
		"repair of missing holds": func(v *sampleVolume) {
			for _, hold := range v.List(meta.ClassSnapshotHold.Key()) {
				v.Delete(hold.Key)
			}
			repairVolume(*v, fsck.KindSnapshotHold)
		},
		"repair of a corrupt hold": func(v *sampleVolume) {
			v.Put(v.List(meta.ClassSnapshotHold.Key())[0].Key, []byte("corrupt"))
			repairVolume(*v, fsck.KindSnapshotHold)
		},
		"repair of a hold without a snapshot": func(v *sampleVolume) {
			v.Put(meta.ClassSnapshotHold.Key(59, 1), v.List(meta.ClassSnapshotHold.Key())[0].Value)
			repairVolume(*v, fsck.KindSnapshotHold)
		},
		"repair that copies chunks": func(v *sampleVolume) {
			v.Use(v.overwriteFreeBlocks)
			chunks := v.GetInode("/filler").FirstExtentBlock[:2]
			v.EditInode("/empty", func(inode *meta.Inode) {
				inode.FirstExtentBlock, inode.Size, inode.Blocks = chunks, 2*meta.ChunkSize, meta.CountBlocks(2*meta.ChunkSize)
			})
			v.runCommand("fsck", "--repair").RequireFailure(v.t, "grow the volume")
			v.runCommand("grow", "--new-size", "24MiB").RequireSuccess(v.t)
			repairVolume(*v, fsck.KindOverlap)
			v.Use(func(member *headless.Node) {
				require.NoError(v.t, member.Remove(v.t.Context(), meta.RootInode, "filler", false))
			})
		},
	} {
		runWithSample(name, func(t *testing.T, v sampleVolume) {
			v.createSnapshot()
			heldBlocks := v.Check().SnapshotBlocks
			require.Positive(t, heldBlocks)
			maintain(&v)
			require.Equal(t, heldBlocks, v.Check().SnapshotBlocks)
			v.Use(v.overwriteFreeBlocks)
			v.requireIntactSnapshot()
			v.runCommand("snapshot", "prune", "", "--keep", "0").RequireSuccess(t)
			v.Use(func(*headless.Node) { v.waitForSweep() })
		})
	}
	runWithSample("a damaged segment stops a restore before any change", func(t *testing.T, v sampleVolume) {
		v.runCommand("snapshot", "create", "sample").RequireSuccess(t)
		segment := v.List(meta.ClassSnapshotSegment.Key())[0]
		segment.Value[len(segment.Value)/2]++
		v.Put(segment.Key, segment.Value)
		v.runCommand("fsck", "--checksums").RequireFailure(t, "damaged-snapshot")
		v.runCommand("snapshot", "restore", "sample").RequireFailure(t, "corrupt")
		v.Delete(segment.Key)
		v.runCommand("fsck").RequireFailure(t, "damaged-snapshot")
		require.Equal(t, v.expectedTree, v.ReadTree())
	})
}
