package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/store/slowness"
)

func TestJobsStartLongestFirstWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newJob := func(packageName, name string, seconds, cores float64) job {
			return job{testID: testID{packageName, name}, expectedCost: cost{seconds, cores}}
		}
		var mutex sync.Mutex
		startTime, startSeconds := time.Now(), map[string]float64{}
		scheduleJobs(t.Context(), []job{
			newJob("a", "short", 1, 2), newJob("a", "idle", 5, 0), newJob("a", "wide", 30, 100), newJob("a", "long", 20, 2),
			newJob(exclusivePackage, "exclusive", 40, 100), newJob(exclusivePackage, "last", 2, 100),
		}, func() float64 { return 4 }, func(j job) {
			mutex.Lock()
			startSeconds[j.testName] = time.Since(startTime).Seconds()
			mutex.Unlock()
			time.Sleep(time.Duration(j.expectedCost.seconds) * time.Second)
		})
		require.Equal(t, map[string]float64{"wide": 0, "long": 0, "idle": 20, "short": 25, "exclusive": 30, "last": 70}, startSeconds)
		require.Equal(t, 72*time.Second, time.Since(startTime))
	})
}

func TestBudgetFollowsStealTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var times slowness.CPUTimes
		b := newBudget(20, func() (slowness.CPUTimes, error) { return times, nil })
		runForTwoMinutes := func(stealRatio float64) (cores float64) {
			for range 60 {
				time.Sleep(budgetInterval)
				times.Busy += 10 * budgetInterval
				times.Steal += time.Duration(stealRatio * float64(10*budgetInterval))
				cores = b.getCores()
			}
			return cores
		}
		require.Equal(t, []float64{20, 10, 20}, []float64{runForTwoMinutes(0.05), runForTwoMinutes(1), runForTwoMinutes(0)})
	})
}

func TestOnlyAPassOrAListedSkipSucceeds(t *testing.T) {
	const pass = "--- PASS: TestA (0.00s)\n"
	formatSkip := func(message string) string {
		return "=== RUN   TestA/case\n    a_test.go:1: " + message + "\n=== NAME  TestA\n    a_test.go:2: needs a flag\n" + pass + "    --- SKIP: TestA/case (0.00s)\n"
	}
	for name, testCase := range map[string]struct {
		output   string
		exitErr  error
		succeeds bool
	}{
		"pass":                 {pass, nil, true},
		"race after the pass":  {pass, errors.New("exit status 66"), false},
		"exit without a pass":  {"=== RUN   TestA\n", nil, false},
		"pass of another test": {"--- PASS: TestAB (0.00s)\n", nil, false},
		"listed skip":          {formatSkip("needs a flag"), nil, true},
		"unlisted skip":        {formatSkip("needs root"), nil, false},
	} {
		summary := &report{output: io.Discard, allowedSkips: []*regexp.Regexp{regexp.MustCompile(`^a TestA\S*: needs a flag`)}}
		summary.addResult(result{job: job{testID: testID{"a", "TestA"}}, output: testCase.output, err: testCase.exitErr})
		assert.Equal(t, testCase.succeeds, summary.printSummary(0) == nil, name)
	}
}

func TestRecordedCostsReplaceThoseOfTheirPackage(t *testing.T) {
	path, cluster := filepath.Join(t.TempDir(), "costs"), &testPackage{usesHarness: true}
	passed, failed, removed, other := testID{"a", "TestPassed"}, testID{"a", "TestFailed"}, testID{"a", "TestRemoved"}, testID{"b", "TestOther"}
	costs := costTable{passed: {1, 1}, failed: {2, 1}, removed: {3, 1}, other: {4, 1}}
	costs.update([]result{
		{job: job{testID: passed, testPackage: cluster}, cost: cost{7, 0.5}},
		{job: job{testID: failed, testPackage: cluster}, cost: cost{900, 0}, err: context.DeadlineExceeded},
	}, true)
	require.NoError(t, costs.write(path))
	actual, err := readCosts(path)
	require.NoError(t, err)
	require.Equal(t, costTable{passed: {7, 0.5}, failed: {2, 1}, other: {4, 1}}, actual)
}

// The supervisor kills all children of its process, so it runs in a child of the test.
func TestSupervisorReportsTheExitCodeAndKillsOrphans(t *testing.T) {
	const scriptVariable = "LEASEFS_TEST_SUPERVISED_SCRIPT"
	if script := os.Getenv(scriptVariable); script != "" {
		require.EqualError(t, superviseTest(t.Context(), []string{"sh", "-c", script}), "the test exited with code 3")
		return
	}
	pidPath := filepath.Join(t.TempDir(), "pid")
	supervisor := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	supervisor.Env = append(os.Environ(), fmt.Sprintf("%s=sleep 60 >/dev/null 2>&1 & echo $! >%q; exit 3", scriptVariable, pidPath))
	output, err := supervisor.CombinedOutput()
	require.NoError(t, err, "%s", output)
	content, err := os.ReadFile(pidPath)
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
	require.NoError(t, err)
	require.ErrorIs(t, unix.Kill(pid, 0), unix.ESRCH)
}
