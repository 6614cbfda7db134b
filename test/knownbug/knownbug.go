// Package knownbug marks the tests of open bugs as expected to fail.
//
// Such a test checks its setup with ordinary assertions, and passes only the violation of the promised behavior to this
// package. In each function, issueID is a row of docs/known-issues.md that names the test, and symptom is a regular
// expression for the violation's message. A violation with another message fails the test.
//
// With LEASEFS_TEST_KNOWN_BUGS=fail, each violation fails its test, and the absence of one does not.
package knownbug

import (
	"fmt"
	"os"
	"regexp"
	"testing"
)

// ExpectViolation records a bug that shows in every run. A nil violation fails the test, so that a fixed bug cannot
// stay listed.
func ExpectViolation(t testing.TB, issueID, symptom string, violation error) {
	t.Helper()
	switch {
	case violation == nil:
		if !isStrict() {
			t.Errorf("known issue %s did not show: assert the promised behavior, and remove its row from docs/known-issues.md", issueID)
		}
	case !regexp.MustCompile(symptom).MatchString(violation.Error()):
		t.Errorf("the violation does not match the symptom %q of known issue %s: %v", symptom, issueID, violation)
	case isStrict():
		t.Errorf("known issue %s: %v", issueID, violation)
	default:
		t.Logf("expected failure %s: %v", issueID, violation)
	}
}

// ExpectViolationInAttempts records a bug that shows in most runs. It runs attempt as a subtest until that returns a
// violation, and fails the test if none of maxAttemptCount runs does.
func ExpectViolationInAttempts(t *testing.T, issueID, symptom string, maxAttemptCount int, attempt func(t *testing.T) error) {
	t.Helper()
	var violation error
	for index := 0; index < maxAttemptCount && violation == nil; index++ {
		hasReturned := false
		t.Run(fmt.Sprint("attempt ", index+1), func(t *testing.T) { violation, hasReturned = attempt(t), true })
		if !hasReturned {
			return // The subtest has failed or was skipped.
		}
	}
	ExpectViolation(t, issueID, symptom, violation)
}

// ExpectRareViolations records a bug that a run can miss. More than maxCount violations fail the test, so that a rare
// bug cannot become common. The test must make more than maxCount attempts, and pass only their non-nil violations.
func ExpectRareViolations(t testing.TB, issueID, symptom string, maxCount int, violations []error) {
	t.Helper()
	for _, violation := range violations {
		ExpectViolation(t, issueID, symptom, violation)
	}
	if len(violations) > maxCount {
		t.Errorf("known issue %s showed %d times, expected at most %d", issueID, len(violations), maxCount)
	}
}

func isStrict() bool { return os.Getenv("LEASEFS_TEST_KNOWN_BUGS") == "fail" }
