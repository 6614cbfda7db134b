package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/store/loadgen"
)

func newStoreBenchCommand() *cobra.Command {
	var options loadgen.Options
	command := &cobra.Command{
		Use:   "bench",
		Short: "Load the store, or etcd, with the file system's mix of requests",
		Long:  "Load the store, or etcd, with the file system's mix of requests.\nThe remaining files' keys stay under the prefix \"bench\", so use a scratch store.",
		Args:  cobra.NoArgs,
	}
	flags := command.Flags()
	flags.IntVar(&options.Clients, "clients", 48, "`count` of connections")
	flags.IntVar(&options.FileRate, "rate", 0, "open-loop `rate` in files/s; 0 for closed loop")
	flags.IntVar(&options.BatchFiles, "batch", 2, "`count` of new files per write transaction")
	flags.IntVar(&options.Directories, "directories", 256, "`count` of directories that receive files at one time")
	flags.IntVar(&options.DirectoryFiles, "directory-files", 0, "`count` of files after which a directory is replaced; 0 for never")
	flags.DurationVar(&options.Retention, "retention", 5*time.Second, "`time` until a file is deleted; 0 only creates files")
	flags.IntVar(&options.ColdFiles, "cold-files", 0, "`count` of files to write before the first run on a store")
	flags.Float64Var(&options.ColdShare, "cold-share", 0.25, "`fraction` of new files for which a random one of --cold-files is read and deleted")
	flags.IntVar(&options.ReadsPerWrite, "reads", 3, "`count` of read transactions per write transaction")
	flags.DurationVar(&options.Duration, "duration", 20*time.Second, "`time` to run")
	flags.DurationVar(&options.Timeout, "timeout", 2*time.Minute, "`time` after which a request is sent again")
	volume, asJSON := addVolumeFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		target, err := volume.resolve()
		if err != nil {
			return err
		}
		options.Endpoints, options.TLS = target.Endpoints, target.TLS
		report, err := loadgen.Run(command.Context(), options)
		if err != nil {
			return err
		}
		if *asJSON {
			return writeJSON(command.OutOrStdout(), report)
		}
		fmt.Fprintf(command.OutOrStdout(), "%d files, %.0f files/s, %d retries\n", report.Files, report.FilesPerSecond, report.Retries)
		printLatency := func(name string, rate float64, latency loadgen.Latency) {
			fmt.Fprintf(command.OutOrStdout(), "%-6s %6.0f/s  p50 %.2f ms  p99 %.2f ms  max %.1f ms\n", name, rate, latency.P50, latency.P99, latency.Max)
		}
		printLatency("writes", report.WritesPerSecond, report.Write)
		printLatency("reads", report.ReadsPerSecond, report.Read)
		return nil
	}
	return command
}
