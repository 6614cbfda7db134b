package knownbug

import "testing"

// ExpectFailure is ExpectViolation without an issue and a symptom. New tests must not use it.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	ExpectViolation(t, "(unnamed)", "", violation)
}

// ExpectIntermittentFailure is ExpectFailure, but accepts a nil violation. New tests must not use it.
func ExpectIntermittentFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Log("the known bug did not show in this run")
		return
	}
	ExpectFailure(t, violation)
}
