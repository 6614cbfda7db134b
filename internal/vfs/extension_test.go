package vfs_test

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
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
	f.local.GetKernelCopies().NoteInodeLockHolder(f.inode)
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

func TestReleaseWaitsForAStarvedExtension(t *testing.T) {
	runWithExtensionFixture(t, func(t *testing.T, f extensionFixture) {
		f.fillPage(t)
		f.extendFile(t)
		setCallProgress(f.local, f.inode, f.kernel.unlocked, kernelcall.Runnable)
		writeErrors := make(chan error, 1)
		go func() { writeErrors <- f.writeRemotely(t.Context()) }()
		time.Sleep(2 * time.Minute)
		require.Empty(t, writeErrors)
		f.applyReply()
		require.NoError(t, <-writeErrors)
		require.NoError(t, f.mapped.Sync(t.Context()), "the node must not have been fenced")
	})
}

// The kernel writes the page back as it resumes writeback, and before it zeroes anything.
func TestWritebackAfterAnExtensionOmitsStoresBeyondTheOldEnd(t *testing.T) {
	runWithExtensionFixture(t, func(t *testing.T, f extensionFixture) {
		page := f.fillPage(t)
		copy(page[sizeBeforeExtension-1:], "kept up to the old end")
		f.extendFile(t)
		file, err := f.local.GetAttributes(t.Context(), f.inode)
		require.NoError(t, err)
		_, err = f.local.GetKernelCopies().SetKernelSize(t.Context(), &file, false)
		require.NoError(t, err)
		require.EqualValues(t, sizeBeforeExtension, f.kernel.Read(), "only a reply that changes the size drops the page")
		require.NoError(t, f.mapped.WritePages(t.Context(), 0, page[:sizeAfterExtension]))
		f.applyReply()
		page = f.fillPage(t)
		require.Equal(t, "k", string(bytes.Trim(page, "\x00")))
		page[sizeBeforeExtension] = 's'
		require.NoError(t, f.mapped.WritePages(t.Context(), 0, page[:sizeAfterExtension]))
		require.Equal(t, "ks", string(bytes.Trim(readLog(t, f.mapped), "\x00")))
	})
}

// The node's own stat has lowered the kernel's size, and returns only after the reply to the extension.
func TestZeroingAfterALimitedRaiseKeepsARemoteWrite(t *testing.T) {
	runWithExtensionFixture(t, func(t *testing.T, f extensionFixture) {
		file, err := f.local.GetAttributesForRefresh(t.Context(), f.inode)
		require.NoError(t, err)
		returned := make(chan struct{})
		require.NoError(t, f.local.GetKernelCopies().PrepareRefreshReply(t.Context(), &file, func() (uint64, bool) { return sizeAfterExtension, true },
			kernelcopy.OwnStat{Returned: returned, IsWaitingForPage: func() bool { return false }}))
		caller := new(stoppableCaller)
		_, err = f.local.SetAttributes(t.Context(), f.inode, vfs.AttributeChange{Size: new(uint64(sizeAfterExtension)), Control: caller})
		require.NoError(t, err)
		setCallProgress(f.local, f.inode, f.kernel.unlocked, kernelcall.WaitingForPage)
		require.EqualValues(t, sizeBeforeExtension, f.kernel.Read())
		close(returned)
		require.NoError(t, f.writeRemotely(t.Context()))
		require.Len(t, caller.outcomes, 1)
		require.Empty(t, caller.outcomes[0], "the call must not return under a size limit")
		f.requireRemoteWriteAfterZeroing(t)
		require.NoError(t, caller.waitForOutcomes())
	})
}

// No probe returns, as if the next holder of the kernel's lock were a write that waits for the remote node to fill its buffer.
func TestExtensionKeepsTheLockOnlyUntilItsCallHasReturned(t *testing.T) {
	runWithExtensionFixture(t, func(t *testing.T, f extensionFixture) {
		f.fillPage(t)
		f.extendFile(t)
		setProgress := setCallProgress(f.local, f.inode, f.kernel.unlocked, kernelcall.WaitingForPage)
		writeErrors := make(chan error, 1)
		go func() { writeErrors <- f.writeRemotely(t.Context()) }()
		time.Sleep(10 * time.Second)
		require.Empty(t, writeErrors)
		f.kernel.size.Store(sizeAfterExtension)
		setProgress(kernelcall.Finished)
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
