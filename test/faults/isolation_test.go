package faults

import (
	"bufio"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

const isolatedVariable = "LEASEFS_TEST_ISOLATED"

// statusPattern matches the lines in which go test reports its progress.
var statusPattern = regexp.MustCompile(`^( *--- (PASS|FAIL)|=== |PASS$|FAIL$)`)

// runInOwnProcess runs the test in parallel in a new process, and returns true. In that process it
// returns false, and the test goes on.
//
// Each fork closes its copy of every open descriptor, which sends a FLUSH. In a shared process, one
// test's forks would publish the buffered writes of another, and block on its stopped nodes.
func runInOwnProcess(t *testing.T) bool {
	if os.Getenv(isolatedVariable) != "" {
		return false
	}
	t.Parallel()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.Command(os.Args[0], "-test.v", "-test.run", pattern)
	if deadline, isSet := t.Deadline(); isSet {
		command.Args = append(command.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	flag.Visit(func(f *flag.Flag) {
		if strings.HasPrefix(f.Name, "faults.") {
			command.Args = append(command.Args, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	command.Env = append(os.Environ(), isolatedVariable+"=1", "LEASEFS_TEST_BINARY="+harness.GetBinary(t))
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	hasPassed, lines := false, bufio.NewScanner(output)
	lines.Buffer(nil, 1<<24)
	for lines.Scan() {
		hasPassed = hasPassed || strings.Contains(lines.Text(), "--- PASS: "+t.Name()+" ")
		if !statusPattern.MatchString(lines.Text()) {
			fmt.Fprintln(t.Output(), strings.TrimPrefix(lines.Text(), "    "))
		}
	}
	require.NoError(t, command.Wait())
	require.True(t, hasPassed, "the process did not run the test")
	return true
}
