package main

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	skipsPath        = "test/cmd/runtests/skips.txt"
	slowestTestCount = 10
	// printedLineCount is the number of lines that are printed from each end of a failed test's output.
	printedLineCount = 80
)

var (
	statusPattern          = regexp.MustCompile(`^\s*--- (PASS|FAIL|SKIP): (\S+) \(`)
	currentTestPattern     = regexp.MustCompile(`^=== (?:RUN|CONT|NAME) +(\S+)`)
	logLinePattern         = regexp.MustCompile(`^\s+\S+\.go:\d+: (.*)`)
	expectedFailurePattern = regexp.MustCompile(`^expected failure\b`)
)

type result struct {
	job
	cost   cost
	output string
	// err is nil if the test passed, or was skipped as skips.txt allows.
	err error
	// firstFailure is repeated at the end of the summary, for a reader who sees only the last lines.
	firstFailure string
}

// readAllowedSkips returns a pattern for each line of the file. It must match the start of "PACKAGE TEST: MESSAGE".
func readAllowedSkips(path string) ([]*regexp.Regexp, error) {
	lines, err := readLines(path)
	var patterns []*regexp.Regexp
	for _, line := range lines {
		pattern, err := regexp.Compile("^(?:" + line + ")")
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		patterns = append(patterns, pattern)
	}
	return patterns, err
}

// report collects the results of concurrent jobs.
type report struct {
	allowedSkips []*regexp.Regexp
	isVerbose    bool

	mutex            sync.Mutex
	output           io.Writer
	results          []result
	skips            []string
	expectedFailures []string
}

// addResult decides whether a test has passed, and prints its output if not.
func (s *report) addResult(r result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasEnded, currentTest, lastMessages := false, r.testName, map[string]string{}
	for line := range strings.Lines(r.output) {
		if match := currentTestPattern.FindStringSubmatch(line); match != nil {
			currentTest = match[1]
		} else if match := logLinePattern.FindStringSubmatch(line); match != nil {
			lastMessages[currentTest] = match[1]
			if expectedFailurePattern.MatchString(match[1]) {
				s.expectedFailures = append(s.expectedFailures, fmt.Sprintf("%s %s: %.160s", r.packageName, currentTest, match[1]))
			}
		} else if match := statusPattern.FindStringSubmatch(line); match != nil {
			hasEnded = hasEnded || (match[2] == r.testName && match[1] != "FAIL")
			if match[1] != "SKIP" {
				continue
			}
			skip := fmt.Sprintf("%s %s: %s", r.packageName, match[2], lastMessages[match[2]])
			s.skips = append(s.skips, skip)
			if r.err == nil && !slices.ContainsFunc(s.allowedSkips, func(pattern *regexp.Regexp) bool { return pattern.MatchString(skip) }) {
				r.err = fmt.Errorf("%s does not list the skip %q", skipsPath, skip)
			}
		}
	}
	if r.err == nil && !hasEnded {
		r.err = fmt.Errorf("the process exited with code 0, but did not report that %s passed", r.testName)
	}
	switch {
	case s.isVerbose:
		fmt.Fprint(s.output, r.output)
	case r.err != nil:
		fmt.Fprint(s.output, shortenOutput(r.output))
	}
	if r.err != nil {
		r.firstFailure = findFirstFailure(r.output)
		fmt.Fprintln(s.output, r.describeFailure())
	}
	r.output = ""
	s.results = append(s.results, r)
}

func (r result) describeFailure() string {
	return fmt.Sprintf("FAIL %s (%.0f s): %v; see %s", r.testID, r.cost.seconds, r.err, r.logPath)
}

func shortenOutput(output string) string {
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(output)), func(line string) bool {
		return strings.HasPrefix(line, "=== PAUSE") || strings.HasPrefix(line, "=== CONT") || strings.Contains(line, "--- PASS: ")
	})
	if omittedCount := len(lines) - 2*printedLineCount; omittedCount > 0 {
		lines = slices.Replace(lines, printedLineCount, printedLineCount+omittedCount, fmt.Sprintf("[%d lines omitted]\n", omittedCount))
	}
	return strings.Join(lines, "")
}

// printSummary returns an error if any test has failed. No job may be running.
func (s *report) printSummary(duration time.Duration) error {
	slices.SortFunc(s.results, func(a, b result) int { return cmp.Compare(b.cost.seconds, a.cost.seconds) })
	var slowestTests, failures []string
	cpuSeconds := 0.0
	for index, r := range s.results {
		cpuSeconds += r.cost.seconds * r.cost.cores
		if index < slowestTestCount {
			slowestTests = append(slowestTests, fmt.Sprintf("%4.0f s %4.1f cores  %s", r.cost.seconds, r.cost.cores, r.testID))
		}
		if r.err != nil {
			failures = append(failures, strings.TrimSpace(r.describeFailure()+"\n    "+r.firstFailure))
		}
	}
	s.printSection("Expected failures", slices.Compact(slices.Sorted(slices.Values(s.expectedFailures))))
	s.printSection("Skips", slices.Sorted(slices.Values(s.skips)))
	s.printSection("Slowest tests", slowestTests)
	s.printSection("Failures", slices.Sorted(slices.Values(failures)))
	fmt.Fprintf(s.output, "\n%d tests ran and %d failed, in %.0f s with %.0f s of CPU time\n", len(s.results), len(failures), duration.Seconds(), cpuSeconds)
	if len(failures) > 0 {
		return fmt.Errorf("%d of %d tests failed", len(failures), len(s.results))
	}
	return nil
}

func (s *report) printSection(title string, lines []string) {
	if len(lines) > 0 {
		fmt.Fprintf(s.output, "\n%s:\n  %s\n", title, strings.Join(lines, "\n  "))
	}
}
