package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/test/harness"
)

// TestRollingRestartUnderLoad restarts each replica, then each node after draining it, as an upgrade does.
// No call may fail, and every file must stay intact.
func TestRollingRestartUnderLoad(t *testing.T) {
	t.Parallel()
	const nodeCount = 3
	cluster := harness.StartCluster(t, harness.Options{Nodes: nodeCount, Replicas: 3})
	// The load holds a node's mutex for reading while it uses the mount.
	var inService [nodeCount]sync.RWMutex
	var fileCounts [nodeCount]atomic.Int64
	describeFile := func(writer int, sequence int64) (name, content string) {
		name = fmt.Sprintf("file-%d-%d", writer, sequence)
		return name, strings.Repeat(name, 1+int(sequence%300))
	}
	verifyFile := func(reader, writer int, sequence int64) error {
		inService[reader].RLock()
		defer inService[reader].RUnlock()
		name, expected := describeFile(writer, sequence)
		actual, err := os.ReadFile(cluster.GetMount(reader, name))
		if err == nil && string(actual) != expected {
			return fmt.Errorf("%s has wrong content on node %d", name, reader)
		}
		return err
	}

	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	load, ctx := errgroup.WithContext(ctx)
	for writer := range nodeCount {
		load.Go(func() error {
			for sequence := int64(0); ctx.Err() == nil; sequence++ {
				name, content := describeFile(writer, sequence)
				inService[writer].RLock()
				err := os.WriteFile(cluster.GetMount(writer, name), []byte(content), 0o644)
				inService[writer].RUnlock()
				if err == nil {
					err = verifyFile((writer+1)%nodeCount, writer, sequence)
				}
				if err != nil {
					return err
				}
				fileCounts[writer].Add(1)
			}
			return nil
		})
	}
	waitForProgress := func() {
		for writer := range nodeCount {
			target := fileCounts[writer].Load() + 10
			harness.WaitUntil(t, "progress of the load", func() bool { return ctx.Err() != nil || fileCounts[writer].Load() >= target })
		}
	}

	waitForProgress()
	for index := range 3 {
		cluster.GetReplica(index).Terminate()
		waitForProgress()
		cluster.Up()
	}
	for index := range nodeCount {
		func() {
			inService[index].Lock()
			defer inService[index].Unlock()
			cluster.GetNode(index).Terminate()
			cluster.Up()
		}()
		waitForProgress()
	}
	stopLoad()
	require.NoError(t, load.Wait())
	var verification errgroup.Group
	verification.SetLimit(16)
	for writer := range nodeCount {
		for sequence := range fileCounts[writer].Load() {
			verification.Go(func() error { return verifyFile((writer+2)%nodeCount, writer, sequence) })
		}
	}
	require.NoError(t, verification.Wait())
	cluster.Fsck("--checksums")
}

func TestTerminatedNodePublishesItsWritesAndLeavesAtOnce(t *testing.T) {
	// Not parallel: a child that another test forks would close the descriptor, and so publish the write.
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	file, err := os.Create(cluster.GetMount(0, "file"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteString("buffered")
	require.NoError(t, err)

	cluster.GetNode(0).Terminate()
	harness.Run(t, "lost-writes", "accept", cluster.GetMount(1, "file")).RequireSuccess(t)
	require.Equal(t, "buffered", readFile(t, cluster.GetMount(1, "file")))
	// A member that had not left would be listed until its lease expired and it was fenced.
	status := cluster.Run("status", "--json").RequireSuccess(t)
	require.NotContains(t, status, `"node0"`)
	require.Contains(t, status, `"node1"`)
	writeFile(t, cluster.GetMount(1, "file"), "replaced")
}
