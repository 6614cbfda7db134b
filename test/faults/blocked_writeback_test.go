package faults

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/testfs"
)

// The node cannot refuse a prefetch of one page, so those hold all background slots, and the writeback stays queued.
// Only a kernel before Linux 6.16 needs the probe that times out meanwhile.
func TestWritebackBehindWaitingPrefetchesKeepsItsStores(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 3})
	a, reader, holder := c.nodes[0], c.nodes[1], c.nodes[2]
	const prefetchCount, blockedTime = 1500, 7 * time.Second
	pageBytes := int64(os.Getpagesize())
	stored := bytes.Repeat([]byte("s"), 64*testfs.KiB)
	testfs.WriteFile(t, a.getPath("mapped"), make([]byte, len(stored)))
	locked := testfs.OpenFile(t, holder.getPath("locked"), unix.O_CREAT|unix.O_WRONLY)
	require.NoError(t, locked.Truncate(pageBytes*prefetchCount))
	prefetched, remote := testfs.OpenFile(t, a.getPath("locked"), unix.O_RDONLY), testfs.OpenFile(t, reader.getPath("mapped"), unix.O_RDONLY)
	mapped := testfs.OpenFile(t, a.getPath("mapped"), unix.O_RDWR)
	require.NoError(t, testfs.CopyInKernel(testfs.MapFile(t, mapped, len(stored), unix.MAP_SHARED), stored))
	unset, err := c.setHook(holder, hook.BeforeRecall, blockCaller)
	require.NoError(t, err)
	testfs.WriteAt(t, locked, 0, "x")

	prefetch := startCall(func() (err error) {
		for index := int64(0); index < prefetchCount && err == nil; index++ {
			err = unix.Fadvise(int(prefetched.Fd()), index*pageBytes, pageBytes, unix.FADV_WILLNEED)
		}
		return err
	})
	prefetch.hasReturned(2 * time.Second)
	writeback := startCall(func() error { return unix.SyncFileRange(int(mapped.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) })
	writeback.hasReturned(time.Second)
	read := startReadAt(remote, stored)
	read.hasReturned(blockedTime)
	unset()
	require.NoError(t, errors.Join(read.wait(), writeback.wait(), prefetch.wait(), mapped.Sync()))
}
