package lockholder

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/childcall"
	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// The child that closes a probe's duplicate has the locked description until it runs.
func TestSearchOmitsTheChildOfOwnSystemCall(t *testing.T) {
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[1])
	defer unix.Close(pipe[0]) // This ends the blocked write with EPIPE.
	capacity, err := unix.FcntlInt(uintptr(pipe[1]), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	go func() { _ = childcall.Write(uintptr(pipe[1]), make([]byte, capacity+1)) }()
	var child uint32
	require.Eventually(t, func() bool {
		processes, _ := procinfo.Host.ListAllProcesses()
		if index := slices.IndexFunc(processes, func(id uint32) bool { return childcall.ResolveThread(id) != id }); index >= 0 {
			child = processes[index]
		}
		return child != 0
	}, 10*time.Second, time.Millisecond)

	var inspectedProcesses []uint32
	s := &search{Killer: new(Killer), isInspected: map[uint32]bool{}, children: map[uint32][]uint32{}}
	require.NoError(t, s.inspectNewProcesses(func(process uint32) (*mountstate.File, error) {
		inspectedProcesses = append(inspectedProcesses, process)
		return nil, nil
	}))
	require.Contains(t, inspectedProcesses, uint32(os.Getppid()))
	require.NotContains(t, inspectedProcesses, child)
}
