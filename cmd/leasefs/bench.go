package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/leasefs/leasefs/internal/bench"
	"github.com/leasefs/leasefs/internal/localcluster"
)

func init() { registerCommand(newBenchCommand) }

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure and verify a shared file system through its mounts",
		Long: "Measure and verify a shared file system through its mounts.\n\n" +
			"Workloads use POSIX calls only and check every byte that they read. The exit status is\n" +
			"non-zero after any wrong answer or error.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newBenchPublishCommand(), newBenchMergeCommand(), newBenchPopulateCommand())
	command.AddCommand(slices.Concat(newBenchHotFileCommands(), newBenchContentionCommands(), newBenchDataCommands(), newBenchTreeCommands())...)
	return command
}

// benchOutput holds the flags that select the format of a report.
type benchOutput struct {
	command *cobra.Command
	json    *bool
	table   bench.TableOptions
	err     error // The first error of printResult.
}

func addBenchOutputFlags(command *cobra.Command) *benchOutput {
	output := &benchOutput{command: command, json: addJSONFlag(command)}
	command.Flags().BoolVar(&output.table.PerSecond, "per-second", false, "add a table row for each second")
	command.Flags().BoolVar(&output.table.PerMount, "per-mount", false, "add a table row for each mount")
	return output
}

// printResult prints a table as soon as its run ends.
func (o *benchOutput) printResult(result *bench.Result) {
	if !*o.json && o.err == nil {
		o.err = result.WriteTable(o.command.OutOrStdout(), o.table)
	}
}

// finishReport prints what follows the last run, and returns the command's error.
func (o *benchOutput) finishReport(report *bench.Report, runErr error) error {
	switch {
	case *o.json && len(report.Results) > 0:
		o.err = writeJSON(o.command.OutOrStdout(), report)
	case report.HighestRate != nil && runErr == nil:
		fmt.Fprintf(o.command.OutOrStdout(), "highest rate within the p99 limit: %.0f files/s\n", *report.HighestRate)
	}
	return errors.Join(runErr, report.CheckFailures(), o.err)
}

// benchFlags holds the flags common to all workloads.
type benchFlags struct {
	*benchOutput
	directory string
	options   bench.Options
}

func addBenchFlags(command *cobra.Command) *benchFlags {
	values := &benchFlags{benchOutput: addBenchOutputFlags(command)}
	addDirFlag(command, &values.directory)
	flags, options := command.Flags(), &values.options
	flags.StringSliceVar(&options.Mounts, "mounts", nil, "comma-separated mount `directories`; arguments are added to them")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of names, sizes, content and arrivals (default: random)")
	flags.DurationVar(&options.Timeout, "timeout", time.Minute, "abort when no call completes for this long")
	flags.BoolVar(&options.Fsync, "fsync", false, "fsync before close, for file systems whose close is not durable")
	flags.BoolVar(&options.Keep, "keep", false, "do not remove the files at the end")
	return values
}

func (f *benchFlags) addTimingFlags(warmup, duration time.Duration) {
	f.command.Flags().DurationVar(&f.options.Warmup, "warmup", warmup, "unmeasured time before the measurement")
	f.command.Flags().DurationVar(&f.options.Duration, "duration", duration, "measured time")
}

func addSizesFlags(flags *pflag.FlagSet, sizes *bench.Sizes, defaults bench.Sizes) {
	addSizeFlag(flags, &sizes.Median, "median-size", defaults.Median, "median of the log-normal file size")
	addSizeFlag(flags, &sizes.Mean, "mean-size", defaults.Mean, "mean of the log-normal file size")
	addSizeFlag(flags, &sizes.Max, "max-size", defaults.Max, "upper bound of the file size")
}

// prepareRun resolves the mounts and the seed, and configures the process as a load generator.
func (f *benchFlags) prepareRun(arguments []string) (bench.Options, error) {
	options := f.options
	options.Mounts = append(options.Mounts, arguments...)
	if len(options.Mounts) == 0 {
		if f.directory == "" {
			return options, errors.New("no mount is given: pass mount directories, or --dir for a local cluster")
		}
		state, err := localcluster.ReadState(f.directory)
		if err != nil {
			return options, err
		}
		options.Mounts = state.ListMounts()
	}
	if options.Seed == 0 {
		options.Seed = uint64(rand.Uint32()) + 1
	}
	bench.ConfigureRuntime()
	return options, nil
}

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Merge the JSON reports of the processes of a distributed run, or print one as a table",
		Args:  cobra.MinimumNArgs(1),
	}
	output := addBenchOutputFlags(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		var total bench.Report
		for index, path := range paths {
			var report bench.Report
			data, err := os.ReadFile(path)
			if err == nil {
				err = json.Unmarshal(data, &report)
			}
			switch {
			case err != nil:
			case len(report.Results) == 0:
				err = errors.New("it has no results")
			case index == 0:
				total = report
			default:
				err = total.Merge(&report)
			}
			if err != nil {
				return fmt.Errorf("merge report %q: %w", path, err)
			}
		}
		for index := range total.Results {
			output.printResult(&total.Results[index])
		}
		return output.finishReport(&total, nil)
	}
	return command
}
