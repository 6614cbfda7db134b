package vfs_test

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const holderProcess, otherProcess, lockDescription = 1, 2, 3

var (
	processLock     = meta.AdvisoryLock{Owner: holderProcess, End: math.MaxInt64, IsExclusive: true, IsProcessOwned: true}
	descriptionLock = meta.AdvisoryLock{Owner: lockDescription, End: math.MaxInt64, IsExclusive: true, IsFlock: true}
)

func makeSharedLock(request meta.AdvisoryLock) meta.AdvisoryLock {
	request.IsExclusive = false
	return request
}

func readFileContent(t *testing.T, fs *vfs.FileSystem, inode uint64) string {
	content := make([]byte, 64)
	length, err := openFile(t, fs, inode, vfs.OpenOptions{}).Read(t.Context(), 0, content)
	require.NoError(t, err)
	return string(content[:length])
}

func TestEndOfALockPublishesWritesToOtherFiles(t *testing.T) {
	t.Parallel()
	type lockEnd func(t *testing.T, h *vfs.Handle, held meta.AdvisoryLock) error
	unlock := func(_ *testing.T, h *vfs.Handle, held meta.AdvisoryLock) error { return h.Unlock(held) }
	flush := func(t *testing.T, h *vfs.Handle, held meta.AdvisoryLock) error {
		return h.Flush(t.Context(), held.Owner)
	}
	release := func(_ *testing.T, h *vfs.Handle, _ meta.AdvisoryLock) error { h.Close(); return nil }
	convert := func(t *testing.T, h *vfs.Handle, held meta.AdvisoryLock) error {
		held.IsExclusive = !held.IsExclusive
		return h.Lock(t.Context(), held, false)
	}
	for name, testCase := range map[string]struct {
		held    meta.AdvisoryLock
		endLock lockEnd
	}{
		"fcntl unlock": {processLock, unlock}, "fcntl close": {processLock, flush}, "fcntl downgrade": {processLock, convert},
		"shared fcntl unlock": {makeSharedLock(processLock), unlock},
		"flock unlock":        {descriptionLock, unlock}, "flock close": {descriptionLock, release}, "flock downgrade": {descriptionLock, convert},
		"flock upgrade": {makeSharedLock(descriptionLock), convert},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 8)
				local, remote := startNode(t, v, nil), startNode(t, v, nil)
				locked, _ := createFile(t, local, "lock")
				require.NoError(t, locked.Lock(t.Context(), testCase.held, false))
				log, logInode := bufferSharedAppend(t, v, remote, local)
				counter, counterInode := createFile(t, local, "counter")
				require.NoError(t, log.Write(t.Context(), 0, []byte("!"), vfs.WriteOptions{IsAppend: true, Owner: holderProcess}))
				require.NoError(t, counter.Write(t.Context(), 0, []byte("1"), vfs.WriteOptions{Owner: holderProcess}))
				require.NoError(t, testCase.endLock(t, locked, testCase.held))
				require.Equal(t, "1", readFileContent(t, remote, counterInode))
				require.Equal(t, "savedbuffered!", readFileContent(t, remote, logInode))
			})
		})
	}
}

func TestUnlockReportsOnlyTheLostWritesOfItsHolder(t *testing.T) {
	t.Parallel()
	for writeOwner, expected := range map[uint64]error{holderProcess: memdisk.ErrInjected, otherProcess: nil} {
		synctest.Test(t, func(t *testing.T) {
			var isFailing atomic.Bool
			v := memvolume.Format(t, 8)
			local, remote := startNodeWithFailingDisk(t, v, &isFailing), startNode(t, v, nil)
			locked, lockInode := createFile(t, local, "lock")
			counter, counterInode := createFile(t, local, "counter")
			require.NoError(t, locked.Lock(t.Context(), processLock, false))
			require.NoError(t, counter.Write(t.Context(), 0, []byte("1"), vfs.WriteOptions{Owner: writeOwner}))
			isFailing.Store(true)
			require.ErrorIs(t, locked.Unlock(processLock), expected)
			isFailing.Store(false)

			require.NoError(t, openFile(t, remote, lockInode, writable).Lock(t.Context(), processLock, false))
			reader, err := remote.Open(t.Context(), counterInode, vfs.OpenOptions{})
			if expected == nil {
				require.NoError(t, err)
				require.NoError(t, reader.Sync(t.Context()))
			} else {
				require.ErrorIs(t, err, vfs.ErrIncompleteFile)
			}
		})
	}
}

// loseWrites has each of owners write through one handle, as the process processID, and then fails their publication.
// It also returns a handle of another file on that node.
func loseWrites(t *testing.T, v *memvolume.Volume, processID uint32, owners ...uint64) (locked, log *vfs.Handle) {
	var isFailing atomic.Bool
	fs := startNodeWithFailingDisk(t, v, &isFailing)
	locked, _ = createFile(t, fs, "lock")
	log, _ = createFile(t, fs, "log")
	for _, owner := range owners {
		log.IdentifyWriter(owner, func() uint32 { return processID })
		require.NoError(t, log.Write(t.Context(), 0, []byte("1"), vfs.WriteOptions{Owner: owner}))
	}
	isFailing.Store(true)
	require.ErrorIs(t, log.Flush(t.Context(), exitedProcess), memdisk.ErrInjected)
	isFailing.Store(false)
	return locked, log
}

const exitedProcess, unrelatedProcess, writerProcessID = 4, 5, 100

func TestLossOnASharedHandleFailsOneUnlockOfEachWriter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		locked, _ := loseWrites(t, memvolume.Format(t, 8), writerProcessID, holderProcess, otherProcess, exitedProcess)
		request := processLock
		for _, request.Owner = range []uint64{unrelatedProcess, exitedProcess} {
			require.NoError(t, locked.Lock(t.Context(), request, false))
			require.NoError(t, locked.PublishEarlierWrites())
			require.NoError(t, locked.Unlock(request))
		}
		for _, request.Owner = range []uint64{holderProcess, otherProcess} {
			for _, expected := range []error{memdisk.ErrInjected, nil} {
				require.NoError(t, locked.Lock(t.Context(), request, false))
				require.ErrorIs(t, locked.Unlock(request), expected)
			}
		}
		require.NoError(t, locked.Lock(t.Context(), processLock, false))
		require.ErrorIs(t, locked.PublishEarlierWrites(), memdisk.ErrInjected, "a failed unlock must not admit the stores")
	})
}

// The write waits for another node's lock of the file, while a thread of its process closes a duplicate descriptor.
func TestUnlockReportsTheLossOfAWriteThatOverlappedAFlush(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		v := memvolume.Format(t, 8)
		local := startNodeWithFailingDisk(t, v, &isFailing)
		remote, partition := startPartitionableNode(t, v)
		locked, _ := createFile(t, local, "lock")
		log, logInode := createFile(t, local, "log")
		require.NoError(t, locked.Lock(t.Context(), processLock, false))
		require.NoError(t, openFile(t, remote, logInode, writeOnly).Write(t.Context(), 0, []byte("0"), vfs.WriteOptions{}))
		partition()
		writeResult := make(chan error, 1)
		go func() {
			finish := log.StartWrite(holderProcess)
			err := log.Write(t.Context(), 0, []byte("1"), vfs.WriteOptions{Owner: holderProcess})
			finish()
			writeResult <- err
		}()
		synctest.Wait()
		require.NoError(t, log.FlushDuplicate(t.Context(), holderProcess))
		require.Empty(t, writeResult)
		require.NoError(t, <-writeResult)
		isFailing.Store(true)
		require.ErrorIs(t, locked.Unlock(processLock), memdisk.ErrInjected)
		isFailing.Store(false)
	})
}

func TestLossFailsOnlyTheUnlockOfTheLastSharedRange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		locked, _ := loseWrites(t, memvolume.Format(t, 8), writerProcessID, holderProcess)
		pendingByte := meta.AdvisoryLock{Owner: holderProcess, IsProcessOwned: true}
		sharedRange := meta.AdvisoryLock{Owner: holderProcess, IsProcessOwned: true, Start: 2, End: 511}
		require.NoError(t, locked.Lock(t.Context(), pendingByte, false))
		require.NoError(t, locked.Lock(t.Context(), sharedRange, false))
		require.NoError(t, locked.Unlock(pendingByte))
		require.ErrorIs(t, locked.Unlock(sharedRange), memdisk.ErrInjected)
		require.False(t, locked.HasAdvisoryLock(func(meta.AdvisoryLock) bool { return true }))
	})
}

// unlockFlockAfterLoss returns the result of an unlock by the process lockerID after lost writes of the process writerID.
func unlockFlockAfterLoss(t *testing.T, writerID, lockerID uint32) error {
	locked, _ := loseWrites(t, memvolume.Format(t, 8), writerID, holderProcess)
	request := descriptionLock
	request.PID = lockerID
	require.NoError(t, locked.Lock(t.Context(), request, false))
	return locked.Unlock(descriptionLock)
}

func TestFlockUnlockReportsOnlyTheLossOfItsProcess(t *testing.T) {
	t.Parallel()
	for writerID, expected := range map[uint32]error{writerProcessID: memdisk.ErrInjected, writerProcessID + 1: nil, 0: nil} {
		synctest.Test(t, func(t *testing.T) { require.ErrorIs(t, unlockFlockAfterLoss(t, writerID, writerProcessID), expected) })
	}
}

func TestFlockUnlockReportsTheLossOfAHiddenCaller(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		locked, _ := loseWrites(t, memvolume.Format(t, 8), 0, holderProcess)
		request := descriptionLock
		for _, request.Owner = range []uint64{unrelatedProcess, descriptionLock.Owner} {
			for _, expected := range []error{memdisk.ErrInjected, nil} {
				require.NoError(t, locked.Lock(t.Context(), request, false))
				require.ErrorIs(t, locked.Unlock(request), expected)
			}
		}
	})
}

// The unlock of another process succeeds, as any unlock does on ext4. The writer's descriptor has the error.
func TestFlockUnlockLeavesTheLossOfAnInheritingProcessToItsDescriptor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		locked, log := loseWrites(t, memvolume.Format(t, 8), writerProcessID, holderProcess)
		request := descriptionLock
		request.PID = writerProcessID - 1
		require.NoError(t, locked.Lock(t.Context(), request, false))
		require.NoError(t, locked.Unlock(descriptionLock))
		require.ErrorIs(t, log.Sync(t.Context()), memdisk.ErrInjected)
	})
}

// readDuringSplitWrite starts a flock unlock between the two pieces of an append, and returns what another node reads before the second.
func readDuringSplitWrite(t *testing.T, stallDuration time.Duration) string {
	v := memvolume.Format(t, 8)
	local, remote := startNode(t, v, nil), startNode(t, v, nil)
	locked, _ := createFile(t, local, "lock")
	log, logInode := createFile(t, local, "log")
	require.NoError(t, locked.Lock(t.Context(), descriptionLock, false))
	options := vfs.WriteOptions{IsAppend: true, Owner: otherProcess, Call: vfs.AppendCall{ID: 1, Length: 2}}
	require.NoError(t, log.Write(t.Context(), 0, []byte("a"), options))
	unlockResult := make(chan error, 1)
	go func() { unlockResult <- locked.Unlock(descriptionLock) }()
	time.Sleep(stallDuration)
	content := readFileContent(t, remote, logInode)
	require.NoError(t, log.Write(t.Context(), 1, []byte("b"), options))
	require.NoError(t, <-unlockResult)
	require.NotEmpty(t, readFileContent(t, remote, logInode))
	return content
}

func TestUnlockPublishesNoPartOfARunningWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { require.Empty(t, readDuringSplitWrite(t, time.Second)) })
}

// As on ext4, a prefix of a running write can be readable.
func TestUnlockPublishesThePrefixOfAWriteThatStalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { require.Equal(t, "a", readDuringSplitWrite(t, 21*time.Second)) })
}

func TestFlockUnlockDoesNotWaitForTheReaderOfAnUnrelatedFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		local := startNode(t, v, nil)
		reader, partition := startPartitionableNode(t, v)
		locked, _ := createFile(t, local, "lock")
		log, logInode := createFile(t, local, "log")
		require.NoError(t, log.Sync(t.Context()))
		require.Empty(t, readFileContent(t, reader, logInode))
		require.NoError(t, locked.Lock(t.Context(), descriptionLock, false))
		require.NoError(t, log.Write(t.Context(), 0, []byte("1"), vfs.WriteOptions{Owner: otherProcess}))
		partition()
		start := time.Now()
		require.NoError(t, locked.Unlock(descriptionLock))
		var violation error
		if duration := time.Since(start); duration > time.Second {
			violation = fmt.Errorf("the unlock took %v", duration)
		}
		knownbug.ExpectViolation(t, "E6", "the unlock took", violation)
	})
}

// unlockedKernel holds no lock of a file, so each probe arrives at once.
type unlockedKernel struct {
	cachelessKernel
	fs atomic.Pointer[vfs.FileSystem]
}

func (k *unlockedKernel) ProbeInodeLock(_ context.Context, _ uint32, inode uint64) {
	k.fs.Load().GetKernelCopies().NoteInodeLockHolder(inode)
}

func TestFlockUnlockDoesNotWaitAfterAnUnrelatedShortWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, kernel := memvolume.Format(t, 8), &unlockedKernel{}
		fs := startNodeWithKernel(t, v, nil, kernel)
		kernel.fs.Store(fs)
		locked, _ := createFile(t, fs, "lock")
		log, logInode := createFile(t, fs, "log")
		require.NoError(t, locked.Lock(t.Context(), descriptionLock, false))
		options := vfs.WriteOptions{Owner: otherProcess, Call: vfs.AppendCall{ID: 1, Length: 2}} // The reservation of an append would start a probe of its own.
		require.NoError(t, log.Write(t.Context(), 0, []byte("a"), options))
		start := time.Now()
		require.NoError(t, locked.Unlock(descriptionLock))
		require.Less(t, time.Since(start), time.Second)
		require.Equal(t, "a", readFileContent(t, startNode(t, v, nil), logInode))
	})
}
