package procinfo

import (
	"os"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyResidentPagesOfNoFileAreAnonymous(t *testing.T) {
	pageBytes := os.Getpagesize()
	path := t.TempDir() + "/input"
	require.NoError(t, os.WriteFile(path, make([]byte, 2*pageBytes), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	mapPages := func(descriptor, flags int) (pages []byte, buffer unix.RemoteIovec) {
		pages, err := unix.Mmap(descriptor, 0, 2*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|flags)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Munmap(pages)) })
		return pages, unix.RemoteIovec{Base: uintptr(unsafe.Pointer(&pages[1])), Len: pageBytes}
	}
	isAnonymous := func(buffers ...unix.RemoteIovec) bool {
		return Host.HasOnlyAnonymousPages(uint32(os.Getpid()), buffers)
	}

	anonymousPages, anonymous := mapPages(-1, unix.MAP_ANONYMOUS)
	anonymousPages[0] = 1
	require.False(t, isAnonymous(anonymous), "the last page is not resident")
	anonymousPages[pageBytes] = 1
	require.True(t, isAnonymous(anonymous))

	filePages, ofFile := mapPages(int(file.Fd()), 0)
	runtime.KeepAlive(filePages[0] + filePages[pageBytes])
	require.False(t, isAnonymous(anonymous, ofFile))
	require.False(t, isAnonymous(unix.RemoteIovec{Base: 1 << 62, Len: 1}), "outside the address space")
}
