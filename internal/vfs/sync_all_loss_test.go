package vfs_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestWritersSyncAllReportsALossAfterAnotherCall(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		var isPaused atomic.Bool
		fs := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{DropsRequest: isPaused.Load()} })
		writer, inode := createFile(t, fs, "file")
		writeByte(t, writer, false)
		isPaused.Store(true)
		writeByte(t, openFile(t, startNode(t, v, nil), inode, writable), true) // It fences fs.
		isPaused.Store(false)
		time.Sleep(30 * time.Second)
		require.Error(t, fs.SyncAll(ctx), "another program's call")
		if fs.SyncAll(ctx) == nil {
			violation = errors.New("the writer's call has succeeded")
		}
	})
	knownbug.ExpectViolation(t, "W243", "has succeeded", violation)
}
