package vfs_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const sizeBeforeExtension, sizeAfterExtension, remoteWriteOffset = 2000, 4000, 2500

// extensionFixture has a file of sizeBeforeExtension bytes, which is open on two nodes. The local kernel applies no reply
// until applyReply.
type extensionFixture struct {
	kernel         *pageWaitingKernel
	local          *vfs.FileSystem
	mapped, writer *vfs.Handle
	inode          uint64
}

func runWithExtensionFixture(t *testing.T, run func(t *testing.T, f extensionFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, kernel := memvolume.Format(t, 4), &pageWaitingKernel{unlocked: make(chan struct{})}
		local, remote := startNodeWithKernel(t, v, nil, kernel), startNode(t, v, nil)
		defer close(kernel.unlocked)
		mapped, inode := createFile(t, local, "file")
		require.NoError(t, mapped.Write(t.Context(), 0, make([]byte, sizeBeforeExtension), synchronousWrite))
		kernel.size.Store(sizeBeforeExtension)
		run(t, extensionFixture{kernel, local, mapped, openFile(t, remote, inode, writable), inode})
	})
}

func (f extensionFixture) fillPage(t *testing.T) []byte {
	page := make([]byte, 4096)
	_, err := f.mapped.ReadPages(t.Context(), 0, page)
	require.NoError(t, err)
	return page
}

func (f extensionFixture) extendFile(t *testing.T) {
	_, err := f.local.SetAttributes(t.Context(), f.inode, vfs.AttributeChange{Size: new(uint64(sizeAfterExtension))})
	require.NoError(t, err)
}

func (f extensionFixture) applyReply() {
	f.kernel.size.Store(sizeAfterExtension)
	f.local.NoteInodeLockHolder(f.inode)
}

func (f extensionFixture) writeRemotely(ctx context.Context) error {
	return f.writer.Write(ctx, remoteWriteOffset, []byte("w"), vfs.WriteOptions{})
}

// requireRemoteWriteAfterZeroing has the kernel fill the page, zero it from its old size, and write it back with a store.
func (f extensionFixture) requireRemoteWriteAfterZeroing(t *testing.T) {
	page := f.fillPage(t)
	clear(page[sizeBeforeExtension:])
	page[0] = 's'
	require.NoError(t, f.mapped.WritePages(t.Context(), 0, page))
	f.applyReply()
	_, err := f.mapped.Read(t.Context(), 0, page)
	require.NoError(t, err)
	require.Equal(t, "sw", string([]byte{page[0], page[remoteWriteOffset]}))
}

func TestExtensionOfAFileWithoutPagesRaisesTheKernelSize(t *testing.T) {
	runWithExtensionFixture(t, func(t *testing.T, f extensionFixture) {
		f.extendFile(t)
		require.EqualValues(t, sizeAfterExtension, f.kernel.Read())
	})
}

func TestExtensionKeepsTheLockUntilTheKernelHasZeroedTheLastPage(t *testing.T) {
	runWithExtensionFixture(t, func(t *testing.T, f extensionFixture) {
		f.fillPage(t)
		f.extendFile(t)
		writeErrors := make(chan error, 1)
		go func() { writeErrors <- f.writeRemotely(t.Context()) }()
		time.Sleep(2 * time.Second)
		f.fillPage(t)
		require.Empty(t, writeErrors)
		require.EqualValues(t, sizeBeforeExtension, f.kernel.Read())
		f.applyReply()
		require.NoError(t, <-writeErrors)
	})
}

func TestZeroingAfterTheReleaseTimeoutKeepsARemoteWrite(t *testing.T) {
	runWithExtensionFixture(t, func(t *testing.T, f extensionFixture) {
		f.fillPage(t)
		f.extendFile(t)
		require.NoError(t, f.writeRemotely(t.Context()))
		f.requireRemoteWriteAfterZeroing(t)
	})
}

// The node's own stat has lowered the kernel's size, and returns only after the reply to the extension.
func TestZeroingAfterALimitedRaiseKeepsARemoteWrite(t *testing.T) {
	runWithExtensionFixture(t, func(t *testing.T, f extensionFixture) {
		file, err := f.local.GetAttributesForRefresh(t.Context(), f.inode)
		require.NoError(t, err)
		returned := make(chan struct{})
		require.NoError(t, f.local.PrepareRefreshReply(t.Context(), &file, func() (uint64, bool) { return sizeAfterExtension, true }, returned))
		f.extendFile(t)
		require.EqualValues(t, sizeBeforeExtension, f.kernel.Read())
		close(returned)
		require.NoError(t, f.writeRemotely(t.Context()))
		f.requireRemoteWriteAfterZeroing(t)
	})
}

// No probe returns, as if the next holder of the kernel's lock were a write that waits for the remote node to fill its buffer.
func TestExtensionKeepsTheLockOnlyUntilItsCallHasReturned(t *testing.T) {
	runWithExtensionFixture(t, func(t *testing.T, f extensionFixture) {
		f.fillPage(t)
		f.extendFile(t)
		var hasReturned atomic.Bool
		f.local.WatchExtensionCall(f.inode, 0, func() func() bool { return hasReturned.Load })
		writeErrors := make(chan error, 1)
		go func() { writeErrors <- f.writeRemotely(t.Context()) }()
		time.Sleep(time.Second)
		require.Empty(t, writeErrors)
		f.kernel.size.Store(sizeAfterExtension)
		hasReturned.Store(true)
		start := time.Now()
		require.NoError(t, <-writeErrors)
		require.Less(t, time.Since(start), time.Second)
		// Under a size limit, the writeback would not save this zero.
		page := f.fillPage(t)
		require.EqualValues(t, 'w', page[remoteWriteOffset])
		page[remoteWriteOffset] = 0
		require.NoError(t, f.mapped.WritePages(t.Context(), 0, page))
		_, err := f.mapped.Read(t.Context(), 0, page)
		require.NoError(t, err)
		require.Zero(t, page[remoteWriteOffset])
	})
}

// The kernel has applied the reply, but its lock's next holder blocks the probe, and the caller is hidden.
func TestHiddenExtensionDoesNotDelayARemoteWrite(t *testing.T) {
	runWithExtensionFixture(t, func(t *testing.T, f extensionFixture) {
		f.fillPage(t)
		f.extendFile(t)
		f.kernel.size.Store(sizeAfterExtension)
		start := time.Now()
		require.NoError(t, f.writeRemotely(t.Context()))
		var violation error
		if delay := time.Since(start); delay > time.Second {
			violation = fmt.Errorf("the remote write took %v", delay)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
