package faults

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/testfs"
)

// startScript runs a shell script in the root directory of n's mount.
func startScript(ctx context.Context, n *node, script string) *pendingCall {
	return startCall(func() error {
		if output, err := exec.CommandContext(ctx, "sh", "-exc", `cd "$0"; `+script, n.mount).CombinedOutput(); err != nil {
			return fmt.Errorf("%w on %s: %s", err, n.name, output)
		}
		return nil
	})
}

// The fence of the dead node is blocked throughout, so a call that waited for it would never return.
func TestOnlyLockConflictsWaitForDeadNode(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 3})
	dead, survivors := c.nodes[0], c.nodes[1:]
	require.NoError(t, startScript(t.Context(), survivors[0], "mkdir shared; cd shared; echo old | tee read log > written").wait())
	// After a delay of 1 s, lookups in ascending order would take the children lock, with which every edit conflicts.
	require.NoError(t, startScript(t.Context(), dead, "cd shared; echo closed > closed; cat read; ls; stat written read log closed").wait())
	holder := exec.CommandContext(t.Context(), "sh", "-ec",
		`cd "$0"; exec 3<>written 4>>log; flock 3; printf new >&3; echo dead >&4; : > ready; exec sleep 1000`, dead.getPath("shared"))
	require.NoError(t, holder.Start())
	require.NoError(t, waitUntil("the locks of "+dead.name, waitTimeout, func() bool {
		_, err := os.Stat(survivors[0].getPath("shared", "ready"))
		return err == nil
	}))
	unblockFence, err := c.setHook(nil, hook.BeforeFence, blockCaller)
	require.NoError(t, err)
	require.NoError(t, dead.kill())
	conflict := startScript(t.Context(), survivors[0], "flock shared/written true")
	logReader := startScript(t.Context(), survivors[1], `! cat shared/log`)

	runUnrelatedWork := func() {
		for _, n := range survivors {
			require.NoError(t, startScript(t.Context(), n, `cd shared; ls -l; cat closed read written; stat log; stat -f .
				head -c 3000000 /dev/urandom > new; cat new > /dev/null; echo more >> new; truncate -s 10 new; chmod 600 new; flock new true
				mkdir a b; mv new a; ln a/new link; ln -s link symlink; mv a b; rm -r b link symlink`).wait())
		}
	}
	runUnrelatedWork()
	require.NotNil(t, c.waitForPause(hook.BeforeFence, waitTimeout, survivors...))
	runUnrelatedWork()

	require.False(t, conflict.hasReturned(time.Millisecond), "the dead node's advisory lock passed on before its fence")
	require.False(t, logReader.hasReturned(time.Millisecond), "the dead node's unfinished output was read before its fence")
	unblockFence()
	require.NoError(t, conflict.wait())
	require.NoError(t, logReader.wait())
	testfs.RequireContent(t, survivors[1].getPath("shared", "closed"), "closed\n")
	c.runFsck()
}

func TestCreatesAndReadsDoNotWaitForDeadChildrenLock(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	dead, survivor := c.nodes[0], c.nodes[1]
	unblockFence, err := c.setHook(nil, hook.BeforeFence, blockCaller)
	require.NoError(t, err)
	watcher := c.watchCoveredFile(survivor, dead)
	require.NoError(t, dead.kill())
	require.NoError(t, watcher.stop())
	require.NotNil(t, c.waitForPause(hook.BeforeFence, waitTimeout, survivor))

	require.NoError(t, startScript(t.Context(), survivor, "ls -l; cat "+watcher.name+"; mkdir directory; echo new > new; cat new").wait())
	removal := startScript(t.Context(), survivor, "rm "+watcher.name)
	unblockFence()
	require.NoError(t, removal.wait())
}
