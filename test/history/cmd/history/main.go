package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/test/history"
	"github.com/leasefs/leasefs/test/history/check"
	"github.com/leasefs/leasefs/test/history/workload"
)

func main() {
	root := &cobra.Command{Use: "history", Short: "Record and check a history of file system calls", SilenceUsage: true}
	root.AddCommand(newPrepareCommand(), newRecordCommand(), newAuditCommand(), newCheckCommand(), newServeClockCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// newNodeCommand returns a command that acts on the directory of the run, through one mount.
func newNodeCommand(name, summary string, config *workload.Config, run func() error) *cobra.Command {
	command := &cobra.Command{
		Use: name + " DIRECTORY", Short: summary, Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			if config.Node < 0 || config.Node >= config.NodeCount {
				return fmt.Errorf("--node %d must be at least 0 and less than --nodes %d", config.Node, config.NodeCount)
			} else if history.SelectWorkloads(config.Set) == nil {
				return fmt.Errorf("--workloads %q must be %s or %s", config.Set, history.MixedSet, history.ExtendedSet)
			}
			config.Directory = arguments[0]
			return run()
		},
	}
	command.Flags().IntVar(&config.NodeCount, "nodes", 0, "number of mounts in the run; the same for every command")
	command.Flags().StringVar((*string)(&config.Set), "workloads", "", "mixed or extended in place of the default workloads; the same for every command")
	return command
}

// newRecordingCommand is newNodeCommand for a command that writes a record.
func newRecordingCommand(name, summary string, config *workload.Config, run func(*history.Recorder) error) *cobra.Command {
	var outputPath, clockName string
	command := newNodeCommand(name, summary, config, func() error {
		clock, err := openClock(clockName)
		if err != nil {
			return fmt.Errorf("--clock %q must be monotonic, wall or the address of 'history serve-clock': %w", clockName, err)
		}
		// A fault of the node can cause other errors, after which the clients reopen the directory.
		if _, err := os.Stat(config.Directory); errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) {
			return err
		}
		recorder, err := history.NewRecorder(outputPath, clock)
		if err != nil {
			return fmt.Errorf("create --output: %w", err)
		}
		return errors.Join(run(recorder), recorder.Close())
	})
	command.Flags().IntVar(&config.Node, "node", 0, "index of this mount, from 0")
	command.Flags().StringVar(&outputPath, "output", "", "path of the new record, outside the mount")
	command.Flags().StringVar(&clockName, "clock", "monotonic", "monotonic on one machine; otherwise the HOST:PORT of serve-clock, or wall")
	return command
}

func openClock(name string) (history.Clock, error) {
	switch name {
	case "monotonic":
		return history.ReadMonotonicClock, nil
	case "wall":
		return history.NewWallClock(), nil
	}
	return history.DialClock(context.Background(), name)
}

func newServeClockCommand() *cobra.Command {
	return &cobra.Command{
		Use: "serve-clock HOST:PORT", Short: "Serve a common time over UDP to recorders on separate machines", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			connection, err := net.ListenPacket("udp", arguments[0])
			if err != nil {
				return err
			}
			return history.ServeClock(connection)
		},
	}
}

func newPrepareCommand() *cobra.Command {
	var config workload.Config
	return newNodeCommand("prepare", "Create the directory of a run", &config, func() error { return workload.Prepare(config) })
}

func newRecordCommand() *cobra.Command {
	var config workload.Config
	var duration time.Duration
	command := newRecordingCommand("record", "Run the workloads until --duration, SIGINT or SIGTERM", &config, func(recorder *history.Recorder) error {
		if config.Rate <= 0 {
			return fmt.Errorf("--rate %v must be positive", config.Rate)
		} else if config.Instance > workload.MaxInstance {
			return fmt.Errorf("--instance %d must be at most %d", config.Instance, workload.MaxInstance)
		}
		ctx, cancel := context.WithTimeout(context.Background(), duration)
		defer cancel()
		ctx, stop := signal.NotifyContext(ctx, syscall.SIGINT, syscall.SIGTERM)
		defer stop()
		return workload.Run(ctx, config, recorder)
	})
	command.Flags().DurationVar(&duration, "duration", time.Minute, "length of the run")
	command.Flags().Uint64Var(&config.Seed, "seed", 1, "seed of the random choices")
	command.Flags().Uint64Var(&config.Instance, "instance", 0, "distinct number, from 1, of a further recorder on the same mount")
	command.Flags().Float64Var(&config.Rate, "rate", 10, "steps per second of each of the 22 clients")
	return command
}

func newAuditCommand() *cobra.Command {
	var config workload.Config
	return newRecordingCommand("audit", "Record the final state, after all recorders and faults have ended", &config, func(recorder *history.Recorder) error {
		return workload.Audit(config, recorder)
	})
}

func newCheckCommand() *cobra.Command {
	var options check.Options
	var uncertainty time.Duration
	command := &cobra.Command{
		Use: "check RECORD...", Short: "Merge the records of one run and check them", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			operations, err := history.MergeRecords(paths, uncertainty)
			if err != nil {
				return err
			}
			violations := check.CheckHistory(operations, options)
			for _, violation := range violations {
				fmt.Fprintln(command.OutOrStdout(), violation)
			}
			fmt.Fprintln(command.OutOrStdout(), check.FormatSummary(operations))
			if len(violations) > 0 {
				return fmt.Errorf("the history has %d violations", len(violations))
			}
			return nil
		},
	}
	command.Flags().DurationVar(&uncertainty, "clock-uncertainty", 0, "largest difference between two recorders with --clock wall")
	command.Flags().BoolVar(&options.HasUnrecordedFaults, "unrecorded-faults", false, "accept the errors of a fault at any time")
	return command
}
