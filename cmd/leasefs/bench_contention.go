package main

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/leasefs/leasefs/internal/bench"
)

func newBenchContentionCommands() []*cobra.Command {
	const workersUsage = "threads over all mounts"
	return []*cobra.Command{
		newBenchWorkloadCommand("lock-waiters", "Queue many threads for one flock, beside unrelated creates", benchFixedWork,
			func(flags *pflag.FlagSet, workload *bench.LockWaiters) {
				flags.IntVar(&workload.WaiterCount, "workers", 3000, workersUsage)
				flags.DurationVar(&workload.HoldTime, "hold", 3*time.Second, "time for which the first holder keeps the lock")
			}),
		newBenchWorkloadCommand("lock-signals", "Contend for one flock while signals restart one thread's calls", benchTimed,
			func(flags *pflag.FlagSet, workload *bench.LockSignals) {
				flags.IntVar(&workload.WorkerCount, "workers", 12, workersUsage)
				flags.DurationVar(&workload.SignalInterval, "signal-interval", 10*time.Millisecond, "time between signals")
				flags.DurationVar(&workload.HoldTime, "hold", 2*time.Millisecond, "time for which each thread keeps the lock")
			}),
		newBenchWorkloadCommand("recreate", "Create, append to and unlink one name from all mounts", benchTimed,
			func(flags *pflag.FlagSet, workload *bench.Recreate) {
				flags.IntVar(&workload.WorkerCount, "workers", 600, workersUsage)
			}),
		newBenchWorkloadCommand("renames", "Move a few entries between a few directories from all mounts", benchTimed,
			func(flags *pflag.FlagSet, workload *bench.Renames) {
				flags.IntVar(&workload.WorkerCount, "workers", 200, workersUsage)
				flags.IntVar(&workload.DirectoryCount, "directories", 3, "number of parent directories")
				flags.IntVar(&workload.EntryCount, "entries", 8, "number of moved entries, of which every second is a directory")
			}),
	}
}
