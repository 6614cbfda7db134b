package state

import (
	"sync"
	"sync/atomic"
)

// runTasks calls run for each index below taskCount, on as many goroutines including the
// caller's. It does not wait for a goroutine that starts too late to get a task.
func runTasks(taskCount int, run func(index int)) {
	var startedCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(taskCount)
	runWorker := func() {
		for index := int(startedCount.Add(1)) - 1; index < taskCount; index = int(startedCount.Add(1)) - 1 {
			run(index)
			unfinished.Done()
		}
	}
	for range taskCount - 1 {
		go runWorker()
	}
	runWorker()
	unfinished.Wait()
}
