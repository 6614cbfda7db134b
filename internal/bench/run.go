package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Options are the parameters common to all workloads.
type Options struct {
	// Mounts are directories that show the same tree. Repeating one is allowed.
	Mounts []string
	// Seed determines all names, sizes, content and arrival times.
	Seed uint64
	// Warmup and Duration are the unmeasured and measured time of a timed workload.
	Warmup, Duration time.Duration
	// Timeout aborts a run in which no call completes for this long.
	Timeout time.Duration
	// Fsync adds fsync before each close of a written file.
	Fsync bool
	// Keep leaves the run's directory in place.
	Keep bool
	// Group, if not nil, distributes the run over several processes. Only Publish supports it.
	Group *Group
}

// Workload is one benchmark with its parameters.
type Workload interface {
	getName() string
	validate() error
	// execute generates the load. It records the failures of measured operations, and returns an
	// error only if the run cannot continue.
	execute(ctx context.Context, run *run) error
}

// run is the state that a workload shares with its workers. Its fields are immutable during execute.
type run struct {
	Options
	*recorder
	content *content
	roots   []string // The run's directory on each mount.
}

// requirement is a condition on a parameter, with the message for its violation.
type requirement struct {
	satisfied bool
	message   string
}

func requireAtLeast[T ~int | ~int64 | ~float64](name string, value, minimum T) requirement {
	return requirement{value >= minimum, fmt.Sprintf("%s is %v, must be at least %v", name, value, minimum)}
}

func requireRange[T ~int | ~int64 | ~float64](name string, value, minimum, maximum T) requirement {
	return requirement{value >= minimum && value <= maximum,
		fmt.Sprintf("%s is %v, must be from %v to %v", name, value, minimum, maximum)}
}

func checkRequirements(requirements ...requirement) error {
	for _, condition := range requirements {
		if !condition.satisfied {
			return errors.New(condition.message)
		}
	}
	return nil
}

func (o *Options) validate(workload Workload) error {
	_, isPublish := workload.(Publish)
	return errors.Join(workload.validate(), checkRequirements(
		requireAtLeast("mount count", len(o.Mounts), 1),
		requireAtLeast("warmup", o.Warmup, 0),
		requireAtLeast("timeout", o.Timeout, time.Second),
		requirement{o.Group == nil || (isPublish && len(o.Mounts) == 1),
			"a distributed run requires the publish workload and exactly one mount per process"},
	))
}

// Run executes workload once. If the run is aborted, the result covers the part that ran. After a
// timeout, the blocked goroutines remain and the run's directory is not removed.
func Run(ctx context.Context, options Options, workload Workload) (Result, error) {
	if err := options.validate(workload); err != nil {
		return Result{}, err
	}
	current := &run{Options: options, content: newContent(options.Seed), recorder: &recorder{
		labels: options.Mounts,
		result: Result{Workload: workload.getName(), Seed: options.Seed},
	}}
	if options.Group != nil {
		current.labels = options.Group.addresses
	}
	for _, mount := range options.Mounts {
		current.roots = append(current.roots, filepath.Join(mount, fmt.Sprintf("leasefs-bench-%d", options.Seed)))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current.noteProgress()
	done := make(chan error, 1)
	go func() { done <- current.executeInRoot(ctx, workload) }()
	err := current.waitForCompletion(done)
	return current.takeSnapshot(), errors.Join(err, ctx.Err())
}

func (r *run) waitForCompletion(done <-chan error) error {
	for {
		remaining := time.Duration(r.lastProgress.Load()) + r.Timeout - readClock()
		if remaining <= 0 {
			return fmt.Errorf("no call completed within the timeout of %v; %q was not removed", r.Timeout, r.roots[0])
		}
		select {
		case err := <-done:
			return err
		case <-time.After(remaining):
		}
	}
}

func (r *run) executeInRoot(ctx context.Context, workload Workload) error {
	if r.Group.getIndex() != 0 {
		return workload.execute(ctx, r)
	}
	if err := os.Mkdir(r.roots[0], 0o755); err != nil {
		return fmt.Errorf("create the directory for seed %d: %w", r.Seed, err)
	}
	err := r.checkSharedRoot()
	if err == nil {
		err = workload.execute(ctx, r)
	}
	if r.Keep {
		return err
	}
	return errors.Join(err, r.removeRoot())
}

func (r *run) checkSharedRoot() error {
	for index, root := range r.roots {
		if _, err := os.Stat(root); err != nil {
			return fmt.Errorf("mount %q does not show the directory created on %q: %w", r.Mounts[index], r.Mounts[0], err)
		}
	}
	return nil
}

// removeRoot removes the run's directory, with its entries distributed over the mounts.
func (r *run) removeRoot() error {
	entries, err := os.ReadDir(r.roots[0])
	if err == nil {
		err = runWorkers(len(r.roots), func(mountIndex int) error {
			for index := mountIndex; index < len(entries); index += len(r.roots) {
				if err := r.removeTree(filepath.Join(r.roots[mountIndex], entries[index].Name()), entries[index].IsDir()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err == nil {
		err = os.Remove(r.roots[0])
	}
	if err != nil {
		return fmt.Errorf("remove %q: %w", r.roots[0], err)
	}
	return nil
}

// removeTree is os.RemoveAll with progress reports, so that a large tree does not cause a timeout.
func (r *run) removeTree(path string, isDirectory bool) error {
	if isDirectory {
		entries, err := os.ReadDir(path)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := r.removeTree(filepath.Join(path, entry.Name()), entry.IsDir()); err != nil {
				return err
			}
		}
	}
	defer r.noteProgress()
	return os.Remove(path)
}

// runWorkers calls work concurrently with each index below count, and returns the first error.
func runWorkers(count int, work func(index int) error) error {
	var group errgroup.Group
	for index := range count {
		group.Go(func() error { return work(index) })
	}
	return group.Wait()
}

// runTimed calls generate with the measured interval of a warm-up that starts now. If the run's
// first operation has that interval, it records the generator's CPU time from the interval's start.
func (r *run) runTimed(generate func(measured window) error) error {
	if err := checkRequirements(requireAtLeast("duration", r.Duration, time.Millisecond)); err != nil {
		return err
	}
	var initialCPUTime atomic.Int64
	timer := time.AfterFunc(r.Warmup, func() { initialCPUTime.Store(int64(getProcessCPUTime())) })
	start := readClock() + r.Warmup
	err := generate(window{start, start + r.Duration})
	timer.Stop()
	if initial := time.Duration(initialCPUTime.Load()); initial > 0 {
		r.update(func(result *Result) {
			if len(r.operations) > 0 && r.operations[0].window.start == start {
				result.CPUSeconds = (getProcessCPUTime() - initial).Seconds()
			}
		})
	}
	return err
}

// runClosedLoop measures the operation name on workerCount threads. Each calls start with its
// index once, and start calls repeat with the operation, which returns the bytes that it transferred.
func (r *run) runClosedLoop(ctx context.Context, name string, workerCount int,
	start func(workerIndex int, repeat repeatFunc) error,
) error {
	return r.runTimed(func(measured window) error {
		operation := r.addOperation(name, measured)
		return runWorkers(workerCount, func(workerIndex int) error {
			return start(workerIndex, func(mountIndex int, step func() (int64, error)) {
				for measured.isActive(ctx) && operation.measure(mountIndex, step) {
					continue
				}
			})
		})
	})
}

// repeatFunc calls step on a mount until the window ends or step fails.
type repeatFunc func(mountIndex int, step func() (byteCount int64, err error))

func (r *run) checkThreadCount(workersPerMount int) error {
	return checkRequirements(requireRange("workers times mounts", workersPerMount*len(r.roots), 1, maxThreadCount))
}

// getPath returns the path of name in the run's directory on mount mountIndex.
func (r *run) getPath(mountIndex int, name string) cPath {
	return newCPath(r.roots[mountIndex] + "/" + name)
}

// getNextMount returns the index of the mount that verifies what mountIndex wrote.
func (r *run) getNextMount(mountIndex int) int { return (mountIndex + 1) % len(r.roots) }

// isActive reports whether a closed loop should start another operation.
func (w window) isActive(ctx context.Context) bool { return readClock() < w.end && ctx.Err() == nil }

// sleepUntil blocks until instant, and returns false if ctx is canceled first.
func (r *run) sleepUntil(ctx context.Context, instant time.Duration) bool {
	const cancellationInterval = 500 * time.Millisecond
	for ctx.Err() == nil {
		remaining := instant - readClock()
		if remaining <= 0 {
			return true
		}
		sleepThread(min(remaining, cancellationInterval))
		r.noteProgress()
	}
	return false
}
