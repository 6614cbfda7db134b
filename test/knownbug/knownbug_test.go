package knownbug

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
)

// failureRecorder records a failure without failing the test.
type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }
func (r *failureRecorder) Logf(string, ...any)   {}

func TestOnlyTheListedSymptomAndRatePass(t *testing.T) {
	listed, other := errors.New("the call took 7 s"), errors.New("input/output error")
	const symptom = `took \d+ s`
	for name, testCase := range map[string]struct {
		expect                  func(t testing.TB)
		fails, failsInStrictRun bool
	}{
		"listed":         {func(t testing.TB) { ExpectViolation(t, "E1", symptom, listed) }, false, true},
		"fixed":          {func(t testing.TB) { ExpectViolation(t, "E1", symptom, nil) }, true, false},
		"other symptom":  {func(t testing.TB) { ExpectViolation(t, "E1", symptom, other) }, true, true},
		"rare, missed":   {func(t testing.TB) { ExpectRareViolations(t, "E1", symptom, 1, nil) }, false, false},
		"rare":           {func(t testing.TB) { ExpectRareViolations(t, "E1", symptom, 1, []error{listed}) }, false, true},
		"rare, other":    {func(t testing.TB) { ExpectRareViolations(t, "E1", symptom, 1, []error{other}) }, true, true},
		"above the rate": {func(t testing.TB) { ExpectRareViolations(t, "E1", symptom, 1, []error{listed, listed}) }, true, true},
	} {
		for mode, expected := range map[string]bool{"": testCase.fails, "fail": testCase.failsInStrictRun} {
			t.Setenv("LEASEFS_TEST_KNOWN_BUGS", mode)
			recorder := &failureRecorder{TB: t}
			testCase.expect(recorder)
			assert.Equal(t, expected, recorder.hasFailed, "%s with LEASEFS_TEST_KNOWN_BUGS=%s", name, mode)
		}
	}
}
