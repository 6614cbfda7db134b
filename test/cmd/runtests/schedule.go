package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// exclusivePackage runs on a simulated clock and starts a worker on each CPU. Its tests run last, one at a time. A low
// priority would not protect the others, because the host of a virtual machine ignores it.
const exclusivePackage = "test/simulation"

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

func (j job) isExclusive() bool { return j.packageName == exclusivePackage }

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
// once it fits the cores of getBudget, and starts none after the end of ctx. No job counts as more than half of the budget,
// so that none waits for all others to end.
func scheduleJobs(ctx context.Context, jobs []job, getBudget func() float64, run func(job)) {
	jobs = slices.SortedStableFunc(slices.Values(jobs), func(a, b job) int { return cmp.Compare(b.expectedCost.seconds, a.expectedCost.seconds) })
	var running sync.WaitGroup
	usedMillicores, freedMillicores := 0, make(chan int, len(jobs))
	for _, j := range jobs {
		for !j.isExclusive() && ctx.Err() == nil {
			budgetCores := getBudget()
			if millicores := int(1000 * min(max(j.expectedCost.cores, minJobCores), budgetCores/2)); usedMillicores+millicores <= int(1000*budgetCores) {
				usedMillicores += millicores
				running.Go(func() {
					run(j)
					freedMillicores <- millicores
				})
				break
			}
			select {
			case millicores := <-freedMillicores:
				usedMillicores -= millicores
			case <-time.After(budgetInterval):
			}
		}
	}
	running.Wait()
	for _, j := range jobs {
		if j.isExclusive() && ctx.Err() == nil {
			run(j)
		}
	}
}
