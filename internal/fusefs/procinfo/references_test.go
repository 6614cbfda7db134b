package procinfo

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Drivers set bit 63 of the offset, and a path can have any length.
func TestMappedInodeFollowsUnusualMappings(t *testing.T) {
	reader := createFake(t, map[string]string{"7/task/7/status": "", "7/maps": "1000-2000 rw-s 8000000000000000 00:05 4 /dev/zero\n" +
		"2000-3000 r--s 00000000 08:01 9 /" + strings.Repeat("x 1 1 00:2a 8 ", 10000) + "\n" +
		"3000-4000 r--s 00000000 00:2a 9 /mount/lock\n"})
	mapped, err := reader.ListMappedInodes(7, unix.Mkdev(0, 42), map[uint64]bool{8: true, 9: true})
	require.NoError(t, err)
	require.Equal(t, []uint64{9}, mapped)
}
