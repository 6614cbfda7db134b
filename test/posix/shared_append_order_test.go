package posix

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The test is not parallel, because another test's exec would close a copy of the descriptor, and so publish the append.
func TestTruncationRemovesBufferedAppendsOfAnotherNode(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	for name, truncate := range map[string]func(path string) error{
		"O_TRUNC":  func(path string) error { return testfs.TryOpen(path, unix.O_WRONLY|unix.O_TRUNC) },
		"truncate": func(path string) error { return unix.Truncate(path, 0) },
	} {
		var files []*os.File
		for index := range 2 {
			files = append(files, testfs.OpenFile(t, cluster.GetMount(index, name), unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND))
		}
		for index := range 7 {
			_, err := files[index%2].WriteString("old")
			require.NoError(t, err)
		}
		require.NoError(t, truncate(files[1].Name()))
		_, err := files[1].WriteString("new")
		require.NoError(t, errors.Join(err, files[1].Close(), files[0].Close()))
		testfs.RequireContent(t, files[1].Name(), "new")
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
