package fusefs

import (
	"os"
	"syscall"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

func TestABlockedInlineAnswerDoesNotStopTheReader(t *testing.T) {
	sockets, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_SEQPACKET|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	device, kernel := os.NewFile(uintptr(sockets[0]), "device"), os.NewFile(uintptr(sockets[1]), "kernel")
	defer kernel.Close()
	connection, err := device.SyscallConn()
	require.NoError(t, err)
	dispatched, result := make(chan bool), make(chan error)
	reader := &deviceReader{
		connection: connection,
		answer:     func(request) { <-t.Context().Done() },
		dispatch: func(_ request, mayRunInline bool) bool {
			dispatched <- mayRunInline
			return mayRunInline
		},
	}
	go func() { result <- reader.serve() }()
	sendRequest := func(thread uint32) (isInline bool) {
		r := make(request, unsafe.Sizeof(fuse.InHeader{}))
		r.getHeader().Opcode, r.getHeader().Pid = opLookup, thread
		_, err := kernel.Write(r)
		require.NoError(t, err)
		return <-dispatched
	}
	for blockedCount := 0; blockedCount < 3; {
		if sendRequest(1) {
			blockedCount++
		}
	}
	require.False(t, sendRequest(2), "a request of another thread ends the series")
	require.NoError(t, device.Close())
	require.NoError(t, <-result)
}
