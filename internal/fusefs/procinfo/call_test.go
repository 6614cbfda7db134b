package procinfo

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCallClassification(t *testing.T) {
	for name, test := range map[string]struct {
		number    uint64
		arguments [6]uint64
		expected  pathEffect
	}{
		"openat":                 {unix.SYS_OPENAT, [6]uint64{3, 8}, opensFile},
		"unlinkat":               {unix.SYS_UNLINKAT, [6]uint64{3, 8}, removesEntry},
		"renameat2":              {unix.SYS_RENAMEAT2, [6]uint64{3, 8, 4, 16}, renamesEntry},
		"linkat of a descriptor": {unix.SYS_LINKAT, [6]uint64{3, 8, 4, 16, unix.AT_EMPTY_PATH}, linksEntry},
		"utimensat":              {unix.SYS_UTIMENSAT, [6]uint64{3, 8}, setsAttributes},
		"lsetxattr":              {unix.SYS_LSETXATTR, [6]uint64{8}, changesXattr},
		"futimens":               {unix.SYS_UTIMENSAT, [6]uint64{3, 0}, 0},
		"chown of a descriptor":  {unix.SYS_FCHOWNAT, [6]uint64{3, 8, 0, 0, unix.AT_EMPTY_PATH}, 0},
		"statx":                  {unix.SYS_STATX, [6]uint64{3, 8}, 0},
		"fstat":                  {unix.SYS_FSTAT, [6]uint64{3, 8}, 0},
		"io_uring_enter":         {unix.SYS_IO_URING_ENTER, [6]uint64{3, 8}, 0},
	} {
		call := Call{Number: test.number, Arguments: test.arguments}
		require.Equal(t, test.expected, call.getPathEffect(), name)
		require.Equal(t, test.expected != 0, call.WalksPathWithoutTimes(), name)
	}
}

func TestPathArguments(t *testing.T) {
	reader := createFake(t, map[string]string{"7/mem": "-old\x00new/name\x00unterminated"})
	call := Call{7, unix.SYS_RENAMEAT, [6]uint64{1<<32 - 100, 1, 4, 5}, false}
	for index, expected := range []struct {
		directory int
		path      string
	}{{unix.AT_FDCWD, "old"}, {4, "new/name"}} {
		argument, exists := call.GetPath(index)
		path, isKnown := reader.ReadPath(7, argument.Address, make([]byte, 64))
		require.True(t, exists && isKnown)
		require.Equal(t, expected.directory, argument.Directory)
		require.Equal(t, expected.path, string(path))
	}
	_, exists := call.GetPath(2)
	require.False(t, exists)
	for address, bufferBytes := range map[uint64]int{5: 8, 14: 64, 1000: 64} {
		_, isKnown := reader.ReadPath(7, address, make([]byte, bufferBytes))
		require.False(t, isKnown, "address %d", address)
	}
}
