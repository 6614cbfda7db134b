package vfs_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memstore"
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

// The second append has queued for the kernel's lock before the probe.
func TestAppendAfterARemovalThatGaveUpTheLockIsNoContinuation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &lockedKernel{unlocked: make(chan struct{})}
		defer close(kernel.unlocked)
		local := startNodeWithKernel(t, v, func() memstore.Delivery { return memstore.Delivery{RequestDelay: 200 * time.Millisecond} }, kernel)
		attributes, err := local.Make(ctx, describeFile("log"))
		require.NoError(t, err)
		_, err = local.Link(ctx, attributes.Inode, meta.RootInode, "link")
		require.NoError(t, err)
		remote, err := startNode(t, v, nil).Open(ctx, attributes.Inode, writeOnly)
		require.NoError(t, err)
		appender, err := local.Open(ctx, attributes.Inode, writeOnly)
		require.NoError(t, err)
		options := vfs.WriteOptions{IsAppend: true, Call: vfs.AppendCall{ID: 1, Length: vfs.UnboundedLength}}
		appender.StartWriteRequest(0)
		require.NoError(t, appender.Write(ctx, 0, []byte("first"), options))
		remoteErrors := make(chan error, 1)
		go func() {
			remoteErrors <- remote.Write(ctx, uint64(len("first")), []byte("remote"), vfs.WriteOptions{IsSynchronous: true})
		}()
		require.NoError(t, local.Rename(ctx, meta.RootInode, "link", meta.RootInode, "renamed", vfs.RenameReplace))
		time.Sleep(2 * time.Second)
		require.NoError(t, appender.Write(ctx, max(uint64(len("first")), kernel.size.Load()), []byte("second"), options))
		appender.Close()
		require.NoError(t, <-remoteErrors)
	})
}

// The kernel zeroes the punched range in its page cache before it releases its lock of the file.
func TestFillWaitsForAHolePunchThatOutlastedItsLock(t *testing.T) {
	t.Parallel()
	const pageBytes = 4096
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &lockedKernel{unlocked: make(chan struct{})}
		local, inode := createFile(t, startNodeWithKernel(t, v, nil, kernel), "file")
		require.NoError(t, local.Write(ctx, 0, make([]byte, 2*pageBytes), vfs.WriteOptions{IsSynchronous: true}))
		remote, err := startNode(t, v, nil).Open(ctx, inode, writeOnly)
		require.NoError(t, err)
		require.NoError(t, local.Allocate(ctx, 0, 3, vfs.AllocateOptions{KeepsSize: true, Zeroes: true, Releases: true}))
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

func TestFillWaitsForAHolePunchAfterAnyEndOfItsLock(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		options           vfs.OpenOptions
		isFenced          bool
		isRenamed         bool
		maxRecallDuration time.Duration
	}{
		"fence":             {options: writable, isFenced: true, maxRecallDuration: time.Second},
		"rename":            {options: writable, isRenamed: true, maxRecallDuration: time.Second},
		"write-only handle": {options: writeOnly, maxRecallDuration: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &lockedKernel{unlocked: make(chan struct{})}
				fs, page := startNodeWithKernel(t, v, nil, kernel), make([]byte, 4096)
				attributes, err := fs.Make(ctx, describeFile("file"))
				require.NoError(t, err)
				local, err := fs.Open(ctx, attributes.Inode, c.options)
				require.NoError(t, err)
				require.NoError(t, local.Write(ctx, 0, page, vfs.WriteOptions{IsSynchronous: true}))
				require.NoError(t, local.Allocate(ctx, 0, 3, vfs.AllocateOptions{KeepsSize: true, Zeroes: true, Releases: true}))
				if c.isFenced {
					revokeAllLeases(t, v)
					time.Sleep(10 * time.Second)
				} else if c.isRenamed {
					require.NoError(t, fs.Rename(ctx, meta.RootInode, "file", meta.RootInode, "file", vfs.RenameReplace))
				}
				remote := startNode(t, v, nil)
				remoteReader, err := remote.Open(ctx, attributes.Inode, vfs.OpenOptions{})
				require.NoError(t, err)
				start := time.Now()
				_, err = remoteReader.ReadPages(ctx, 0, page)
				require.NoError(t, err)
				require.Less(t, time.Since(start), c.maxRecallDuration)

				reader, err := fs.Open(ctx, attributes.Inode, writable)
				require.NoError(t, err)
				remoteWriter, err := remote.Open(ctx, attributes.Inode, writeOnly)
				require.NoError(t, err)
				require.NoError(t, remoteWriter.Write(ctx, 0, []byte("new"), vfs.WriteOptions{}))
				_, err = reader.ReadPages(ctx, 0, page)
				require.ErrorContains(t, err, "may yet zero the page")
				close(kernel.unlocked)
				_, err = reader.ReadPages(ctx, 0, page)
				require.NoError(t, err)
				require.Equal(t, "new", string(page[:3]))
			})
		})
	}
}

// The caller of the fallocate locks the page once it gets a CPU, so the fill must not wait for that call.
func TestReleaseWaitsForAStarvedHolePunch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &lockedKernel{unlocked: make(chan struct{})}
		local, inode := createFile(t, startNodeWithKernel(t, v, nil, kernel), "file")
		page := make([]byte, 4096)
		require.NoError(t, local.Write(ctx, 0, page, vfs.WriteOptions{IsSynchronous: true}))
		remote, err := startNode(t, v, nil).Open(ctx, inode, writeOnly)
		require.NoError(t, err)
		require.NoError(t, local.Allocate(ctx, 0, 3, vfs.AllocateOptions{KeepsSize: true, Zeroes: true, Releases: true}))
		local.WatchAllocationCall(&vfs.AllocationCall{HasReturned: func() bool { return false }, IsStarved: func() bool { return true }})
		remoteErrors := make(chan error, 1)
		go func() { remoteErrors <- remote.Write(ctx, 0, []byte("new"), vfs.WriteOptions{}) }()

		time.Sleep(2 * time.Minute)
		_, err = local.ReadPages(ctx, 0, page)
		close(kernel.unlocked)
		require.NoError(t, errors.Join(err, <-remoteErrors))
		_, err = local.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		require.Equal(t, "new", string(page[:3]))
		require.NoError(t, local.Sync(ctx), "the node must not have been fenced")
	})
}

// The holder of the kernel's lock waits for the fill. If it is the fallocate itself after a fence, or if both calls are hidden,
// neither AllocationCall nor WithInodeLockCheck helps.
func TestFillAfterAHolePunchEndsWhileTheLockHolderNeedsItsPage(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ isProvenHolder, hasCallReturned bool }{
		"visible write": {isProvenHolder: true}, "visible fallocate": {hasCallReturned: true}, "running fallocate or hidden calls": {},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &lockedKernel{unlocked: make(chan struct{})}
				defer close(kernel.unlocked)
				local, inode := createFile(t, startNodeWithKernel(t, v, nil, kernel), "file")
				page := make([]byte, 4096)
				require.NoError(t, local.Write(ctx, 0, page, vfs.WriteOptions{IsSynchronous: true}))
				remote, err := startNode(t, v, nil).Open(ctx, inode, writeOnly)
				require.NoError(t, err)
				require.NoError(t, local.Allocate(ctx, 0, 3, vfs.AllocateOptions{KeepsSize: true, Zeroes: true, Releases: true}))
				local.WatchAllocationCall(&vfs.AllocationCall{HasReturned: func() bool { return c.hasCallReturned }, IsStarved: func() bool { return false }})
				require.NoError(t, remote.Write(ctx, 0, []byte("new"), vfs.WriteOptions{}))

				_, err = local.ReadPages(vfs.WithInodeLockCheck(ctx, func(context.Context) bool { return c.isProvenHolder }), 0, page)
				if !c.isProvenHolder && !c.hasCallReturned {
					knownbug.ExpectViolation(t, "E3", "the kernel may yet zero the page", err)
					return
				}
				require.NoError(t, err)
				require.Equal(t, "new", string(page[:3]))
			})
		})
	}
}
