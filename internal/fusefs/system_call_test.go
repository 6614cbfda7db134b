package fusefs

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPollSystemCallGivesUpOnAThreadThatKeepsRunning(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sh", "-c", "echo; while :; do :; done")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	_, state := pollSystemCall(t.Context(), uint32(command.Process.Pid), shortRunTime)
	require.Equal(t, stillRunning, state)
}
