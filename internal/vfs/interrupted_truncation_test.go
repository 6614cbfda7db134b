package vfs_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// lateCancellation ends no wait, as if the context were canceled just after each.
type lateCancellation struct{ context.Context }

func (lateCancellation) Done() <-chan struct{} { return nil }

// startCancellingNode returns a context that the node's next request to the store cancels once cancelsAtRequest is set.
func startCancellingNode(t *testing.T, v *memvolume.Volume) (_ context.Context, _ *vfs.FileSystem, cancelsAtRequest *atomic.Bool) {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	cancelsAtRequest = new(atomic.Bool)
	return ctx, startNode(t, v, func() memstore.Delivery {
		if cancelsAtRequest.Load() {
			cancel()
		}
		return memstore.Delivery{ReplyDelay: time.Millisecond}
	}), cancelsAtRequest
}

func TestTruncationThatIsInterruptedAsItStopsWaitingForAppenders(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		ctx, truncator, cancelsAtRequest := startCancellingNode(t, v)
		_, inode := bufferSharedAppend(t, v, truncator, startNode(t, v, nil))
		handle, err := truncator.Open(t.Context(), inode, vfs.OpenOptions{IsWritable: true})
		require.NoError(t, err)
		defer handle.Close()
		defer handle.StartTruncationWait()()
		cancelsAtRequest.Store(true)
		_, err = truncator.SetAttributes(lateCancellation{ctx}, inode, vfs.AttributeChange{Size: new(uint64), Control: new(stoppableCaller)})
		require.ErrorIs(t, err, context.Canceled)
	})
}
