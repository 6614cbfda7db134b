package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/bench"
)

// defaultSearchRate is the first rate of a search without --rate.
const defaultSearchRate = 1000

type benchPublishFlags struct {
	*benchFlags
	workload  bench.Publish
	rates     []float64
	p99Limit  time.Duration
	peers     []string
	peerIndex int
}

func newBenchPublishCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "publish [MOUNT...]",
		Short: "Create files on each mount and verify each file on another",
		Example: "  leasefs bench publish --dir cluster\n" +
			"  leasefs bench publish --dir cluster --rate 5000,10000,15000 --json\n" +
			"  leasefs bench publish /mnt/a /mnt/b --fsync --search-p99 25ms",
	}
	values := &benchPublishFlags{benchFlags: addBenchFlags(command), workload: bench.DefaultPublish()}
	flags, workload := command.Flags(), &values.workload
	values.addTimingFlags(workload.Retention, 30*time.Second)
	addSizesFlags(flags, &workload.Sizes, workload.Sizes)
	flags.Float64SliceVar(&values.rates, "rate", nil, "open-loop `rates` in files/s over all mounts, one run each (default: closed loop)")
	flags.DurationVar(&values.p99Limit, "search-p99", 0, "search from --rate for the highest rate with both p99 within this limit")
	flags.IntVar(&workload.FileCount, "files", 0, "publish this many files on each mount, instead of running for --warmup and --duration")
	flags.IntVar(&workload.WorkerCount, "workers", 0, "threads per mount (default: 32 in an open loop, 4 in a closed loop)")
	flags.IntVar(&workload.DirectoryCount, "directories", workload.DirectoryCount, "number of shared directories")
	flags.Float64Var(&workload.Skew, "skew", workload.Skew, "Zipf exponent of the directory choice; 0 is uniform")
	flags.Float64Var(&workload.TaskShare, "task-share", workload.TaskShare, "fraction of files written to per-task directories")
	flags.IntVar(&workload.TaskFileCount, "task-files", workload.TaskFileCount, "files in each per-task directory")
	flags.Float64Var(&workload.ResultShare, "result-share", 0, "fraction of a task's files that are renamed or linked into a shared directory")
	flags.Float64Var(&workload.RenameShare, "rename-share", workload.RenameShare, "fraction of files published by rename")
	flags.DurationVar(&workload.Retention, "retention", workload.Retention, "age at which a file is deleted; 0 disables deletion")
	flags.DurationVar(&workload.ReadDelay, "read-delay", 0, "age at which a file is read; the retention time follows it")
	flags.BoolVar(&workload.DeletesRemotely, "remote-delete", false, "delete each file on a mount that has neither written nor read it")
	flags.BoolVar(&workload.UsesSmallWrites, "small-writes", false, "open with O_TRUNC instead of O_EXCL, and write in calls of 4 to 64 KiB")
	flags.StringVar(&workload.Cold.Directory, "cold-directory", "", "`directory` of 'bench populate', relative to each mount")
	flags.Int64Var(&workload.Cold.FileCount, "cold-files", 0, "number of files in --cold-directory")
	flags.Float64Var(&workload.Cold.ReadShare, "cold-read-share", 0, "reads of a random cold file for each published file")
	flags.Float64Var(&workload.Cold.DeleteShare, "cold-delete-share", 0, "deletes of a cold file for each published file")
	flags.Int64Var(&workload.Cold.DeleteOffset, "cold-delete-offset", 0, "cold files to skip because earlier runs may have deleted them")
	flags.IntVar(&workload.ListerCount, "listers", 0, "threads that list shared directories meanwhile")
	flags.DurationVar(&workload.ListInterval, "list-interval", workload.ListInterval, "pause between the listings of one thread")
	flags.StringSliceVar(&values.peers, "peers", nil, "host:port `addresses` of all processes of a distributed run, in the same order on each")
	flags.IntVar(&values.peerIndex, "peer-index", 0, "index in --peers of the address on which this process listens")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return values.runPublish(command.Context(), arguments)
	}
	return command
}

func (f *benchPublishFlags) runPublish(ctx context.Context, arguments []string) error {
	options, err := f.prepareRun(arguments)
	if err != nil {
		return err
	}
	if len(f.peers) > 0 {
		if options.Group, err = f.joinGroup(ctx); err != nil {
			return err
		}
		defer options.Group.Close()
	}
	series := bench.PublishSeries{Options: options, Workload: f.workload, OnResult: f.printResult}
	err = f.runSeries(ctx, &series)
	return f.finishReport(&series.Report, err)
}

func (f *benchPublishFlags) runSeries(ctx context.Context, series *bench.PublishSeries) error {
	switch {
	case f.p99Limit != 0 && len(f.rates) > 1:
		return fmt.Errorf("--search-p99 takes one initial --rate, not %d", len(f.rates))
	case f.p99Limit != 0:
		return series.SearchRate(ctx, append(f.rates, defaultSearchRate)[0], f.p99Limit)
	case len(f.rates) == 0:
		return series.RunRate(ctx, 0)
	}
	for _, rate := range f.rates {
		if err := series.RunRate(ctx, rate); err != nil {
			return err
		}
	}
	return nil
}

func (f *benchPublishFlags) joinGroup(ctx context.Context) (*bench.Group, error) {
	if f.options.Seed == 0 {
		return nil, errors.New("--peers requires --seed, with the same value in each process")
	}
	if f.peerIndex < 0 || f.peerIndex >= len(f.peers) {
		return nil, fmt.Errorf("--peer-index is %d, must be from 0 to %d", f.peerIndex, len(f.peers)-1)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", f.peers[f.peerIndex])
	if err != nil {
		return nil, fmt.Errorf("listen on entry %d of --peers: %w", f.peerIndex, err)
	}
	return bench.NewGroup(listener, f.peers, f.peerIndex, f.options.Timeout), nil
}
