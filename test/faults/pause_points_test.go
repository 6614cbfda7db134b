package faults

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
)

// stopAt starts call and returns when n has stopped at point.
func (c *cluster) stopAt(n *node, point hook.Name, call func() error) *pendingCall {
	_, err := c.setHook(n, point, stopProcess)
	require.NoError(c.t, err)
	pending := startCall(call)
	require.NotNil(c.t, c.waitForPause(point, waitTimeout, n), "%s did not reach %s", n.name, point)
	return pending
}

// requireContent waits until all nodes serve, and then reads the file on each.
func (c *cluster) requireContent(name string, expected []byte) {
	require.NoError(c.t, c.recoverAll())
	for _, n := range c.nodes {
		require.NoError(c.t, checkContent(n.getPath(name), expected))
	}
	c.runFsck()
}

func TestStopBeforeCommit(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b, newData := c.nodes[0], c.nodes[1], newMarker()
	file := c.openWithBufferedData(a, "file")
	// Background commits reach the pause point too, so it blocks them all until the fsync has joined them.
	unset, err := c.setHook(a, hook.BeforeCommit, blockCaller)
	require.NoError(t, err)
	fsync := startCall(file.Sync)
	require.NotNil(t, c.waitForPause(hook.BeforeCommit, waitTimeout, a))
	require.False(t, fsync.hasReturned(500*time.Millisecond))
	require.NoError(t, a.pause())
	unset()
	require.NoError(t, os.WriteFile(b.getPath("file"), newData, 0o644))
	require.NoError(t, a.resume())
	require.ErrorIs(t, fsync.wait(), unix.EIO)
	require.ErrorIs(t, file.Close(), unix.EIO, "the lost write stays on the descriptor")
	c.requireContent("file", newData)
}

// A fence does not stop reads, so the stopped node reads space that holds another file by then.
func TestStopBeforeDiskRead(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2, diskSize: 128 << 20})
	a, b, oldData, newData := c.nodes[0], c.nodes[1], newLongMarker(), newMarker()
	require.NoError(t, os.WriteFile(b.getPath("file"), oldData, 0o644))
	closeInput, _, err := startBufferedWriter(a.getPath("locked"), newMarker())
	require.NoError(t, err)
	defer closeInput()
	var content []byte
	read := c.stopAt(a, hook.BeforeDiskRead, func() (err error) {
		content, err = readFile(a.getPath("file"))
		return err
	})
	require.NoError(t, os.WriteFile(b.getPath("locked"), nil, 0o644)) // It returns after the fence.
	require.NoError(t, os.WriteFile(b.getPath("file"), newData, 0o644))
	require.NoError(t, waitUntil("reuse of the file's old space", waitTimeout, func() bool {
		require.NoError(t, fillVolume(t.Context(), b.getPath("filler")))
		require.NoError(t, os.Remove(b.getPath("filler")))
		offsets, err := c.findMarker(oldData)
		require.NoError(t, err)
		return len(offsets) < len(oldData)/blockSize
	}))
	require.NoError(t, a.resume())
	if err := read.wait(); err != nil {
		require.ErrorIs(t, err, unix.EIO)
	} else {
		require.True(t, bytes.Equal(content, oldData) || bytes.Equal(content, newData), "the read returned data of another file")
	}
	c.requireContent("file", newData)
}

// The kernel counts a reply's cache timeout from its arrival, so a late reply must not be cached.
func TestStopBeforeReply(t *testing.T) {
	t.Parallel()
	for _, point := range []hook.Name{hook.BeforeReply, hook.BeforeCachingReply} {
		t.Run(string(point), func(t *testing.T) {
			if runInOwnProcess(t) {
				return
			}
			c := startCluster(t, clusterOptions{nodeCount: 2})
			a, b, data := c.nodes[0], c.nodes[1], newMarker()
			require.NoError(t, os.Mkdir(b.getPath("old"), 0o755))
			require.NoError(t, os.WriteFile(b.getPath("old", "file"), data, 0o644))
			statOldPath := func() error {
				_, err := os.Stat(a.getPath("old"))
				return err
			}
			stat := c.stopAt(a, point, func() error {
				for statOldPath() == nil && t.Context().Err() == nil { // Only a directory in repeated use is cached.
					time.Sleep(time.Millisecond)
				}
				return nil
			})
			require.NoError(t, os.Rename(b.getPath("old"), b.getPath("new")))
			require.NoError(t, a.resume())
			for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); {
				err := statOldPath()
				require.True(t, errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.EIO) || errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED),
					"stat of the renamed directory returned %v", err)
			}
			require.NoError(t, stat.wait())
			c.requireContent("new/file", data)
		})
	}
}

// A second node must complete a fence that its first fencer left at any step, and the first must
// do no harm when it resumes after the victim has joined again.
func TestStopFencer(t *testing.T) {
	t.Parallel()
	for _, point := range []hook.Name{hook.BeforeFence, hook.AfterFence, hook.BeforeFenceRecord} {
		t.Run(string(point), func(t *testing.T) {
			if runInOwnProcess(t) {
				return
			}
			c := startCluster(t, clusterOptions{nodeCount: 3})
			victim, lateData := c.nodes[0], newMarker()
			file, err := os.Create(victim.getPath("file"))
			require.NoError(t, err)
			defer file.Close()
			_, err = file.Write(lateData)
			require.NoError(t, err)
			_, err = c.setHook(nil, point, stopProcess)
			require.NoError(t, err)
			fsync := c.stopAt(victim, hook.BeforeDiskWrite, file.Sync)
			fencer := c.waitForPause(point, waitTimeout, c.nodes[1:]...)
			require.NotNil(t, fencer)
			survivor := c.nodes[3-fencer.index]

			require.NoError(t, os.WriteFile(survivor.getPath("file"), newMarker(), 0o644))
			require.NoError(t, victim.resume())
			require.ErrorIs(t, fsync.wait(), unix.EIO)
			require.NoError(t, victim.recoverMount())
			rejoined, err := os.Create(victim.getPath("file"))
			require.NoError(t, err)
			finalData := newMarker()
			_, err = rejoined.Write(finalData)
			require.NoError(t, err)
			require.NoError(t, fencer.resume())
			require.NoError(t, fencer.recoverMount())
			time.Sleep(time.Second) // The fencer continues with its outdated fence.
			require.NoError(t, rejoined.Close())

			offsets, err := c.findMarker(lateData)
			require.NoError(t, err)
			require.Empty(t, offsets, "disk blocks that the victim wrote after its fence")
			c.requireContent("file", finalData)
		})
	}
}
