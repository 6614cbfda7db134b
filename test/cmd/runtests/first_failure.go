package main

import (
	"fmt"
	"regexp"
	"strings"
)

const maxFailureLength = 700

var (
	// assertionPattern matches a report of testify at any indentation, because a test can repeat the output of its child process.
	assertionPattern = regexp.MustCompile(`\tError Trace:\t\S*?([^\s/]+:\d+)\n(?:.*\n)*? *\t(Error: .*\n?(?: +\t.*\n?)*)`)
	testFieldPattern = regexp.MustCompile(`\tTest: .*`)
	// cleanupPattern matches the messages that the harness adds after a failure.
	cleanupPattern = regexp.MustCompile(`: (end of /|logs and records are in )`)
	crashPattern   = regexp.MustCompile(`(?m)^\s*((?:panic: |fatal error: |WARNING: DATA RACE).*(?:\n.*){0,5})`)
)

// findFirstFailure returns the first failed assertion or crash in the output of a failed test, as one line. The text of t.Error
// looks like that of t.Log, so otherwise it returns the last message.
func findFirstFailure(output string) string {
	var text string
	assertion, crash := assertionPattern.FindStringSubmatchIndex(output), crashPattern.FindStringSubmatchIndex(output)
	switch {
	case assertion != nil && (crash == nil || assertion[0] < crash[0]):
		text = output[assertion[2]:assertion[3]] + " " + testFieldPattern.ReplaceAllString(output[assertion[4]:assertion[5]], "")
	case crash != nil:
		text = output[crash[2]:crash[3]]
	default:
		for line := range strings.Lines(output) {
			if logLinePattern.MatchString(line) && !cleanupPattern.MatchString(line) {
				text = "last message: " + line
			}
		}
	}
	text = strings.Join(strings.Fields(text), " ")
	if omittedCount := len(text) - maxFailureLength; omittedCount > 0 { // The end has the assertion's message.
		text = fmt.Sprintf("%s [%d bytes omitted] %s", text[:maxFailureLength*3/4], omittedCount, text[len(text)-maxFailureLength/4:])
	}
	return strings.ToValidUTF8(text, "")
}
