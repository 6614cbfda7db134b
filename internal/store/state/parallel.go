package state

import (
	"sync"
	"sync/atomic"
)

const (
	maxWorkerCount = 6
	// unattendedFactor multiplies Options.WorkerBytes where no client waits for the results, as on a
	// follower, which therefore uses more cores only when it falls behind.
	unattendedFactor = 12
	// A window has between these multiples of Options.WorkerBytes.
	minWindowFactor, maxWindowFactor = 2, 16
)

// parallelApplier applies a window of consecutive commands on several cores, with the results of serial execution.
//
// It predicts the compares of conditional puts, and assumes that all others hold. That fixes each
// command's writes and revision in advance. Each
// partition of the key space then runs its own compares and writes in log order, without waiting for
// another. Up to the first command with a mispredicted compare, every partition has seen the state of serial
// execution. The writes from that command on are reverted, and it runs serially. So does a command that
// involves a lease, reads a range, has no put, or has a span that crosses partitions.
//
// Engine.mutex guards it. In each phase, a segment or partition belongs to one worker.
type parallelApplier struct {
	partitions      partitionSet
	segments        [2 * maxWorkerCount]segment
	predictedValues map[string]string
	// windowFactor follows the distance between commands that run serially, which bounds the reverted work.
	windowFactor int
	// appliedCount counts the commands that were applied here, and fallbackCount those that ended a window.
	appliedCount, fallbackCount uint64
}

// revisionLimit is the expected revision of the first command that a window does not apply.
type revisionLimit struct{ atomic.Int64 }

func (limit *revisionLimit) lowerTo(revision int64) {
	for previous := limit.Load(); revision < previous && !limit.CompareAndSwap(previous, revision); {
		previous = limit.Load()
	}
}

// runTasks calls run for each index below taskCount, on up to workerCount goroutines including the
// caller's. It does not wait for a goroutine that starts too late to get a task.
func runTasks(workerCount, taskCount int, run func(index int)) {
	var startedCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(taskCount)
	runWorker := func() {
		for index := int(startedCount.Add(1)) - 1; index < taskCount; index = int(startedCount.Add(1)) - 1 {
			run(index)
			unfinished.Done()
		}
	}
	for range min(workerCount, taskCount) - 1 {
		go runWorker()
	}
	runWorker()
	unfinished.Wait()
}

// takeBytes returns the shortest prefix of commands with limitBytes of payload, or all, and its size.
func takeBytes(commands []pendingCommand, limitBytes int) (prefix []pendingCommand, size int) {
	count := 0
	for ; count < len(commands) && size < limitBytes; count++ {
		size += len(commands[count].Payload)
	}
	return commands[:count], size
}

// applyCommands applies commands in parallel windows while enough remain, and otherwise serially.
func (engine *Engine) applyCommands(commands []pendingCommand) {
	applier, workerBytes, workerLimit := &engine.parallel, engine.options.WorkerBytes, engine.selectWorkerLimit(commands)
	for workerLimit > 1 && engine.cache.disk.err == nil {
		window, size := takeBytes(commands, max(applier.windowFactor, minWindowFactor)*workerBytes)
		if size < minWindowFactor*workerBytes {
			break
		}
		appliedCount := engine.applyWindow(window, min(workerLimit, size/workerBytes))
		if commands = commands[appliedCount:]; appliedCount == len(window) {
			applier.windowFactor = min(applier.windowFactor+applier.windowFactor/4+1, maxWindowFactor)
			continue
		}
		serial := commands[:1]
		if applier.windowFactor /= 2; applier.windowFactor == 0 { // even the smallest windows fail
			serial, _ = takeBytes(commands, maxWindowFactor*workerBytes)
		}
		applier.fallbackCount++
		engine.applySerially(serial)
		commands = commands[len(serial):]
	}
	engine.applySerially(commands)
}

func (engine *Engine) selectWorkerLimit(commands []pendingCommand) int {
	workerBytes := engine.options.WorkerBytes
	if workerBytes <= 0 || len(commands) == 0 {
		return 1
	} else if commands[0].result == nil {
		workerBytes *= unattendedFactor
	}
	_, size := takeBytes(commands, maxWorkerCount*workerBytes)
	return min(size/workerBytes, maxWorkerCount)
}

// applyWindow applies a prefix of window on workerCount goroutines, and returns its length.
func (engine *Engine) applyWindow(window []pendingCommand, workerCount int) int {
	partitions, firstRevision := &engine.parallel.partitions, engine.metadata.Revision+1
	segments := engine.parallel.segments[:min(2*workerCount, len(window))]
	var limit revisionLimit
	limit.Store(firstRevision + int64(len(window)))
	partitions.splitCache(&engine.cache, &partitions.splitKeys)
	runTasks(workerCount, len(segments), func(index int) {
		start, end := index*len(window)/len(segments), (index+1)*len(window)/len(segments)
		segments[index].resetTo(window[start:end], firstRevision+int64(start))
		segments[index].routeCommands(partitions, &limit)
	})
	engine.parallel.predictBranches(segments)
	runTasks(workerCount, len(partitions.active), func(route int) {
		for index := range segments {
			segments[index].lists[route].executeSteps(partitions.active[route], &limit)
		}
	})
	endRevision := limit.Load()
	appliedCount := int(endRevision - firstRevision)
	if appliedCount < len(window) {
		runTasks(workerCount, len(partitions.active), func(route int) {
			for index := len(segments) - 1; index >= 0; index-- {
				partitions.active[route].cache.revertEvents(segments[index].lists[route].events, endRevision)
			}
		})
	}
	runTasks(workerCount, 1+len(segments), func(index int) {
		if index == 0 {
			partitions.joinCache(&engine.cache)
		} else {
			segments[index-1].collectOutputs(endRevision)
		}
	})
	for index := range segments {
		engine.events = append(engine.events, segments[index].events...)
	}
	engine.metadata.Revision = endRevision - 1
	engine.parallel.appliedCount += uint64(appliedCount)
	return appliedCount
}
