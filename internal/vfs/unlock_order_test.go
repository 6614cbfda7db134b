package vfs_test

import (
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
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
			err := openFile(t, remote, counterInode, vfs.OpenOptions{}).Sync(t.Context())
			if expected == nil {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, vfs.ErrIncompleteFile)
			}
		})
	}
}
