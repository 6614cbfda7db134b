package posix

import (
	"errors"
	"fmt"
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

// cleansPagesBeforeWriteback reports whether FUSE writes back copies of pages, as it does before Linux 6.16.
func cleansPagesBeforeWriteback(t *testing.T) bool {
	t.Helper()
	var name unix.Utsname
	require.NoError(t, unix.Uname(&name))
	var major, minor int
	_, err := fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	require.NoError(t, err)
	return major == 6 && minor < 16
}
