package vfs_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/simulation/model"
)

const (
	// referenceBytes exceeds the 8 MiB of transient segments.
	referenceBytes = 12 << 20
	// lockExpiryDelay exceeds the idle time of a lock, and then that of its inode.
	lockExpiryDelay = time.Minute
)

// referenceFixture is a file that writer has published, and that reader reads.
type referenceFixture struct {
	writer, reader *vfs.FileSystem
	disk           *countingDisk
	inode          uint64
	expected       []byte
}

func startReferenceFixture(t *testing.T, readCacheBytes int64) *referenceFixture {
	v := memvolume.Format(t, 128)
	f := &referenceFixture{writer: startNode(t, v, nil), disk: &countingDisk{Disk: v.Disk}, expected: generateReference(1)}
	output, inode := createFile(t, f.writer, "reference")
	require.NoError(t, output.Write(t.Context(), 0, f.expected, vfs.WriteOptions{}))
	require.NoError(t, output.Flush(t.Context(), 0))
	output.Close()
	time.Sleep(lockExpiryDelay)
	reader, err := vfs.Start(t.Context(), vfs.Config{
		Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: f.disk, Kernel: cachelessKernel{}, WallClock: time.Now,
		MemoryLimit: 32 << 20, ReadCacheBytes: readCacheBytes,
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, reader.Close(context.Background())) })
	f.reader, f.inode = reader, inode
	return f
}

// runReader checks each chunk through a new handle, in steps of stride chunks, and returns the bytes that it has read from the disk.
func (f *referenceFixture) runReader(t *testing.T, stride int) int64 {
	const chunkCount = referenceBytes / meta.ChunkSize
	before := f.disk.byteCount.Load()
	input, err := f.reader.Open(t.Context(), f.inode, vfs.OpenOptions{})
	require.NoError(t, err)
	defer input.Close()
	for step := range chunkCount {
		offset := (step + 1) * stride % chunkCount * meta.ChunkSize
		if stride == 1 {
			offset = step * meta.ChunkSize
		}
		requireContent(t, input, offset, f.expected[offset:][:meta.ChunkSize])
	}
	return f.disk.byteCount.Load() - before
}

const sequentialStride, randomStride = 1, 37

func (f *referenceFixture) link(t *testing.T, name string) {
	_, err := f.writer.Link(t.Context(), f.inode, meta.RootInode, name)
	require.NoError(t, err)
}

func TestRandomlyReadChunksOutlastTheLockAndARemoteLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startReferenceFixture(t, 16<<20)
		require.GreaterOrEqual(t, f.runReader(t, randomStride), int64(referenceBytes))
		f.runReader(t, randomStride)
		time.Sleep(lockExpiryDelay)
		require.Zero(t, f.runReader(t, randomStride), "after the idle lock has ended")
		f.link(t, "first")
		require.Zero(t, f.runReader(t, randomStride), "after the recall by a link")
		time.Sleep(lockExpiryDelay)
		f.link(t, "second")
		require.Zero(t, f.runReader(t, sequentialStride), "after a link without a recall")
	})
}

func TestOnlyARepeatedStreamIsRetained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startReferenceFixture(t, 16<<20)
		for _, expectedBytes := range []int64{referenceBytes, referenceBytes, 0} {
			require.Equal(t, expectedBytes, f.runReader(t, sequentialStride))
			time.Sleep(lockExpiryDelay)
		}
	})
}

func TestRetainedChunksStayWithinTheCacheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startReferenceFixture(t, 1<<20)
		f.runReader(t, randomStride)
		require.GreaterOrEqual(t, f.runReader(t, randomStride), int64(referenceBytes-9<<20))
	})
}

func TestRetainedChunksEndWithARemoteWrite(t *testing.T) {
	// Without a delay the next reads use views, and after one they take the lock at once.
	for name, delay := range map[string]time.Duration{"recall": 0, "idle lock": lockExpiryDelay} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startReferenceFixture(t, 16<<20)
				f.runReader(t, randomStride)
				f.link(t, "before")
				time.Sleep(delay)
				require.Less(t, f.runReader(t, randomStride), int64(referenceBytes/2))
				time.Sleep(delay)
				output := openFile(t, f.writer, f.inode, vfs.OpenOptions{IsWritable: true})
				f.expected = generateReference(2)
				require.NoError(t, output.Write(t.Context(), 0, f.expected, vfs.WriteOptions{}))
				require.NoError(t, output.Flush(t.Context(), 0))
				f.link(t, "after")
				time.Sleep(delay)
				f.runReader(t, randomStride)
			})
		})
	}
}

func generateReference(seed uint64) []byte {
	return slices.Concat(model.GetData(2*seed, referenceBytes/2), model.GetData(2*seed+1, referenceBytes/2))
}
