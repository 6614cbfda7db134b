package faults

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel reads its size when the caller runs again. The watchdog must not raise it before that.
func TestStarvedSeekReturnsNoRaisedSize(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 1})
	c.startBusyLoopServer()
	end, err := seekBeforeACrash(c)
	for attempt := 0; attempt < 5 && errors.Is(err, unix.ENOTCONN); attempt++ { // The kill has preceded the reply.
		end, err = seekBeforeACrash(c)
	}
	require.NoError(t, err)
	require.EqualValues(t, len("content"), end)
}

func seekBeforeACrash(c *cluster) (end int64, _ error) {
	t := c.t
	a, name := c.nodes[0], newFileName()
	testfs.WriteFile(t, a.getPath(name), "content")
	file := testfs.OpenFile(t, a.getPath(name), os.O_RDONLY)
	seekAllowed := make(chan struct{})
	seek, starveFor := c.startStarvableCall(func() (err error) {
		<-seekAllowed
		end, err = unix.Seek(int(file.Fd()), 0, io.SeekEnd)
		return err
	})
	unset, err := c.setHook(a, hook.BeforeReply, blockCaller)
	require.NoError(t, err)
	close(seekAllowed)
	require.NotNil(t, c.waitForPause(hook.BeforeReply, waitTimeout, a))
	starveFor(2 * time.Second)
	unset()
	require.NoError(t, a.kill())
	seekErr := seek.wait()
	_ = file.Close() // The node has ended.
	require.NoError(t, c.recoverAll())
	return end, seekErr
}
