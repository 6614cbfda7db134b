package faults

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/hook"
)

// A node loses its lease while a rename waits for a recall. The error must not reach the thread's next
// rename to the same name.
func TestErrorOfStalledRenameIsNotRepeated(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	require.NoError(t, startScript(t.Context(), a, "mkdir first second; touch first/new second/new").wait())
	file := c.openAndCache(a, b, "first/current")
	defer file.Close()
	unblockRecall, err := c.setHook(b, hook.BeforeRecall, blockCaller)
	require.NoError(t, err)
	hasRejoined := make(chan struct{})
	renames := startCall(func() error {
		runtime.LockOSThread()
		t.Log("the first rename returned", os.Rename(a.getPath("first/new"), a.getPath("first/current")))
		<-hasRejoined
		return os.Rename(a.getPath("second/new"), a.getPath("second/current"))
	})
	time.Sleep(time.Second)
	require.NoError(t, a.pause())
	unblockRecall()
	require.NoError(t, writeFile(b.getPath("first/current"), newMarker())) // It returns after the fence.
	require.NoError(t, a.resume())
	require.NoError(t, a.recoverMount())
	close(hasRejoined)
	require.NoError(t, renames.wait())
}
