// Command runtests builds the tests once, and runs each top-level test in its own process.
//
//	go run ./test/cmd/runtests [FLAG...] [PACKAGE...] [-args TEST_FLAG...]
//
// A fork closes its copy of each open descriptor, which sends a FLUSH. In a shared process, one test's forks would
// publish the buffered writes of another, and block on its stopped nodes.
//
// Tests start longest first, while the sum of their expected CPU use fits the budget: a cluster that is starved of
// CPU time loses its leases and elections. Steal time lowers the budget. No test is retried.
// A skip that skips.txt does not list is a failure.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/store/slowness"
)

// budgetShare is the default share of the CPUs that tests may use on average. The rest absorbs bursts.
const budgetShare = 0.625

type options struct {
	patterns      []string
	testArguments []string
	runPattern    string
	usesRace      bool
	isVerbose     bool
	recordsCosts  bool
	repeatCount   int
	budgetCores   float64
	timeout       time.Duration
	logDirectory  string
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	var err error
	if len(os.Args) > 2 && os.Args[1] == superviseArgument {
		err = superviseTest(ctx, os.Args[2:])
	} else {
		err = runTests(ctx, parseOptions(os.Args[1:]))
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "runtests:", err)
		os.Exit(1)
	}
}

func parseOptions(arguments []string) options {
	var o options
	flags := flag.NewFlagSet("runtests [FLAG...] [PACKAGE...] [-args TEST_FLAG...]", flag.ExitOnError)
	flags.StringVar(&o.runPattern, "run", "", "`regexp` that selects top-level tests; each part after a slash selects their subtests")
	flags.BoolVar(&o.usesRace, "race", true, "build the tests and leasefs with the race detector")
	flags.BoolVar(&o.isVerbose, "v", false, "print the output of each test")
	flags.BoolVar(&o.recordsCosts, "record", false, "update "+costsPath+" with the tests that pass")
	flags.IntVar(&o.repeatCount, "count", 1, "number of runs of each test, all of which must pass")
	flags.Float64Var(&o.budgetCores, "cores", budgetShare*float64(runtime.NumCPU()), "limit of the running tests' expected CPU use")
	flags.DurationVar(&o.timeout, "timeout", 10*time.Minute, "timeout of each top-level test")
	flags.StringVar(&o.logDirectory, "logs", "", "`directory` for the output of each test (default bin/test-logs in the module)")
	if index := slices.Index(arguments, "-args"); index >= 0 {
		arguments, o.testArguments = arguments[:index], arguments[index+1:]
	}
	for _ = flags.Parse(arguments); flags.NArg() > 0; _ = flags.Parse(flags.Args()[1:]) { // Parse exits on an error.
		o.patterns = append(o.patterns, flags.Arg(0))
	}
	if len(o.patterns) == 0 {
		o.patterns = []string{"./..."}
	}
	return o
}

func runTests(ctx context.Context, o options) error {
	if o.repeatCount < 1 || o.budgetCores <= 0 || o.timeout <= 0 {
		return errors.New("-count, -cores and -timeout must be positive")
	}
	startTime := time.Now()
	root, packages, err := listPackages(ctx, o.patterns)
	if err != nil {
		return err
	}
	costs, costsErr := readCosts(filepath.Join(root, costsPath))
	allowedSkips, skipsErr := readAllowedSkips(filepath.Join(root, skipsPath))
	if err := errors.Join(costsErr, skipsErr); err != nil {
		return err
	}
	if o.logDirectory == "" {
		o.logDirectory = filepath.Join(root, "bin", "test-logs")
	}
	binaryDirectory, err := createTemporaryDirectory()
	if err != nil {
		return err
	}
	defer os.RemoveAll(binaryDirectory)
	environment, err := buildBinaries(ctx, root, binaryDirectory, packages, o.usesRace)
	if err != nil {
		return err
	}
	jobs, err := listJobs(ctx, packages, costs, o)
	if err != nil {
		return err
	}
	fmt.Printf("Built %d packages in %.0f s. Running %d tests on %.1f cores, with logs in %s\n",
		len(packages), time.Since(startTime).Seconds(), len(jobs), o.budgetCores, o.logDirectory)

	summary := &report{output: os.Stdout, allowedSkips: allowedSkips, isVerbose: o.isVerbose}
	budget := newBudget(o.budgetCores, slowness.ReadCPUTimes)
	scheduleJobs(ctx, jobs, budget.getCores, func(j job) { summary.addResult(runJob(ctx, j, environment, o)) })
	fmt.Println(budget)
	err = errors.Join(summary.printSummary(time.Since(startTime)), context.Cause(ctx))
	if o.recordsCosts {
		costs.update(summary.results, o.runPattern == "" && ctx.Err() == nil)
		err = errors.Join(err, costs.write(filepath.Join(root, costsPath)))
	}
	return err
}

// createTemporaryDirectory returns a directory that other users can traverse. Its name is short, because tests bind
// Unix sockets below it.
func createTemporaryDirectory() (string, error) {
	directory, err := os.MkdirTemp("", "")
	if err != nil {
		return "", err
	}
	return directory, os.Chmod(directory, 0o755)
}
