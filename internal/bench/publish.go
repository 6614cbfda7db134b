package bench

import (
	"context"
	"errors"
	"math"
	"os"
	"strconv"
	"sync"
	"time"
)

// Publish is the main workload: create a file on one mount, then verify it on another.
type Publish struct {
	// Rate is the total Poisson arrival rate in files/s. 0 selects a closed loop.
	Rate float64
	// FileCount, if positive, is the number of files that each mount publishes in a closed loop. The whole
	// run is then measured, and Warmup and Duration do not apply.
	FileCount int
	// WorkerCount is the number of threads per mount. 0 selects the default for the kind of loop.
	WorkerCount int
	Sizes       Sizes
	// DirectoryCount shared directories are chosen with Zipf exponent Skew.
	DirectoryCount int
	Skew           float64
	// TaskShare of the files go to a worker's own directory, replaced after TaskFileCount files.
	TaskShare     float64
	TaskFileCount int
	// ResultShare of a task's files are then renamed or linked into a shared directory, and read there.
	// If it is positive, the task directories are also spread over the shared ones by a hash.
	ResultShare float64
	// RenameShare of the files are written under a temporary name and then renamed.
	RenameShare float64
	// Retention is the age at which a file is deleted. 0 disables deletion.
	Retention time.Duration
	// DeletesRemotely deletes a file on a mount that has neither written nor read it, if there is one.
	DeletesRemotely bool
	// ReadDelay is the least age at which a file is read.
	ReadDelay time.Duration
	// UsesSmallWrites opens with O_TRUNC in place of O_EXCL, and writes in calls of 4 to 64 KiB.
	UsesSmallWrites bool
	Cold            ColdFiles
	// ListerCount threads each list a shared directory, then sleep for ListInterval.
	ListerCount  int
	ListInterval time.Duration
}

// Names of the operations that several workloads report.
const (
	OperationWrite = "write"
	OperationRead  = "read"
)

const (
	openLoopWorkerCount   = 32
	closedLoopWorkerCount = 4
	// maxThreadCount stays below the Go runtime's limit of 10,000 threads.
	maxThreadCount = 8192
)

// DefaultPublish returns a closed loop with the parameters of a typical pipeline.
func DefaultPublish() Publish {
	return Publish{
		Sizes: DefaultSizes(), DirectoryCount: 256, Skew: 1, TaskFileCount: 100, RenameShare: 0.1,
		Retention: 10 * time.Second, ListInterval: 100 * time.Millisecond,
	}
}

func (Publish) getName() string { return "publish" }

func (p Publish) validate() error {
	return errors.Join(p.Sizes.validate(), p.Cold.validate(), checkRequirements(
		requireRange("rate", p.Rate, 0, 1e8),
		requireAtLeast("files", p.FileCount, 0),
		requirement{p.FileCount == 0 || (p.Rate == 0 && p.ListerCount == 0), "files cannot be combined with a rate or listers"},
		requireRange("workers", p.WorkerCount, 0, maxThreadCount),
		requireAtLeast("directories", p.DirectoryCount, 1),
		requireAtLeast("skew", p.Skew, 0),
		requireRange("task share", p.TaskShare, 0, 1),
		requireAtLeast("task files", p.TaskFileCount, 1),
		requireRange("result share", p.ResultShare, 0, 1),
		requirement{p.ResultShare == 0 || p.TaskShare > 0, "result share requires a positive task share"},
		requireRange("rename share", p.RenameShare, 0, 1),
		requireAtLeast("retention", p.Retention, 0),
		requireAtLeast("read delay", p.ReadDelay, 0),
		requireRange("listers", p.ListerCount, 0, 1024),
		requireAtLeast("list interval", p.ListInterval, 0),
	))
}

// publishRun is the state of one Publish run. Its fields are immutable while workers run.
//
// A node is a mount of a local run or a process of a distributed one.
type publishRun struct {
	Publish
	*run
	directories zipf
	measured    window

	writes, reads, startDelays, deletes, lists, coldReads, coldDeletes *operationRecorder
}

func (p Publish) execute(ctx context.Context, current *run) error {
	if p.WorkerCount == 0 {
		p.WorkerCount = closedLoopWorkerCount
		if p.Rate > 0 {
			p.WorkerCount = min(openLoopWorkerCount, maxThreadCount/len(current.roots))
		}
	}
	if err := current.checkThreadCount(p.WorkerCount); err != nil {
		return err
	}
	if p.DeletesRemotely && current.Group != nil {
		return errors.New("remote deletes need all mounts in one process, and cannot be combined with peers")
	}
	state := &publishRun{Publish: p, run: current, directories: newZipf(p.DirectoryCount, p.Skew)}
	if err := state.createDirectories(); err != nil {
		return err
	}
	current.Group.setRun(current)
	workers, err := state.createWorkers(ctx)
	defer func() {
		for _, worker := range workers {
			worker.verifier.close()
		}
	}()
	if err == nil {
		err = current.Group.waitForAll(ctx, current)
	}
	if err != nil {
		return err
	}
	if p.FileCount > 0 {
		err = state.generateLoad(ctx, window{readClock(), unbounded}, workers)
	} else {
		err = current.runTimed(func(measured window) error { return state.generateLoad(ctx, measured, workers) })
	}
	if !current.Keep {
		state.deleteRemainingFiles(workers)
	}
	return errors.Join(err, current.Group.waitForAll(ctx, current))
}

func (p *publishRun) getDirectoryPath(mountIndex, directory int) string {
	return p.roots[mountIndex] + "/d" + strconv.Itoa(directory)
}

func (p *publishRun) createDirectories() error {
	if p.Group.getIndex() != 0 {
		return nil
	}
	for directory := range p.DirectoryCount {
		if err := os.Mkdir(p.getDirectoryPath(0, directory), 0o755); err != nil {
			return err
		}
		p.noteProgress()
	}
	return nil
}

// createWorkers gives each worker a fixed reader node, so that a stalled node blocks only the
// workers that write or read on it and the others take over their arrivals.
func (p *publishRun) createWorkers(ctx context.Context) ([]*publishWorker, error) {
	nodeCount := len(p.labels)
	var workers []*publishWorker
	for mountIndex, root := range p.roots {
		node := &publishNode{index: mountIndex + p.Group.getIndex()}
		node.random = p.newRandom(node.index)
		for workerIndex := range p.WorkerCount {
			worker := &publishWorker{publishRun: p, node: node, root: root}
			worker.readerIndex = (node.index + 1 + workerIndex%max(1, nodeCount-1)) % nodeCount
			if p.Group == nil {
				worker.verifier = &localVerifier{content: p.content, root: p.roots[worker.readerIndex]}
			} else {
				verifier, err := p.Group.connectVerifier(ctx, worker.readerIndex)
				if err != nil {
					return workers, err
				}
				worker.verifier = verifier
			}
			workers = append(workers, worker)
		}
	}
	return workers, nil
}

func (p *publishRun) generateLoad(ctx context.Context, measured window, workers []*publishWorker) error {
	p.measured = measured
	p.update(func(result *Result) { result.OfferedRate = p.Rate * float64(len(p.roots)) / float64(len(p.labels)) })
	p.writes = p.addOperation(OperationWrite, measured)
	p.reads = p.addOperation(OperationRead, measured)
	p.startDelays = p.addOperation("start-delay", measured)
	p.deletes = p.addOperation("delete", measured)
	p.lists = p.addOperation("list", measured)
	p.coldReads = p.addOperation("cold-read", measured)
	p.coldDeletes = p.addOperation("cold-delete", measured)
	for _, worker := range workers {
		worker.node.lastArrival = measured.start - p.Warmup
	}
	return runWorkers(len(workers)+p.ListerCount, func(index int) error {
		if index < len(workers) {
			workers[index].publishFiles(ctx)
		} else {
			p.listDirectories(ctx, index-len(workers))
		}
		return nil
	})
}

func (p *publishRun) listDirectories(ctx context.Context, listerIndex int) {
	mountIndex := listerIndex % len(p.roots)
	random := p.newRandom(-1 - listerIndex*len(p.labels) - p.Group.getIndex())
	for p.measured.isActive(ctx) {
		path := p.getDirectoryPath(mountIndex, p.directories.drawIndex(random))
		start := readClock()
		entries, err := os.ReadDir(path)
		if err == nil {
			err = verifyUniqueNames(path, entries)
		}
		p.lists.record(mountIndex+p.Group.getIndex(), start, 0, requireExistence(err))
		p.sleepUntil(ctx, min(readClock()+p.ListInterval, p.measured.end))
	}
}

// verifyUniqueNames checks a sorted listing. No name is created twice, so none may appear twice.
func verifyUniqueNames(path string, entries []os.DirEntry) error {
	for index := 1; index < len(entries); index++ {
		if name := entries[index].Name(); name == entries[index-1].Name() {
			return newWrongAnswer(newCPath(path), "listing contains %q twice", name)
		}
	}
	return nil
}

// deleteRemainingFiles verifies the unread files and removes those within their retention time, using all workers.
func (p *publishRun) deleteRemainingFiles(workers []*publishWorker) {
	cleanup := p.addOperation("cleanup", window{unbounded, unbounded}) // Records only failures.
	var group sync.WaitGroup
	for _, worker := range workers {
		group.Go(func() {
			worker.readFiles(cleanup, unbounded, math.MaxInt)
			worker.deleteFiles(cleanup, unbounded, math.MaxInt)
		})
	}
	group.Wait()
}
