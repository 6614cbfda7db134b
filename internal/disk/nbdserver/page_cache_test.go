package nbdserver

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startWithCachedData returns the first byteCount bytes of the disk, which are random.
func startWithCachedData(t *testing.T, byteCount int) (*testClient, []byte) {
	c, data := startTransmission(t), make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	require.Zero(t, c.runRequest(request{command: commandWrite, length: len(data)}, data))
	descriptor := c.server.export.Disk.file.Fd()
	if err := unix.Cachestat(uint(descriptor), new(unix.CachestatRange), new(unix.Cachestat_t), 0); err != nil {
		t.Skip("cachestat:", err)
	} else if _, err := unix.Preadv2(int(descriptor), [][]byte{{0}}, 0, unix.RWF_NOWAIT); err != nil {
		t.Skip("preadv2 with RWF_NOWAIT:", err)
	}
	c.waitForSlots(c.server.requestSlots, 0)
	return c, data
}

func TestCachedSmallReadNeedsNoOtherThread(t *testing.T) {
	c, data := startWithCachedData(t, 1<<20)
	readSlots := c.server.export.Disk.smallReadSlots
	for range maxSmallReadCount {
		readSlots.acquire()
		defer readSlots.release()
	}
	for _, r := range []request{{offset: 0, length: 1}, {offset: 4095, length: 2}, {offset: 12345, length: maxSmallReadBytes}} {
		require.Zero(t, c.runRequest(r, nil))
		require.True(t, bytes.Equal(data[r.offset:][:r.length], c.readBytes(r.length)))
		c.waitForSlots(c.server.replyLock, 0)
	}
}

func TestPageCacheStartsNoDiskRead(t *testing.T) {
	const offset, length = testDiskBytes / 2, maxSmallReadBytes
	c, _ := startWithCachedData(t, 1)
	cache := c.server.export.Disk.cache
	require.Zero(t, c.runRequest(request{command: commandWrite, offset: offset, length: 1}, []byte{1}))
	require.False(t, cache.tryRead(make([]byte, length), offset))
	require.False(t, cache.contains(offset, length))
	require.Zero(t, c.runRequest(request{command: commandRead, offset: offset, length: length}, nil))
	require.True(t, bytes.Equal(append([]byte{1}, make([]byte, length-1)...), c.readBytes(length)))
}

func TestFullSocketDelaysNoRequestAfterACachedRead(t *testing.T) {
	const readCount, length = 200, maxSmallReadBytes
	c, data := startWithCachedData(t, readCount*length)
	require.NoError(t, c.socket.SetReadBuffer(length))
	c.server.export.WriteSwitch.mutex.Lock()
	for index := range readCount {
		c.sendRequest(request{commandRead, uint64(index), int64(index * length), length}, nil)
	}
	c.sendRequest(request{commandWrite, readCount, testDiskBytes - 1, 1}, []byte{1})
	c.waitForSlots(c.server.export.Disk.writeSlots, 1)
	for range readCount {
		cookie, errno := c.readReplyHeader()
		require.Zero(t, errno)
		require.True(t, bytes.Equal(data[cookie*length:][:length], c.readBytes(length)), "the data of read %d", cookie)
	}
	c.server.export.WriteSwitch.mutex.Unlock()
	cookie, errno := c.readReplyHeader()
	require.EqualValues(t, readCount, cookie)
	require.Zero(t, errno)
}
