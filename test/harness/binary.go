// Package harness runs the leasefs binary and local clusters for black-box tests.
//
// LEASEFS_TEST_BINARY names a binary to use in place of one built from this module.
// LEASEFS_FENCE_GRACE replaces the 5 s after which a paused node is fenced even if no call waits for it.
// LEASEFS_TEST_STORE (etcd or builtin) selects the key store of clusters that name none.
//
// With -short, each function that builds or runs a program, or prepares for one, skips its test.
package harness

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// CommandTimeout bounds each command that Run executes.
const CommandTimeout = 3 * time.Minute

// GetModuleRoot returns the directory of go.mod.
func GetModuleRoot(t testing.TB) string {
	t.Helper()
	SkipInShortMode(t)
	root, err := findModuleRoot()
	require.NoError(t, err)
	return root
}

var findModuleRoot = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	return strings.TrimSpace(string(output)), err
})

// GetBinary returns the path of the leasefs binary, built with the race detector if the test is, and with the tag
// testhooks unless -short is set.
func GetBinary(t testing.TB) string {
	t.Helper()
	SkipInShortMode(t)
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// buildBinary builds into the module's bin directory, where test packages share one link step.
var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("LEASEFS_TEST_BINARY"); path != "" {
		return filepath.Abs(path)
	}
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	if err := recordSourceDependencies(root); err != nil {
		return "", err
	}
	directory, tags := filepath.Join(root, "bin", "test"), "testhooks"
	if testing.Short() { // Without the tag, the build reuses the packages that go test has compiled.
		directory, tags = directory+"-short", ""
	}
	arguments := []string{"build", "-tags", tags, "-buildvcs=false"}
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		directory += "-race"
		arguments = append(arguments, "-race")
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(directory, "leasefs")
	build := exec.Command("go", append(arguments, "-o", path, "./cmd/leasefs")...)
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build leasefs: %w\n%s", err, output)
	}
	return path, nil
})

// recordSourceDependencies lists the product's source directories, so that go test discards a cached result
// when a file in them changes.
func recordSourceDependencies(root string) error {
	for _, name := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, name), func(_ string, _ os.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	return nil
}

// Result is the outcome of a command.
type Result struct {
	Stdout   string
	Stderr   string
	ExitCode int
}

// Run executes leasefs with arguments. It fails the test only if the command cannot start or times out.
func Run(t testing.TB, arguments ...string) Result {
	t.Helper()
	return RunWithEnv(t, nil, arguments...)
}

// RunWithEnv is Run with additional environment variables, as NAME=value.
func RunWithEnv(t testing.TB, env []string, arguments ...string) Result {
	t.Helper()
	return RunProgram(t, env, GetBinary(t), arguments...)
}

// RunProgram is RunWithEnv for any program.
func RunProgram(t testing.TB, env []string, program string, arguments ...string) Result {
	t.Helper()
	SkipInShortMode(t)
	ctx, cancel := context.WithTimeout(context.Background(), CommandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, program, arguments...)
	command.Env = buildEnvironment(env)
	command.WaitDelay = 5 * time.Second
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	require.NoError(t, ctx.Err(), "%q: %s", command.Args, &stderr)
	require.NotNil(t, command.ProcessState, "%q: %v", command.Args, err)
	require.NotContains(t, stderr.String(), raceReportMarker)
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// buildEnvironment hides the machine's configuration file, and removes the race detector's 1 s delay at exit.
func buildEnvironment(env []string) []string {
	return slices.Concat([]string{"GORACE=atexit_sleep_ms=0", "LEASEFS_CONFIG=" + os.DevNull, "LEASEFS_FENCE_GRACE=5s"}, os.Environ(), env)
}

// RequireSuccess fails the test unless the exit code is 0, and returns the standard output.
func (r Result) RequireSuccess(t testing.TB) string {
	t.Helper()
	require.Zero(t, r.ExitCode, "stdout:\n%s\nstderr:\n%s", r.Stdout, r.Stderr)
	return r.Stdout
}

// RequireFailure fails the test unless the exit code is 1 and the standard error contains each of expectedTexts.
func (r Result) RequireFailure(t testing.TB, expectedTexts ...string) {
	t.Helper()
	require.Equal(t, 1, r.ExitCode, "stdout:\n%s\nstderr:\n%s", r.Stdout, r.Stderr)
	for _, text := range expectedTexts {
		require.Contains(t, r.Stderr, text)
	}
}
