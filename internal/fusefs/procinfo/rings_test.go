package procinfo

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEachTransferIsTracedByItsOwnStack(t *testing.T) {
	const transferFrames = "[<0>] request_wait_answer+0x1/0x2\n[<0>] fuse_direct_io+0x1/0x2\n"
	reader := createFake(t, map[string]string{"7/stack": ""})
	defer reader.closeCallFiles()
	write := Call{Thread: 7, Number: unix.SYS_WRITE}
	for _, test := range []struct {
		outerFrame      string
		isRing, is32Bit bool
	}{
		{"io_write", true, false},
		{"vfs_write", false, false},
		{"__io_read.constprop.0", true, false},
		{"aio_write", false, false},
		{"do_int80_emulation", false, true},
		{"entry_INT80_compat", false, true},
	} {
		require.NoError(t, os.WriteFile(reader.getThreadPath(7, "stack"), []byte(transferFrames+"[<0>] "+test.outerFrame+"+0x1/0x2\n"), 0o600))
		call, isRing := reader.TraceTransfer(t.Context(), 7, write)
		require.Equal(t, test.isRing, isRing, test.outerFrame)
		require.Equal(t, test.is32Bit, call.Is32Bit, test.outerFrame)
	}
}
