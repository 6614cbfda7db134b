package posix

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// A kernel moves a directory's dentry only if it finds the mount's lock for renames between directories free.
func TestDirectoryMovesBesideAnotherNodesRenamesOfFiles(t *testing.T) {
	t.Parallel()
	const renamerCount, moveCount = 8, 10
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	for _, name := range []string{"/tree/0/moved", "/tree/1", "/files/staging", "/files/final"} {
		require.NoError(t, os.MkdirAll(a+name, 0o755))
	}
	testfs.OpenFile(t, b+"/tree/0/moved", unix.O_RDONLY)
	staging, final := int(testfs.OpenFile(t, b+"/files/staging", unix.O_RDONLY).Fd()), int(testfs.OpenFile(t, b+"/files/final", unix.O_RDONLY).Fd())
	for index := range renamerCount {
		testfs.WriteFile(t, fmt.Sprint(b, "/files/staging/", index), "")
	}
	var hasMoved atomic.Bool
	var renameCount atomic.Int64
	deadline := time.Now().Add(30 * time.Second)
	testfs.RunConcurrently(t, renamerCount+1, func(index int) (err error) {
		for name := fmt.Sprint(index); index < renamerCount && err == nil && !hasMoved.Load(); renameCount.Add(2) {
			if time.Now().After(deadline) {
				return errors.New("the moves of the directory have not ended beside the renames")
			}
			err = errors.Join(unix.Renameat(staging, name, final, name), unix.Renameat(final, name, staging, name))
		}
		if index < renamerCount {
			return err
		}
		defer hasMoved.Store(true)
		for move := 0; move < moveCount && err == nil; move++ {
			time.Sleep(100 * time.Millisecond)
			start := time.Now()
			err = unix.Rename(fmt.Sprint(a, "/tree/", move%2, "/moved"), fmt.Sprint(a, "/tree/", 1-move%2, "/moved"))
			t.Logf("move %d took %s, after %d renames of files", move, time.Since(start), renameCount.Load())
		}
		return err
	})
}
