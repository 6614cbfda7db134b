package transport

import (
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestInitWithoutARequiredCapabilityIsRefused(t *testing.T) {
	answerInitWithout := func(missingFlag uint64) error {
		sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		defer unix.Close(sockets[0])
		defer unix.Close(sockets[1])
		request, flags := make([]byte, unsafe.Sizeof(fuse.InitIn{})), ^missingFlag
		*CastPrefix[fuse.InitIn](request) = fuse.InitIn{Flags: uint32(flags), Flags2: uint32(flags >> 32)}
		_, err = unix.Write(sockets[0], request)
		require.NoError(t, err)
		return new(Device).answerInit(sockets[1])
	}
	require.NoError(t, answerInitWithout(0))
	require.NoError(t, answerInitWithout(fuse.CAP_DIRECT_IO_ALLOW_MMAP|fuse.CAP_HAS_EXPIRE_ONLY))
	for name, flag := range map[string]uint64{
		"FUSE_HANDLE_KILLPRIV_V2": fuse.CAP_HANDLE_KILLPRIV_V2, "FUSE_SETXATTR_EXT": fuse.CAP_SETXATTR_EXT,
	} {
		require.ErrorContains(t, answerInitWithout(flag), "this kernel lacks "+name)
	}
}
