package posix

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestTruncationRemovesBufferedAppendsOfAnotherNode(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for _, script := range []string{"printf new > f", "truncate -s 0 f; printf new >> f"} {
		suite.Run(script, func(t *testing.T, a, b string) {
			files := openSharedAppenders(t, a, b)
			require.NoError(t, files[1].Close())
			_, err := files[0].WriteString("old")
			require.NoError(t, err)
			testfs.RunScript(t, b, script)
			require.NoError(t, files[0].Close())
			testfs.RequireContent(t, b+"/f", "new")
		})
	}
}

func TestSharedAppendsBlockWithoutAQuorum(t *testing.T) {
	const validity, observation = 3 * time.Second, 4 * time.Second
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	file := openSharedAppenders(t, cluster.GetMount(0), cluster.GetMount(1))[0]
	cluster.GetReplica(0).Pause()
	pausedAt := time.Now()
	time.AfterFunc(observation, cluster.GetReplica(0).Resume)
	for start := time.Since(pausedAt); start < observation; start = time.Since(pausedAt) {
		_, err := file.WriteString("a")
		if errors.Is(err, unix.EIO) && time.Since(pausedAt) >= observation {
			return // The store can have revoked the lease.
		}
		require.NoError(t, err)
		require.False(t, start > validity && time.Since(pausedAt) < observation, "an append succeeded %v after the pause", start)
		time.Sleep(50 * time.Millisecond)
	}
}
