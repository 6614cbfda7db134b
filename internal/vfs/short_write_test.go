package vfs_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const shortWriteBytes = 4096

// writeAfterShortWrite sends two of three pieces. After a writev that EFAULT has cut short, a shorter one with equal
// arguments arrives as such a second piece.
func writeAfterShortWrite(t *testing.T, handle *vfs.Handle, beforeSecondCall func()) {
	data := make([]byte, shortWriteBytes)
	options := vfs.WriteOptions{IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: 3 * shortWriteBytes, IsFullPiece: true}}
	require.NoError(t, handle.Write(t.Context(), 0, data, options))
	beforeSecondCall()
	require.NoError(t, handle.Write(t.Context(), shortWriteBytes, data, options))
}

func TestSynchronousWriteAfterAShortWriteWaitsForSubscribers(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "equal arguments", func(f *subscriptionFixture) {
		f.openFile(f.reader, vfs.OpenOptions{})
		handle := f.openFile(f.writer, writeOnly)
		defer handle.Close()
		writeAfterShortWrite(f.t, handle, func() {})
		require.EqualValues(f.t, 2*shortWriteBytes, f.kernel.size.Load())
	})
}

func TestSynchronousWriteAfterAShortWriteOutlastsARefreshThatNeedsItsLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, kernel := memvolume.Format(t, 4), &fillingKernel{}
		writer, inode := createFile(t, startNode(t, v, nil), "log")
		require.NoError(t, writer.Sync(t.Context()))
		reader, err := startNodeWithKernel(t, v, nil, kernel).Open(t.Context(), inode, vfs.OpenOptions{})
		require.NoError(t, err)
		start := time.Now()
		writeAfterShortWrite(t, writer, func() { kernel.mapped.Store(reader) })
		require.Less(t, time.Since(start), time.Second)
		var violation error
		if !kernel.isRefreshed.Load() {
			violation = errors.New("the write returned before the end of the refresh, which needs the lock")
		}
		writer.Close()
		knownbug.ExpectFailure(t, violation)
	})
}
