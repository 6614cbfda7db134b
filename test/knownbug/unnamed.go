package knownbug

import "testing"

// ExpectFailure is ExpectViolation without an issue and a symptom. New tests must not use it.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	ExpectViolation(t, "(unnamed)", "", violation)
}
