package faults

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/testfs"
)

func mapForReading(t *testing.T, file *os.File, size int) []byte {
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	return mapping
}

func getKernelSize(file *os.File) (int, error) { return unix.IoctlGetInt(int(file.Fd()), unix.TIOCINQ) }

// The kernel applies the size in the reply to a LINK or SETATTR when the caller runs again, and discards the pages beyond it.
func TestLateReplyKeepsAStoreToARemoteAppend(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	c.startBusyLoopServer()
	a, b := c.nodes[0], c.nodes[1]
	for description, change := range map[string]func(path string) error{
		"link":  func(path string) error { return os.Link(path, path+".link") },
		"chmod": func(path string) error { return os.Chmod(path, 0o600) },
	} {
		name := newFileName()
		testfs.WriteFile(t, b.getPath(name), "1234")
		file := testfs.OpenFile(t, a.getPath(name), unix.O_RDWR)
		require.NoError(t, appendByte(b.getPath(name))) // The first refresh always probes the kernel's lock.
		mapping := testfs.MapFile(t, file, 6, unix.MAP_SHARED)
		isChanged := func(*pb.TxnRequest) bool {
			var stat unix.Stat_t
			return unix.Stat(b.getPath(name), &stat) == nil && (stat.Nlink == 2 || stat.Mode&0o777 == 0o600)
		}
		changing := c.starveAfterCommit(a, isChanged, 600*time.Millisecond, func() error { return change(a.getPath(name)) })
		time.Sleep(100 * time.Millisecond) // The reply should precede the append.
		require.NoError(t, appendByte(b.getPath(name)))
		require.NoError(t, errors.Join(testfs.CopyInKernel(mapping[5:], []byte("s")), changing.wait()))
		size, err := getKernelSize(file)
		require.NoError(t, errors.Join(err, unix.Msync(mapping, unix.MS_SYNC)))
		require.Equal(t, 6, size, "FIONREAD after %s", description)
		testfs.RequireContent(t, b.getPath(name), "1234xs")
		require.NoError(t, errors.Join(testfs.UnmapFile(mapping), file.Close()))
	}
}

func TestPartitionedNodeServesNoOldPages(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b, loaded := c.nodes[0], c.nodes[1], make([]byte, 3)
	testfs.WriteFile(t, b.getPath("file"), "old")
	mapping := mapForReading(t, testfs.OpenFile(t, a.getPath("file"), unix.O_RDONLY), len(loaded))
	require.NoError(t, testfs.CopyInKernel(loaded, mapping))

	unblockRequests, unblockEvents := a.proxy.Requests.Block(), a.proxy.Events.Block()
	overwriteFile(t, b.getPath("file"), []byte("new"))
	load := startCall(func() error { return testfs.CopyInKernel(loaded, mapping) })
	load.hasReturned(200 * time.Millisecond)
	unblockRequests()
	unblockEvents()
	require.NoError(t, load.wait())
	require.Equal(t, "new", string(loaded))
}

// Prefetches share the kernel's background slots with writeback.
func TestWaitingPrefetchesDoNotBlockTheRecallOfAnotherFile(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 3})
	a, reader, holder := c.nodes[0], c.nodes[1], c.nodes[2]
	const prefetchBytes, prefetchCount = 16 * testfs.KiB, 1500
	stored := bytes.Repeat([]byte("s"), 64*testfs.KiB)
	testfs.WriteFile(t, a.getPath("mapped"), make([]byte, len(stored)))
	locked := testfs.OpenFile(t, holder.getPath("locked"), unix.O_CREAT|unix.O_WRONLY)
	require.NoError(t, locked.Truncate(prefetchBytes*prefetchCount))
	prefetched, remote := testfs.OpenFile(t, a.getPath("locked"), unix.O_RDONLY), testfs.OpenFile(t, reader.getPath("mapped"), unix.O_RDONLY)
	require.NoError(t, testfs.CopyInKernel(testfs.MapFile(t, testfs.OpenFile(t, a.getPath("mapped"), unix.O_RDWR), len(stored), unix.MAP_SHARED), stored))
	unset, err := c.setHook(holder, hook.BeforeRecall, blockCaller)
	require.NoError(t, err)
	testfs.WriteAt(t, locked, 0, "x")

	prefetch := startCall(func() (err error) {
		for index := int64(0); index < prefetchCount && err == nil; index++ {
			err = unix.Fadvise(int(prefetched.Fd()), index*prefetchBytes, prefetchBytes, unix.FADV_WILLNEED)
		}
		return err
	})
	prefetch.hasReturned(2 * time.Second)
	read := startReadAt(remote, stored)
	hasReturned := read.hasReturned(15 * time.Second)
	unset()
	require.True(t, hasReturned, "the read returned before the end of the prefetches")
	require.NoError(t, errors.Join(read.wait(), prefetch.wait()))
	// The last prefetches were refused.
	tail, err := testfs.ReadBySendfile(prefetched, prefetchBytes*(prefetchCount-1))
	require.NoError(t, err)
	require.Equal(t, strings.Repeat("\x00", prefetchBytes), string(tail))
}
