package vfs_test

import (
	"context"
	"math"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// closingKernel reports a close only when the node waits for it.
type closingKernel struct {
	cachelessKernel
	closed chan *vfs.Handle
}

func (k closingKernel) WaitForCloses(context.Context, uint64) error {
	for len(k.closed) > 0 {
		(<-k.closed).Close()
	}
	return nil
}

// The unlock of the close cannot commit, so the node's own key outlasts the lock.
func TestClosedLockRefusesNoRequestAfterALostLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), closingKernel{closed: make(chan *vfs.Handle, 1)}
		fs := startNodeWithKernel(t, v, nil, kernel)
		holder, file := createFile(t, fs, "file")
		contender, err := fs.Open(ctx, file, writable)
		require.NoError(t, err)
		defer contender.Close()
		request := meta.AdvisoryLock{Owner: 1, IsExclusive: true, End: math.MaxInt64}
		require.NoError(t, holder.Lock(ctx, request, false))

		kernel.closed <- holder
		revokeAllLeases(t, v)
		request.Owner = 2
		require.NotErrorIs(t, contender.Lock(ctx, request, false), syscall.EAGAIN)
		require.Empty(t, kernel.closed)
		time.Sleep(20 * time.Second)
	})
}
