package posix

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/store"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// holdDirectory opens a directory with O_PATH. The result reads its path and group from the kernel, without a request.
func holdDirectory(t *testing.T, path string) (readKernelCopy func() string) {
	readPath, descriptor := openDentry(t, path), int(testfs.OpenFile(t, path, unix.O_PATH).Fd())
	return func() string {
		var stat unix.Statx_t
		require.NoError(t, unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_GID, &stat))
		return fmt.Sprint(readPath(), " ", stat.Gid)
	}
}

func TestChangesOfNewInodesWaitOnlyForTheNodesThatHaveThem(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 3, Store: "builtin", Env: []string{"LEASEFS_FENCE_GRACE=2m"}})
	writer, holder := cluster.GetMount(0, "job"), cluster.GetMount(1, "job")
	job := testfs.OpenInProcess(t, testfs.MakeDirectory(t, cluster.GetMount(2, "paused"))+"/output", os.O_CREATE|os.O_WRONLY)
	job.Require(testfs.Call{Operation: testfs.Write, Data: []byte("content")})
	testfs.MakeDirectory(t, writer+"/held")
	readKernelCopy := holdDirectory(t, holder+"/held")

	cluster.GetNode(2).Pause()
	testfs.RunScript(t, writer, "mkdir -p tmp/child && echo result > tmp/child/result && ln -s child tmp/link && chown -hR 1001:1001 tmp && mv tmp done")
	testfs.RunScript(t, holder, "grep -q result done/link/result")
	testfs.RunScript(t, writer, "tar -cf - done | tar -xf - --transform s/done/copy/ && chgrp -R 1002 done held && mv held done")
	cluster.GetNode(2).Resume()

	require.Equal(t, holder+"/done/held 1002", readKernelCopy())
	job.Require(testfs.Call{Operation: testfs.Fsync}) // It fails after a fence.
}

func TestKernelFollowsADirectoryFromBeforeAChangeOfIncarnationOrLeader(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	for name, disrupt := range map[string]func(t *testing.T, cluster *harness.Cluster){
		"reload": func(t *testing.T, cluster *harness.Cluster) { cluster.GetNode(1).Reload(cluster.GetMount(1)) },
		"rejoin": func(t *testing.T, cluster *harness.Cluster) {
			node := cluster.GetNode(1)
			node.Pause()
			cluster.Run("fence", node.Name).RequireSuccess(t)
			node.Resume()
			harness.WaitUntil(t, "the node has joined again", func() bool { return os.WriteFile(cluster.GetMount(1, "file"), nil, 0o644) == nil })
		},
		"leader": func(t *testing.T, cluster *harness.Cluster) {
			var leaderAddress string
			endpoints := cluster.GetState().Endpoints
			harness.WaitUntil(t, "the store has a leader", func() bool {
				leaderAddress, _ = store.FindLeader(t.Context(), endpoints, nil)
				return leaderAddress != ""
			})
			cluster.GetReplica(slices.Index(endpoints, leaderAddress)).Terminate()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 3, Store: "builtin"})
			testfs.MakeDirectory(t, cluster.GetMount(0, "tmp"))
			readKernelCopy := holdDirectory(t, cluster.GetMount(1, "tmp"))
			disrupt(t, cluster)
			testfs.RunScript(t, cluster.GetMount(0), "mkdir sibling && chgrp 1001 tmp && mv tmp done")
			require.Equal(t, cluster.GetMount(1, "done")+" 1001", readKernelCopy())
		})
	}
}

func TestFirstRenameOfADirectoryReadsNoBroadcastKeys(t *testing.T) {
	t.Parallel()
	const directoryCount, batchSize = 200, 10
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Store: "builtin"})
	parent := testfs.MakeDirectory(t, cluster.GetMount(0, "job"))
	var readCounts [2]float64
	for range directoryCount / batchSize { // The node remembers a directory only for a limited time.
		paths := make([]string, batchSize)
		for index := range paths {
			paths[index] = testfs.MakeDirectory(t, parent+"/"+fmt.Sprint(rand.Uint64()))
		}
		for step := range readCounts {
			readCounts[step] += measureCounter(t, cluster, 0, "leasefs_store_read_duration_seconds_count", func() {
				for index, path := range paths {
					paths[index] += "+"
					require.NoError(t, unix.Rename(path, paths[index]))
				}
			})
		}
	}
	require.Less(t, readCounts[0], readCounts[1]-directoryCount/2)
}

// Each directory has a random creator, holder and renamer, and other nodes list its parent or read it afterwards.
func TestKernelsFollowNewDirectoriesOfRandomNodes(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	const workerCount, directoryCount = 6, 40
	mounts := harness.StartCluster(t, harness.Options{Nodes: 4, Replicas: 3, Store: "builtin"}).ListMounts()
	testfs.RunConcurrently(t, workerCount, func(worker int) error {
		source := rand.New(rand.NewPCG(1, uint64(worker)))
		drawParent := func() string { return fmt.Sprint(mounts[source.IntN(len(mounts))], "/", worker) }
		for index := range directoryCount {
			oldName, newName := fmt.Sprint("/", index, ".tmp"), fmt.Sprint("/done/", index)
			holder, renamer := drawParent(), drawParent()
			if err := errors.Join(os.MkdirAll(drawParent()+"/done", 0o755), unix.Mkdir(drawParent()+oldName, 0o755)); err != nil {
				return err
			}
			_, listErr := os.ReadDir(drawParent())
			readKernelCopy := holdDirectory(t, holder+oldName)
			if err := errors.Join(listErr, unix.Chown(drawParent()+oldName, -1, 1001), unix.Rename(renamer+oldName, renamer+newName)); err != nil {
				return err
			} else if actual, expected := readKernelCopy(), holder+newName+" 1001"; actual != expected {
				return fmt.Errorf("the kernel has path and group %q, expected %q", actual, expected)
			}
			readKernelCopy = holdDirectory(t, drawParent()+newName)
			if err := unix.Chown(renamer+newName, -1, 1002); err != nil {
				return err
			} else if actual := readKernelCopy(); !strings.HasSuffix(actual, newName+" 1002") {
				return fmt.Errorf("the kernel of a later holder has path and group %q, expected group 1002", actual)
			}
		}
		return nil
	})
}
