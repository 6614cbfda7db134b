package vfs_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const lockingProcess, writingProcess = 10, 20

// killingKernel kills lockingProcess for any lost lock.
type killingKernel struct {
	cachelessKernel
	hasKilled *atomic.Bool
}

func (k killingKernel) NoteLostLocks([]vfs.LostLock) { k.hasKilled.Store(true) }

func (k killingKernel) MayHaveLostLock(process uint32) bool { return process == lockingProcess }

type reclaimFixture struct {
	t                        *testing.T
	volume                   *memvolume.Volume
	victim, survivor         *vfs.FileSystem
	isPartitioned, hasKilled atomic.Bool
}

func runWithReclaimFixture(t *testing.T, name string, run func(f *reclaimFixture)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := &reclaimFixture{t: t, volume: memvolume.Format(t, 64)}
			f.survivor = startNode(t, f.volume, nil)
			f.victim = startNodeWithKernel(t, f.volume, func() memstore.Delivery {
				return memstore.Delivery{DropsRequest: f.isPartitioned.Load()}
			}, killingKernel{hasKilled: &f.hasKilled})
			t.Cleanup(f.rejoin)
			run(f)
		})
	})
}

func (f *reclaimFixture) fence() {
	f.isPartitioned.Store(true)
	time.Sleep(20 * time.Second)
	require.Equal(f.t, 1, f.volume.CountKeys(meta.ClassMember))
}

func (f *reclaimFixture) rejoin() {
	f.isPartitioned.Store(false)
	time.Sleep(30 * time.Second)
}

// create returns a handle through which process, whose lock owner has the same number, has written content.
func (f *reclaimFixture) create(name string, process uint32, content []byte) (*vfs.Handle, uint64) {
	handle, attributes, err := f.victim.Create(f.t.Context(), describeFile(name), vfs.OpenOptions{IsWritable: true, PID: process})
	require.NoError(f.t, err)
	if content != nil {
		f.write(handle, process, 0, content)
	}
	return handle, attributes.Inode
}

func (f *reclaimFixture) write(handle *vfs.Handle, process uint32, offset uint64, content []byte) {
	defer handle.StartWrite(uint64(process))()
	handle.IdentifyWriter(uint64(process), func() uint32 { return process })
	require.NoError(f.t, handle.Write(f.t.Context(), offset, content, vfs.WriteOptions{Owner: uint64(process)}))
}

func (f *reclaimFixture) requireComplete(handle *vfs.Handle, name string, expected []byte) {
	f.t.Helper()
	require.NoError(f.t, handle.Flush(f.t.Context(), 0))
	attributes, err := f.survivor.Lookup(f.t.Context(), meta.RootInode, name)
	require.NoError(f.t, err)
	reader, content := openFile(f.t, f.survivor, attributes.Inode, vfs.OpenOptions{}), make([]byte, len(expected)+1)
	length, err := reader.Read(f.t.Context(), 0, content)
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(expected, content[:length]), "the content of %d bytes differs from the expected %d", length, len(expected))
	require.NoError(f.t, reader.Sync(f.t.Context()), "the file is marked")
}

func (f *reclaimFixture) requireLost(handle *vfs.Handle, inode uint64) {
	f.t.Helper()
	require.Error(f.t, handle.Flush(f.t.Context(), 0))
	reader, err := f.survivor.Open(f.t.Context(), inode, vfs.OpenOptions{})
	if err == nil {
		err = reader.Sync(f.t.Context())
	}
	require.ErrorIs(f.t, err, vfs.ErrIncompleteFile)
}

func (f *reclaimFixture) changeMode(inode uint64) {
	_, err := f.survivor.SetAttributes(f.t.Context(), inode, vfs.AttributeChange{Mode: new(uint32(0o600))})
	require.NoError(f.t, err)
}

// fillVolume writes through the survivor until length bytes or ENOSPC, and removes that file.
func (f *reclaimFixture) fillVolume(length uint64) (err error) {
	handle, _ := createFile(f.t, f.survivor, "filler")
	for offset := uint64(0); offset < length && err == nil; offset += meta.ChunkSize {
		err = handle.Write(f.t.Context(), offset, make([]byte, meta.ChunkSize), synchronousWrite)
	}
	handle.Close()
	require.NoError(f.t, f.survivor.Remove(f.t.Context(), meta.RootInode, "filler", false))
	time.Sleep(10 * time.Second)
	return err
}

func drawContent(length int) []byte {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	return content
}

func TestNextIncarnationTakesBackUnchangedFiles(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"buffered": 0, "in its publication": 3500 * time.Millisecond, "published": 20 * time.Second} {
		runWithReclaimFixture(t, name, func(f *reclaimFixture) {
			content := drawContent(40*meta.ChunkSize + 100)
			large, _ := f.create("large", writingProcess, content)
			f.write(large, writingProcess, 5, []byte("patch"))
			copy(content[5:], "patch")
			small, _ := f.create("small", writingProcess, []byte("first"))
			empty, _ := f.create("empty", writingProcess, nil)
			needed, neededInode := f.create("needed", writingProcess, []byte("lost"))
			time.Sleep(age)
			f.fence()
			f.changeMode(neededInode)
			require.NoError(f.t, f.fillVolume(8<<20))
			f.rejoin()
			f.write(small, writingProcess, 5, []byte(" second"))
			f.requireComplete(large, "large", content)
			f.requireComplete(small, "small", []byte("first second"))
			f.requireComplete(empty, "empty", nil)
			f.requireLost(needed, neededInode)
			require.Zero(f.t, f.volume.CountKeys(meta.ClassRetention))
		})
	}
	runWithReclaimFixture(t, "failed close", func(f *reclaimFixture) {
		handle, inode := f.create("output", writingProcess, []byte("first"))
		f.fence()
		result := make(chan error, 1)
		go func() { result <- handle.FlushDuplicate(f.t.Context(), writingProcess) }()
		f.rejoin()
		require.Error(f.t, <-result)
		f.requireLost(handle, inode)
	})
	runWithReclaimFixture(t, "fenced twice", func(f *reclaimFixture) {
		handle, inode := f.create("output", writingProcess, []byte("first"))
		f.fence()
		f.rejoin()
		f.write(handle, writingProcess, 5, []byte(" second"))
		f.fence()
		f.changeMode(inode)
		f.rejoin()
		f.requireLost(handle, inode)
	})
}

func TestBufferWhoseBlocksAWriteHasNeededIsLost(t *testing.T) {
	t.Parallel()
	runWithReclaimFixture(t, "", func(f *reclaimFixture) {
		handle, inode := f.create("large", writingProcess, make([]byte, 40*meta.ChunkSize)) // The filler has the same checksums.
		f.fence()
		require.ErrorIs(f.t, f.fillVolume(math.MaxInt64), syscall.ENOSPC)
		f.rejoin()
		f.requireLost(handle, inode)
	})
}

func TestNextIncarnationTakesBackPages(t *testing.T) {
	t.Parallel()
	runWithReclaimFixture(t, "", func(f *reclaimFixture) {
		handle, _ := f.create("mapped", writingProcess, make([]byte, 4096))
		require.NoError(f.t, handle.Sync(f.t.Context()))
		page, result := make([]byte, 4096), make(chan error, 1)
		_, err := handle.ReadPages(f.t.Context(), 0, page)
		require.NoError(f.t, err)
		f.fence()
		copy(page, "stored")
		go func() { result <- handle.WritePages(f.t.Context(), 0, page) }()
		f.rejoin()
		require.NoError(f.t, <-result)
		f.requireComplete(handle, "mapped", page)
	})
}

func TestNextIncarnationTakesBackAdvisoryLocks(t *testing.T) {
	t.Parallel()
	request := meta.AdvisoryLock{Owner: lockingProcess, End: 9, IsExclusive: true, IsProcessOwned: true}
	// Each case has a lock, a file that its holder has updated, and the output of another process.
	type files struct {
		lock, competitor, update, other *vfs.Handle
		updateInode                     uint64
	}
	prepare := func(f *reclaimFixture, grantCount int) (h files) {
		var lockInode uint64
		h.lock, lockInode = f.create("lock", lockingProcess, nil)
		h.update, h.updateInode = f.create("update", lockingProcess, nil)
		require.NoError(f.t, h.update.Sync(f.t.Context()))
		for range grantCount {
			require.NoError(f.t, h.lock.Lock(f.t.Context(), request, false))
		}
		h.competitor = openFile(f.t, f.survivor, lockInode, vfs.OpenOptions{})
		f.write(h.update, lockingProcess, 0, []byte("locked"))
		h.other, _ = f.create("other", writingProcess, []byte("other"))
		f.fence()
		return h
	}
	for name, grantCount := range map[string]int{"stored": 1, "delegated": 8} {
		runWithReclaimFixture(t, name+"/not needed", func(f *reclaimFixture) {
			h := prepare(f, grantCount)
			if grantCount == 1 {
				require.NoError(f.t, h.competitor.Lock(f.t.Context(), meta.AdvisoryLock{Owner: 1, Start: 10, End: 10, IsExclusive: true}, false))
			}
			f.rejoin()
			require.False(f.t, f.hasKilled.Load())
			require.ErrorIs(f.t, h.competitor.Lock(f.t.Context(), request, false), syscall.EAGAIN)
			require.NoError(f.t, h.lock.Unlock(request))
			require.NoError(f.t, h.competitor.Lock(f.t.Context(), request, false))
			f.requireComplete(h.update, "update", []byte("locked"))
		})
		runWithReclaimFixture(t, name+"/passed on and released", func(f *reclaimFixture) {
			h := prepare(f, grantCount)
			require.NoError(f.t, h.competitor.Lock(f.t.Context(), request, false))
			require.NoError(f.t, h.competitor.Unlock(request))
			f.rejoin()
			require.True(f.t, f.hasKilled.Load())
			require.Error(f.t, h.lock.Unlock(request))
			f.requireLost(h.update, h.updateInode)
			f.requireComplete(h.other, "other", []byte("other"))
			require.Zero(f.t, f.volume.CountKeys(meta.ClassAdvisory))
		})
	}
	runWithReclaimFixture(t, "holder loses a write", func(f *reclaimFixture) {
		h := prepare(f, 1)
		f.changeMode(h.updateInode)
		f.rejoin()
		require.True(f.t, f.hasKilled.Load())
		f.requireLost(h.update, h.updateInode)
		f.requireComplete(h.other, "other", []byte("other"))
	})
	runWithReclaimFixture(t, "pending unlock", func(f *reclaimFixture) {
		h, result := prepare(f, 1), make(chan error, 1)
		go func() { result <- h.lock.Unlock(request) }()
		f.rejoin()
		require.ErrorIs(f.t, <-result, kv.ErrFenced)
		require.NoError(f.t, h.competitor.Lock(f.t.Context(), request, false))
		f.requireComplete(h.update, "update", []byte("locked"))
	})
}
