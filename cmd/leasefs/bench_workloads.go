package main

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/leasefs/leasefs/internal/bench"
)

// benchTiming says whether a workload runs for --duration or until its work is done.
type benchTiming bool

const (
	benchTimed     benchTiming = true
	benchFixedWork benchTiming = false
)

// newBenchWorkloadCommand returns a command that runs the workload whose fields addFlags binds.
func newBenchWorkloadCommand[T bench.Workload](name, summary string, timing benchTiming, addFlags func(*pflag.FlagSet, *T)) *cobra.Command {
	command := &cobra.Command{Use: name + " [MOUNT...]", Short: summary}
	values := addBenchFlags(command)
	if timing == benchTimed {
		values.addTimingFlags(time.Second, 10*time.Second)
	}
	var workload T
	addFlags(command.Flags(), &workload)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options, err := values.prepareRun(arguments)
		if err != nil {
			return err
		}
		var report bench.Report
		result, err := bench.Run(command.Context(), options, workload)
		if len(result.Operations) > 0 {
			report.Results = append(report.Results, result)
			values.printResult(&result)
		}
		return values.finishReport(&report, err)
	}
	return command
}

func newBenchHotFileCommands() []*cobra.Command {
	return []*cobra.Command{
		newBenchWorkloadCommand("append", "Append records to one file from all mounts", benchTimed,
			func(flags *pflag.FlagSet, workload *bench.Append) {
				flags.Float64Var(&workload.Rate, "rate", 0, "open-loop rate in records/s over all mounts (default: closed loop)")
				flags.IntVar(&workload.WorkerCount, "workers", 4, "writers per mount")
				addSizeFlag(flags, &workload.RecordSize, "record-size", 100, "size of a record")
				flags.StringVar(&workload.Sync, "sync", bench.SyncFsync, "call after each record: fsync, close or none")
				flags.IntVar(&workload.TailerCount, "tailers", 0, "readers that follow the file")
				flags.DurationVar(&workload.TailInterval, "tail-interval", 10*time.Millisecond, "pause between the polls of one reader")
				flags.StringVar(&workload.Rotate, "rotate", bench.RotateNone, "rotation of the file: none, rename or truncate")
				flags.DurationVar(&workload.RotateInterval, "rotate-interval", 3*time.Second, "pause between rotations")
			}),
		newBenchWorkloadCommand("overwrite", "Overwrite one file from all mounts", benchTimed,
			func(flags *pflag.FlagSet, workload *bench.Overwrite) {
				addSizeFlag(flags, &workload.SlotSize, "slot-size", 4<<10, "size of the range that each mount overwrites")
			}),
		newBenchWorkloadCommand("rewrite", "Rewrite one file on the first mount while the others read it", benchTimed,
			func(flags *pflag.FlagSet, workload *bench.Rewrite) {
				addSizeFlag(flags, &workload.Size, "size", 4<<10, "size of the file")
				flags.StringVar(&workload.Method, "method", bench.MethodTruncate, "how to replace the content: truncate, overwrite or rename")
				flags.DurationVar(&workload.Interval, "interval", 10*time.Millisecond, "pause between rewrites")
			}),
		newBenchWorkloadCommand("flock", "Update one file under an exclusive flock from all mounts", benchTimed,
			func(*pflag.FlagSet, *bench.Flock) {}),
	}
}

func newBenchDataCommands() []*cobra.Command {
	addCallSizeFlag := func(flags *pflag.FlagSet, callSize *int64) {
		addSizeFlag(flags, callSize, "call-size", 1<<20, "size of each sequential read or write call")
	}
	addRandomFlags := func(flags *pflag.FlagSet, workload *bench.Random) {
		addSizeFlag(flags, &workload.Size, "size", 1<<30, "size of the file")
		flags.IntVar(&workload.WorkerCount, "workers", 16, "number of threads")
	}
	return []*cobra.Command{
		newBenchWorkloadCommand("cold-read", "Write large files on all mounts and read each once on another", benchFixedWork,
			func(flags *pflag.FlagSet, workload *bench.ColdRead) {
				flags.IntVar(&workload.WorkerCount, "workers", 1, "threads and files per mount")
				addSizeFlag(flags, &workload.TotalSize, "size", 4<<30, "total size of the files")
				flags.IntVar(&workload.PassCount, "passes", 1, "number of mounts that read each file, one after another")
				addSizeFlag(flags, &workload.ReadRate, "read-rate", 0, "limit of the bytes read per second over all mounts; 0 for none")
				addCallSizeFlag(flags, &workload.CallSize)
			}),
		newBenchWorkloadCommand("stream", "Write one file with one thread and read it on the next mount", benchFixedWork,
			func(flags *pflag.FlagSet, workload *bench.Stream) {
				addSizeFlag(flags, &workload.Size, "size", 2<<30, "size of the file")
				addCallSizeFlag(flags, &workload.CallSize)
			}),
		newBenchWorkloadCommand("reread", "Reread one file with 4 KiB calls, 1 MiB calls and mmap", benchTimed,
			func(flags *pflag.FlagSet, workload *bench.Reread) {
				addSizeFlag(flags, &workload.Size, "size", 64<<20, "size of the file")
			}),
		newBenchWorkloadCommand("random", "Read and overwrite random 4 KiB pages of one large file", benchTimed, addRandomFlags),
		newBenchWorkloadCommand("disk", "Measure the raw disk with O_DIRECT on a temporary file in a local directory", benchTimed,
			func(flags *pflag.FlagSet, workload *bench.Disk) {
				addRandomFlags(flags, &workload.Random)
				addCallSizeFlag(flags, &workload.CallSize)
			}),
	}
}

func newBenchTreeCommands() []*cobra.Command {
	addTreeFlags := func(flags *pflag.FlagSet, tree *bench.Tree, defaults bench.Tree) {
		flags.IntVar(&tree.FileCount, "files", defaults.FileCount, "number of files")
		flags.IntVar(&tree.FilesPerDirectory, "files-per-directory", defaults.FilesPerDirectory, "number of files in each directory")
		addSizesFlags(flags, &tree.Sizes, defaults.Sizes)
	}
	return []*cobra.Command{
		newBenchWorkloadCommand("untar", "Create a tree with one thread, as tar does, and verify it on the next mount", benchFixedWork,
			func(flags *pflag.FlagSet, workload *bench.Untar) {
				addTreeFlags(flags, &workload.Tree, bench.Tree{FileCount: 5000, FilesPerDirectory: 20, Sizes: bench.DefaultSizes()})
			}),
		newBenchWorkloadCommand("metadata", "Time the calls of find, ls -l, du, chmod -R, mv and rm -rf on a tree", benchFixedWork,
			func(flags *pflag.FlagSet, workload *bench.Metadata) {
				sizes := bench.Sizes{Median: 256, Mean: 512, Max: 64 << 10}
				addTreeFlags(flags, &workload.Tree, bench.Tree{FileCount: 10000, FilesPerDirectory: 1000, Sizes: sizes})
			}),
	}
}
