package vfs_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
)

// After the end of shared append mode, a children lock covers the published size, which lacks the node's retained appends.
func TestLookupIncludesRetainedAppends(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o, ctx := newOutage(t, true), t.Context()
		makeScannedFiles(t, o.remote)
		creator, inode := createFile(t, o.remote, "log")
		time.Sleep(20 * time.Second) // A directory that has just changed gets no children lock.
		require.NoError(t, creator.Write(ctx, 0, []byte("saved"), synchronousWrite))
		require.NoError(t, openFile(t, o.local, inode, writable).Write(ctx, 0, []byte("buffered"), vfs.WriteOptions{IsAppend: true}))
		require.Equal(t, 1, o.volume.CountKeys(meta.ClassAppendGate))
		_, err := o.remote.SetAttributes(ctx, inode, vfs.AttributeChange{ModifyTime: new(int64(vfs.TimeNow))})
		require.NoError(t, err)
		scanFiles(t, o.local, 40)
		require.Equal(t, 1, countLocksWithoutTimeLeases(o.volume))
		o.setActive(true)
		for range 2 { // The first lookup reads the record under the lock.
			attributes, err := o.local.Lookup(ctx, meta.RootInode, "log")
			require.NoError(t, err)
			require.True(t, o.local.HasRetainedWrites())
			require.EqualValues(t, len("savedbuffered"), attributes.Size)
		}
	})
}

// retainSharedAppend returns a file with "saved", and with "buffered" in a retained shared append of the local node. The
// outage has ended, and so has shared append mode, but no retry has run.
func (o *outage) retainSharedAppend(t *testing.T) (inode uint64) {
	ctx := t.Context()
	creator, inode := createFile(t, o.remote, "log")
	require.NoError(t, creator.Write(ctx, 0, []byte("saved"), synchronousWrite))
	require.NoError(t, openFile(t, o.local, inode, writable).Write(ctx, 0, []byte("buffered"), vfs.WriteOptions{IsAppend: true}))
	require.Equal(t, 1, o.volume.CountKeys(meta.ClassAppendGate))
	o.setActive(true)
	_, err := o.local.GetAttributes(ctx, inode)
	require.NoError(t, err)
	o.setActive(false)
	_, err = o.remote.SetAttributes(ctx, inode, vfs.AttributeChange{ModifyTime: new(int64(vfs.TimeNow))})
	require.NoError(t, err)
	require.Zero(t, o.volume.CountKeys(meta.ClassAppendGate))
	return inode
}

func TestSetAttributesReplyIncludesRetainedAppends(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, true)
		inode := o.retainSharedAppend(t)
		attributes, err := o.local.SetAttributes(t.Context(), inode, vfs.AttributeChange{AccessTime: new(int64(1))})
		require.NoError(t, err)
		require.True(t, o.local.HasRetainedWrites())
		require.EqualValues(t, len("savedbuffered"), attributes.Size)
	})
}

// The reply for a file that is open for reading takes its size from the newest record again.
func TestSizeCheckOfReplyKeepsRetainedAppends(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, true)
		inode := o.retainSharedAppend(t)
		openFile(t, o.local, inode, vfs.OpenOptions{})
		attributes, err := o.local.GetAttributesForRefresh(t.Context(), inode)
		require.NoError(t, err)
		require.NoError(t, o.local.GetKernelCopies().PrepareRefreshReply(t.Context(), &attributes, func() (uint64, bool) { return uint64(len("savedbuffered")), true }, kernelcopy.OwnStat{}))
		require.True(t, o.local.HasRetainedWrites())
		require.EqualValues(t, len("savedbuffered"), attributes.Size)
	})
}
