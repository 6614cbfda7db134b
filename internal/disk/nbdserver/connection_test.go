package nbdserver

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testDiskBytes  = 64 << 20
	testExportName = "export"
	testTimeout    = time.Minute
)

// testClient is both ends of a connection without TLS.
type testClient struct {
	t      *testing.T
	socket *net.TCPConn
	server *Connection
	// served gets the result of Serve.
	served chan error
}

func startConnection(t *testing.T) *testClient {
	file, err := os.Create(filepath.Join(t.TempDir(), "disk"))
	require.NoError(t, err)
	require.NoError(t, file.Truncate(testDiskBytes))
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	require.NoError(t, dialed.SetDeadline(time.Now().Add(testTimeout)))
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	socket, err := NewSocket(accepted)
	require.NoError(t, err)
	export := Export{Disk: NewDisk(file), Name: testExportName, WriteSwitch: new(WriteSwitch)}
	export.WriteSwitch.Set(true)
	c := &testClient{t: t, socket: dialed, server: NewConnection(export, socket, socket, nil), served: make(chan error, 1)}
	go func() {
		c.served <- c.server.Serve(clientFlagNoZeroes)
		close(c.served)
	}()
	t.Cleanup(func() {
		_, _ = dialed.Close(), socket.Close()
		t.Log("the result of Serve:", <-c.served)
		export.Disk.Close()
		require.NoError(t, file.Close())
	})
	return c
}

func startTransmission(t *testing.T) *testClient {
	c := startConnection(t)
	c.sendOption(optionExportName, []byte(testExportName))
	require.EqualValues(t, testDiskBytes, binary.BigEndian.Uint64(c.readBytes(10)))
	return c
}

func (c *testClient) sendFields(fields ...any) {
	var message bytes.Buffer
	for _, field := range fields {
		require.NoError(c.t, binary.Write(&message, binary.BigEndian, field))
	}
	_, err := c.socket.Write(message.Bytes())
	require.NoError(c.t, err)
}

func (c *testClient) sendOption(option uint32, data []byte) {
	c.sendFields(uint64(optionMagic), option, uint32(len(data)), data)
}

func (c *testClient) sendRequest(r request, payload []byte) {
	c.sendFields(uint32(requestMagic), uint16(0), r.command, r.cookie, r.offset, uint32(r.length), payload)
}

func (c *testClient) readBytes(length int) []byte {
	data := make([]byte, length)
	_, err := io.ReadFull(c.socket, data)
	require.NoError(c.t, err)
	return data
}

func (c *testClient) readReplyHeader() (cookie uint64, errno syscall.Errno) {
	header := c.readBytes(replyHeaderBytes)
	require.EqualValues(c.t, replyMagic, binary.BigEndian.Uint32(header))
	return binary.BigEndian.Uint64(header[8:]), syscall.Errno(binary.BigEndian.Uint32(header[4:]))
}

func (c *testClient) runRequest(r request, payload []byte) syscall.Errno {
	c.sendRequest(r, payload)
	cookie, errno := c.readReplyHeader()
	require.Equal(c.t, r.cookie, cookie)
	return errno
}

func (c *testClient) waitForSlots(used slots, count int) {
	require.Eventually(c.t, func() bool { return len(used) == count }, testTimeout, time.Millisecond)
}

func TestWritesOfAConnectionRunConcurrently(t *testing.T) {
	const writeCount, length = 16, 4096
	c := startTransmission(t)
	c.server.export.WriteSwitch.mutex.Lock()
	for index := range writeCount {
		c.sendRequest(request{commandWrite, uint64(index), int64(index * length), length}, bytes.Repeat([]byte{byte(index)}, length))
	}
	c.waitForSlots(c.server.export.Disk.writeSlots, writeCount)
	require.Zero(t, c.runRequest(request{commandRead, writeCount, 0, length}, nil), "a read must not wait for the writes")
	c.readBytes(length)
	c.server.export.WriteSwitch.mutex.Unlock()
	for range writeCount {
		_, errno := c.readReplyHeader()
		require.Zero(t, errno)
	}
	for index := range writeCount {
		require.Zero(t, c.runRequest(request{commandRead, 0, int64(index * length), length}, nil))
		require.Equal(t, bytes.Repeat([]byte{byte(index)}, length), c.readBytes(length))
	}
}

func TestSmallReplyOvertakesLargeReads(t *testing.T) {
	const largeCount, largeBytes = 64, 256 << 10
	c := startTransmission(t)
	require.NoError(t, c.socket.SetReadBuffer(64<<10))
	for index := range largeCount {
		c.sendRequest(request{commandRead, uint64(index), int64(index * largeBytes), largeBytes}, nil)
	}
	c.waitForSlots(c.server.replyLock, 1)
	c.sendRequest(request{command: commandFlush, cookie: largeCount}, nil)
	c.waitForSlots(c.server.requestSlots, largeCount+1)
	time.Sleep(100 * time.Millisecond) // Its goroutine reaches replyLock.
	precedingCount := 0
	for cookie, _ := c.readReplyHeader(); cookie != largeCount; cookie, _ = c.readReplyHeader() {
		c.readBytes(largeBytes)
		precedingCount++
	}
	require.Less(t, precedingCount, maxLargeReadBytes/largeBytes)
}

func TestServeOutlastsTheWritesOfAClosedConnection(t *testing.T) {
	c := startTransmission(t)
	c.server.export.WriteSwitch.mutex.Lock()
	c.sendRequest(request{command: commandWrite, length: 1}, []byte{1})
	c.waitForSlots(c.server.export.Disk.writeSlots, 1)
	require.NoError(t, c.server.socket.Close())
	time.Sleep(100 * time.Millisecond)
	hasReturned := len(c.served) > 0
	c.server.export.WriteSwitch.mutex.Unlock()
	require.False(t, hasReturned)
	require.ErrorIs(t, <-c.served, net.ErrClosed)
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	c := startTransmission(t)
	for _, offset := range []int64{testDiskBytes - 1, -1, 1<<63 - 1} {
		require.Equal(t, syscall.EINVAL, c.runRequest(request{commandRead, 1, offset, 2}, nil))
		require.Equal(t, syscall.ENOSPC, c.runRequest(request{commandWrite, 2, offset, 2}, []byte{1, 1}))
	}
	require.Equal(t, syscall.EINVAL, c.runRequest(request{command: 99}, nil))
	c.server.export.WriteSwitch.Set(false)
	require.Equal(t, syscall.EPERM, c.runRequest(request{commandWrite, 3, testDiskBytes - 1, 1}, []byte{1}))
	require.Zero(t, c.runRequest(request{commandRead, 4, testDiskBytes - maxPayloadBytes, maxPayloadBytes}, nil))
	require.True(t, bytes.Equal(make([]byte, maxPayloadBytes), c.readBytes(maxPayloadBytes)), "a refused write has changed the disk")

	c.sendRequest(request{command: commandWrite, length: maxPayloadBytes + 1}, nil)
	require.ErrorContains(t, <-c.served, "at most 33554432")
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	c := startConnection(t)
	for _, refused := range []struct {
		option, expected uint32
		data             string
	}{
		{99, replyUnsupported, "data"},
		{optionGo, replyInvalid, ""},
		{optionGo, replyInvalid, "\xff\xff\xff\xff\x00\x00"},
		{optionGo, replyUnknownExport, "\x00\x00\x00\x01x\x00\x00"},
	} {
		c.sendOption(refused.option, []byte(refused.data))
		require.Equal(t, refused.expected, binary.BigEndian.Uint32(c.readBytes(20)[12:]), "%+v", refused)
	}
	c.sendOption(optionExportName, []byte("other"))
	require.ErrorContains(t, <-c.served, `requests export "other"`)
}
