package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// backgroundPackage runs on a simulated clock and starts a worker on each CPU. Its tests run at the lowest priority
// and outside the budget, so they use the time that the others leave.
const backgroundPackage = "test/simulation"

// minJobCores limits the number of mostly idle tests that run at once, whose bursts and disk syncs can coincide.
const minJobCores = 0.5

type testID struct{ packageName, testName string }

func (id testID) String() string { return id.packageName + " " + id.testName }

// job is one run of a top-level test.
type job struct {
	testID
	testPackage  *testPackage
	runPattern   string
	logPath      string
	expectedCost cost
}

func (j job) isBackground() bool { return j.packageName == backgroundPackage }

// listJobs asks each test binary for the tests that o selects.
func listJobs(ctx context.Context, packages []*testPackage, costs costTable, o options) ([]job, error) {
	patterns := strings.Split(o.runPattern, "/")
	subtestPattern := ""
	for _, pattern := range patterns[1:] {
		subtestPattern += "/(" + pattern + ")"
	}
	listings := make([][]byte, len(packages))
	var group errgroup.Group
	for index, p := range packages {
		group.Go(func() (err error) {
			listings[index], err = runProgram(ctx, p.directory, p.binary, "-test.list="+cmp.Or(patterns[0], "."))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var jobs []job
	for index, p := range packages {
		for _, name := range strings.Fields(string(listings[index])) {
			if strings.HasPrefix(name, "Benchmark") {
				continue
			}
			id := testID{p.name, name}
			for runIndex := range o.repeatCount {
				logName := name + ".log"
				if runIndex > 0 {
					logName = fmt.Sprintf("%s.%d.log", name, runIndex)
				}
				jobs = append(jobs, job{
					testID: id, testPackage: p, runPattern: "^" + name + "$" + subtestPattern,
					logPath: filepath.Join(o.logDirectory, p.name, logName), expectedCost: costs.estimate(id, p.usesHarness),
				})
			}
		}
	}
	if len(jobs) == 0 {
		return nil, fmt.Errorf("no test matches -run %q", o.runPattern)
	}
	return jobs, nil
}

// scheduleJobs calls run once for each job, and returns when all calls have. It starts them longest first, each
// once it fits budgetCores, and starts none after the end of ctx. No job counts as more than half of the budget, so that
// none waits for all others to end.
func scheduleJobs(ctx context.Context, jobs []job, budgetCores float64, run func(job)) {
	var running sync.WaitGroup
	defer running.Wait()
	var waiting []job
	for _, j := range jobs {
		if j.isBackground() {
			running.Go(func() { run(j) })
		} else {
			waiting = append(waiting, j)
		}
	}
	slices.SortStableFunc(waiting, func(a, b job) int { return cmp.Compare(b.expectedCost.seconds, a.expectedCost.seconds) })
	budget := semaphore.NewWeighted(int64(budgetCores * 1000))
	for _, j := range waiting {
		millicores := int64(1000 * min(max(j.expectedCost.cores, minJobCores), budgetCores/2))
		if budget.Acquire(ctx, millicores) != nil {
			return
		}
		running.Go(func() {
			defer budget.Release(millicores)
			run(j)
		})
	}
}
