package vfs_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// lockedKernel holds its lock of a file until unlocked is closed.
type lockedKernel struct {
	sizeKernel
	unlocked chan struct{}
}

func (k *lockedKernel) ProbeInodeLock(ctx context.Context, _ uint32, _ uint64) {
	select {
	case <-k.unlocked:
	case <-ctx.Done():
	}
}

// The kernel zeroes the punched range in its page cache before it releases its lock of the file.
func TestFillWaitsForAHolePunchThatOutlastedItsLock(t *testing.T) {
	t.Parallel()
	const pageBytes = 4096
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &lockedKernel{unlocked: make(chan struct{})}
		fs := startNodeWithKernel(t, v, nil, kernel)
		puncher, inode := createFile(t, fs, "file")
		require.NoError(t, puncher.Write(ctx, 0, make([]byte, 2*pageBytes), vfs.WriteOptions{IsSynchronous: true}))
		require.NoError(t, puncher.Allocate(ctx, 0, 3, vfs.AllocateOptions{KeepsSize: true, Zeroes: true, Releases: true}))
		revokeAllLeases(t, v)
		time.Sleep(10 * time.Second)
		local := openFile(t, fs, inode, writable)
		remote, err := startNode(t, v, nil).Open(ctx, inode, writeOnly)
		require.NoError(t, err)
		require.NoError(t, remote.Write(ctx, 0, []byte("new"), vfs.WriteOptions{}))

		page := make([]byte, pageBytes)
		_, err = local.ReadPages(ctx, pageBytes, page)
		require.NoError(t, err, "fill of a page outside the range")
		_, err = local.ReadPages(ctx, 0, page)
		require.ErrorContains(t, err, "may yet zero the page")
		time.AfterFunc(time.Second, func() { close(kernel.unlocked) })
		_, err = local.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		require.Equal(t, "new", string(page[:3]))
	})
}

func TestReleaseWaitsUntilAHolePunchIsApplied(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		options   vfs.OpenOptions
		isRenamed bool
		progress  kernelcall.Progress
		delay     time.Duration
	}{
		"unproven rename":   {options: writable, isRenamed: true, delay: 20 * time.Second},
		"write-only handle": {options: writeOnly, delay: 20 * time.Second},
		"locked page":       {options: writable, progress: kernelcall.WaitingForPage, delay: 20 * time.Second},
		"starved caller":    {options: writable, progress: kernelcall.Runnable, delay: 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &lockedKernel{unlocked: make(chan struct{})}
				defer close(kernel.unlocked)
				fs, page := startNodeWithKernel(t, v, nil, kernel), make([]byte, 4096)
				attributes, err := fs.Make(ctx, describeFile("file"))
				require.NoError(t, err)
				local, remote := openFile(t, fs, attributes.Inode, c.options), openFile(t, startNode(t, v, nil), attributes.Inode, writeOnly)
				require.NoError(t, local.Write(ctx, 0, page, vfs.WriteOptions{IsSynchronous: true}))
				require.NoError(t, local.Allocate(ctx, 0, 3, vfs.AllocateOptions{KeepsSize: true, Zeroes: true, Releases: true}))
				setProgress := setCallProgress(fs, attributes.Inode, kernel.unlocked, c.progress)
				if c.isRenamed {
					require.NoError(t, fs.Rename(ctx, meta.RootInode, "file", meta.RootInode, "file", vfs.RenameReplace))
				}
				remoteErrors := make(chan error, 1)
				go func() { remoteErrors <- remote.Write(ctx, 0, []byte("new"), vfs.WriteOptions{}) }()
				time.Sleep(c.delay)
				require.Empty(t, remoteErrors)
				if !c.options.IsWriteOnly {
					_, err = local.ReadPages(ctx, 0, page)
					require.NoError(t, err, "fill for which the fallocate can be waiting")
				}

				setProgress(kernelcall.Finished) // No probe returns, as if the lock's next holder were waiting for a fill.
				start := time.Now()
				require.NoError(t, <-remoteErrors)
				require.Less(t, time.Since(start), time.Second)
				_, err = openFile(t, fs, attributes.Inode, writable).ReadPages(ctx, 0, page)
				require.NoError(t, err)
				require.Equal(t, "new", string(page[:3]))
				require.NoError(t, local.Sync(ctx), "the node must not have been fenced")
			})
		})
	}
}

// After a fence, the holder of the kernel's lock waits for the fill. That is the next call, or the fallocate itself.
func TestFillAfterAHolePunchEndsWhileTheLockHolderNeedsItsPage(t *testing.T) {
	t.Parallel()
	for name, progress := range map[string]kernelcall.Progress{"finished fallocate": kernelcall.Finished, "running fallocate": kernelcall.WaitingForPage} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &lockedKernel{unlocked: make(chan struct{})}
				defer close(kernel.unlocked)
				fs, page := startNodeWithKernel(t, v, nil, kernel), make([]byte, 4096)
				puncher, inode := createFile(t, fs, "file")
				require.NoError(t, puncher.Write(ctx, 0, page, vfs.WriteOptions{IsSynchronous: true}))
				require.NoError(t, puncher.Allocate(ctx, 0, 3, vfs.AllocateOptions{KeepsSize: true, Zeroes: true, Releases: true}))
				setProgress := setCallProgress(fs, inode, kernel.unlocked, kernelcall.Runnable)
				revokeAllLeases(t, v)
				time.Sleep(10 * time.Second)
				local := openFile(t, fs, inode, writable)
				require.NoError(t, openFile(t, startNode(t, v, nil), inode, writeOnly).Write(ctx, 0, []byte("new"), vfs.WriteOptions{}))

				setProgress(progress)
				_, err := local.ReadPages(ctx, 0, page)
				if progress != kernelcall.Finished {
					knownbug.ExpectViolation(t, "E3", "the kernel may yet zero the page", err)
					return
				}
				require.NoError(t, err)
				require.Equal(t, "new", string(page[:3]))
			})
		})
	}
}
