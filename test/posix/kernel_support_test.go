package posix

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// skipWithoutWriteFlags asks the kernel on a file outside the mount, because a node can also return EOPNOTSUPP.
func skipWithoutWriteFlags(t *testing.T, flags int) {
	t.Helper()
	if flags&unix.RWF_NOAPPEND == 0 {
		return
	}
	fd, err := unix.MemfdCreate("flags", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(fd)
	if _, err = unix.Pwritev2(fd, [][]byte{{0}}, 0, unix.RWF_NOAPPEND); errors.Is(err, unix.EOPNOTSUPP) {
		t.Skip("RWF_NOAPPEND needs Linux 6.9")
	}
	require.NoError(t, err)
}
