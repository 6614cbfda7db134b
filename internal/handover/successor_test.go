package handover

import (
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

const parentVariable = "LEASEFS_TEST_EXPECTED_PARENT"

// The test runs itself in a PID namespace, below its init or below a second shell.
func TestSuccessorIsAChildOfInitOnlyIfItsPredecessorIs(t *testing.T) {
	expectedParent := os.Getenv(parentVariable)
	if expectedParent == "" {
		if os.Geteuid() != 0 {
			t.Skip("a node needs root")
		}
		for parent, script := range map[string]string{"1": `"$@"; exit`, "self": `sh -c '"$@"; exit' sh "$@"; exit`} {
			command := exec.CommandContext(t.Context(), "unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", script, "sh", os.Args[0], "-test.run", t.Name())
			command.Env = append(os.Environ(), parentVariable+"="+parent)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "parent %s: %s", parent, output)
		}
		return
	}
	if expectedParent == "self" {
		expectedParent = strconv.Itoa(os.Getpid())
	}
	program := t.TempDir() + "/program"
	require.NoError(t, os.WriteFile(program, []byte("#!/bin/sh\nexec sleep 600\n"), 0o755))
	successor, err := StartSuccessor(program, nil)
	require.NoError(t, err)
	defer successor.Close()
	process, err := procfs.NewProc(successor.GetPID())
	require.NoError(t, err)
	status, err := process.Stat()
	require.NoError(t, err)
	require.Equal(t, expectedParent, strconv.Itoa(status.PPID))
	successor.Kill()
	if status, err = process.Stat(); err == nil {
		require.Contains(t, []string{"Z", "X"}, status.State)
	}
}
