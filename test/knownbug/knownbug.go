// Package knownbug marks the tests of open bugs as expected to fail.
//
// Such a test checks its setup with ordinary assertions, so that any other failure still fails it. It passes only
// the violation of the promised behavior to this package, and has an entry in docs/known-issues.md.
//
// With LEASEFS_TEST_KNOWN_BUGS=fail, a violation fails its test.
package knownbug

import (
	"os"
	"testing"
)

// ExpectFailure records the violation of a bug that shows in every run. A nil violation fails the test,
// so that a fixed bug cannot stay marked.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil && !isStrict() {
		t.Error("the known bug did not show: assert the promised behavior, and remove its entry from docs/known-issues.md")
		return
	}
	ExpectIntermittentFailure(t, violation)
}

// ExpectIntermittentFailure records the violation of a bug that depends on a race or on the kernel's version.
// A nil violation means that it did not show in this run.
func ExpectIntermittentFailure(t testing.TB, violation error) {
	t.Helper()
	switch {
	case violation == nil:
		t.Log("the known bug did not show in this run")
	case isStrict():
		t.Error(violation)
	default:
		t.Logf("expected failure: %v", violation)
	}
}

func isStrict() bool { return os.Getenv("LEASEFS_TEST_KNOWN_BUGS") == "fail" }
