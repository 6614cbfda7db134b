package procinfo

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A kernel without CONFIG_PROC_CHILDREN has no such files.
func TestListDescendantsWithoutChildrenFiles(t *testing.T) {
	contentByPath := map[string]string{}
	for process, parent := range map[int]int{1: 0, 10: 1, 20: 10, 21: 20, 22: 21, 30: 1, 40: 10} {
		contentByPath[fmt.Sprint(process, "/status")] = fmt.Sprintf("Tgid:\t%d\nPPid:\t%d\n", process, parent)
	}
	reader := createFake(t, contentByPath)
	require.Equal(t, []uint32{21, 22}, reader.ListDescendants(20))
	require.Equal(t, []uint32{22, 21, 20, 10, 1}, reader.ListLineage(22))
	require.Empty(t, reader.ListDescendants(98), "for a process that has exited")
}

// The thread may have executed a program with another ABI.
func TestCallAtALowAddressIsUnknownWithoutItsABI(t *testing.T) {
	const linePrefix = "4 0x3 0x0 0x2000 0x0 0x0 0x0 0xffc00000 "
	reader := createFake(t, map[string]string{"7/syscall": linePrefix + "0xf7000000", "7/auxv": "\x20\x00\x00\x00\x70\x05\xf0\xf7"})
	call, _ := reader.ReadCall(t.Context(), 7)
	require.True(t, call.Is32Bit)
	require.NoError(t, os.Remove(reader.getThreadPath(7, "auxv")))
	require.NoError(t, os.WriteFile(reader.getThreadPath(7, "syscall"), []byte(linePrefix+"0x401000"), 0o600))
	_, isKnown := reader.ReadCall(t.Context(), 7)
	require.False(t, isKnown)
}
