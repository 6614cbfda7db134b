package retry

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/vfs"
)

func TestRetryIsRecognizedHoweverLongItsCallIsBlocked(t *testing.T) {
	fifo := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, unix.Mkfifo(fifo, 0o600))
	opener := exec.CommandContext(t.Context(), "tee", fifo)
	require.NoError(t, opener.Start())
	t.Cleanup(func() { _ = opener.Wait() })
	change := Change{Header: &fuse.InHeader{Caller: fuse.Caller{Pid: uint32(opener.Process.Pid)}}}
	require.Eventually(t, func() bool {
		call, isKnown := procinfo.Host.ReadLatestCall(t.Context(), change.Header.Pid)
		return isKnown && call.MayCreate()
	}, time.Minute, time.Millisecond)
	synctest.Test(t, func(t *testing.T) {
		table := Table{Proc: procinfo.Host}
		apply := func(_ context.Context, pending *Pending) error {
			if pending == nil {
				return vfs.ErrRebound
			}
			return nil
		}
		require.Equal(t, unix.ESTALE, table.RunChange(t.Context(), change, apply))
		time.Sleep(5 * MaxDelay / 2)
		require.NoError(t, table.RunChange(t.Context(), change, apply))
	})
}
