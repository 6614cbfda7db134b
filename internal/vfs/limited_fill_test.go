package vfs_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// storeAfterRemoteExtension stores to a mapping beyond the size in a reply to a local chmod, after another node has extended
// the file. The next holder of the kernel's lock blocks all probes for lockHoldTime, and the chmod has progress. The result is an error if
// the store is lost, or if the fill has waited for a finished call.
func storeAfterRemoteExtension(t *testing.T, lockHoldTime time.Duration, progress kernelcall.Progress) error {
	const oldSize, newSize, storeOffset = 2000, 4000, 2500
	v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &pageWaitingKernel{unlocked: make(chan struct{})}
	local, remote := startNodeWithKernel(t, v, nil, kernel), startNode(t, v, nil)
	mapped, inode := createFile(t, local, "file")
	require.NoError(t, mapped.Write(ctx, 0, make([]byte, oldSize), synchronousWrite))
	kernel.size.Store(oldSize)
	_, err := local.SetAttributes(ctx, inode, vfs.AttributeChange{Mode: new(uint32(0o600))})
	require.NoError(t, err)
	setCallProgress(local, inode, kernel.unlocked, progress)
	start := time.Now()
	time.AfterFunc(lockHoldTime, func() { close(kernel.unlocked) })
	defer func() { <-kernel.unlocked }()

	// The remote node has a writable page, whose lock the local fill recalls during the extension.
	page, extensionErrors := make([]byte, 4096), make(chan error, 1)
	_, err = openFile(t, remote, inode, writable).ReadPages(ctx, 0, page)
	require.NoError(t, err)
	go func() {
		_, err := remote.SetAttributes(ctx, inode, vfs.AttributeChange{Size: new(uint64(newSize))})
		extensionErrors <- err
	}()
	time.Sleep(100 * time.Millisecond)
	length, err := mapped.ReadPages(ctx, 0, page)
	require.NoError(t, err)
	require.Equal(t, newSize, length)
	if delay := time.Since(start); progress == kernelcall.Finished && delay > time.Second {
		return fmt.Errorf("the fill took %v", delay)
	}

	page[storeOffset] = 's'
	kernelSize := kernel.Read()
	require.NoError(t, mapped.WritePages(ctx, 0, page[:kernelSize]))
	require.NoError(t, <-extensionErrors)
	_, err = mapped.Read(ctx, 0, page)
	require.NoError(t, err)
	if page[storeOffset] != 's' {
		return fmt.Errorf("the store at offset %d is lost, because writeback ended at the kernel's size of %d", storeOffset, kernelSize)
	}
	return nil
}

func TestStoreAfterARemoteExtensionOutlastsAShortSizeLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, storeAfterRemoteExtension(t, 600*time.Millisecond, kernelcall.Pending))
	})
}

func TestStoreAfterARemoteExtensionOutlastsALongSizeLimit(t *testing.T) {
	t.Parallel()
	for _, progress := range []kernelcall.Progress{kernelcall.Pending, kernelcall.Runnable, kernelcall.Finished} {
		synctest.Test(t, func(t *testing.T) {
			require.NoError(t, storeAfterRemoteExtension(t, 10*time.Second, progress), "progress %d", progress)
		})
	}
}
