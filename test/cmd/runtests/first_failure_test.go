package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func formatAssertion(location, message string) string {
	return "        a_test.go:1: \n" +
		"            \tError Trace:\t/source/" + location + "\n" +
		"            \t            \t\t\t\t/source/caller_test.go:2\n" +
		"            \tError:      \tReceived unexpected error:\n" +
		"            \t            \tsignal: killed\n" +
		"            \tTest:       \tTestA\n" +
		"            \tMessages:   \t" + message + "\n" +
		"        a_test.go:3: later message\n"
}

func TestSummaryEndsWithTheFirstFailure(t *testing.T) {
	const crash = "    WARNING: DATA RACE\n    Write at 0x1\n"
	first, second := formatAssertion("first_test.go:10", "node 2"), formatAssertion("second_test.go:20", "node 3")
	for output, expected := range map[string]string{
		first + second + crash: "first_test.go:10 Error: Received unexpected error: signal: killed Messages: node 2\n",
		crash + first:          "WARNING: DATA RACE Write at 0x1 ",
		"    a_test.go:1: start\n    a_test.go:2: wrong size\n    process.go:3: end of /node0.log:\n": "last message: a_test.go:2: wrong size\n",
	} {
		var printed strings.Builder
		summary := &report{output: &printed}
		summary.addResult(result{output: output, err: errors.New("exit status 1")})
		require.Error(t, summary.printSummary(0))
		_, failures, _ := strings.Cut(printed.String(), "\nFailures:\n")
		assert.Contains(t, failures, "\n    "+expected)
	}
}

func TestLongFailureKeepsItsStartAndEnd(t *testing.T) {
	text := findFirstFailure(formatAssertion("a_test.go:1", strings.Repeat("x", 5000)+" end"))
	require.Regexp(t, `^a_test.go:1 Error: .* bytes omitted\] x+ end$`, text)
	require.Less(t, len(text), maxFailureLength+50)
}
