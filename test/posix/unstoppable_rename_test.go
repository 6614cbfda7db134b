package posix

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/testfs"
)

// The node cannot stop a traced caller, which therefore waits under the kernel's locks. Each node's move needs the lock that
// the other rename would hold, so the second must not commit during the broadcast of the first.
func TestTracedRenamesWaitForOtherKernelsInTurn(t *testing.T) {
	t.Parallel()
	cluster, resume := delayBroadcasts(t)
	mounts, names := cluster.ListMounts(), []string{"/first", "/second"}
	var readOtherPaths []func() string
	for index, name := range names {
		readOtherPaths = append(readOtherPaths, openDentry(t, testfs.MakeDirectory(t, mounts[1-index]+name)))
	}
	returnedPaths, results := make([]string, len(names)), make(chan error, len(names))
	for index, name := range names {
		go func() {
			err := runTracedCommand("", "mv", "-T", mounts[index]+name, mounts[index]+name+"-new")
			returnedPaths[index] = readOtherPaths[index]()
			results <- err
		}()
	}
	time.Sleep(3 * time.Second)
	earlyCount := len(results)
	resume()
	require.NoError(t, errors.Join(<-results, <-results))
	require.Zero(t, earlyCount, "renames that have returned before their broadcast")
	require.Equal(t, []string{mounts[1] + "/first-new", mounts[0] + "/second-new"}, returnedPaths)
}
