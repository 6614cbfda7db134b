package testfs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TryScript runs a bash script in directory with arguments as $1, $2 and so on, and returns its
// combined output. The script stops at the first failing command.
func TryScript(ctx context.Context, directory, script string, arguments ...string) (string, error) {
	// The shell changes directory itself: between fork and exec, a slow mount would stall the Go runtime.
	shellArguments := []string{"-euo", "pipefail", "-c", `cd "$0"; ` + script, directory}
	command := exec.CommandContext(ctx, "bash", append(shellArguments, arguments...)...)
	command.Env = append(os.Environ(), "LC_ALL=C")
	command.WaitDelay = 5 * time.Second
	output, err := command.CombinedOutput()
	if err != nil {
		const outputLimit = 8 * KiB
		err = fmt.Errorf("script %q in %q: %w; end of output:\n%s", script, directory, err, output[max(0, len(output)-outputLimit):])
	}
	return string(output), err
}

// RunScript is TryScript, and requires success.
func RunScript(t testing.TB, directory, script string, arguments ...string) string {
	t.Helper()
	output, err := TryScript(t.Context(), directory, script, arguments...)
	require.NoError(t, err)
	return output
}

// SkipWithoutPrograms skips the test unless each program is in PATH.
func SkipWithoutPrograms(t testing.TB, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("program %q is not installed", program)
		}
	}
}

// SkipUnlessRoot skips a test that needs privileges, for example to act as several users.
func SkipUnlessRoot(t testing.TB) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("the test needs root")
	}
}
