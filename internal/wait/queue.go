package wait

import (
	"context"
	"sync"
)

// Queue starts tasks in order, each as a holder of a Limiter. A waiting task has no goroutine, and neither has an empty Queue.
type Queue struct {
	limiter        *Limiter
	waitUntilReady func()

	// mutex is a leaf.
	mutex         sync.Mutex
	tasks         []func()
	isDispatching bool
}

// NewQueue returns a Queue that calls waitUntilReady before each task. That must block during an outage which blocks all tasks,
// because limiter would admit further ones, and they would all resume at once.
func NewQueue(limiter *Limiter, waitUntilReady func()) *Queue {
	return &Queue{limiter: limiter, waitUntilReady: waitUntilReady}
}

// Go adds task, which runs on a goroutine of its own. It does not block.
func (q *Queue) Go(task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.tasks = append(q.tasks, task); !q.isDispatching {
		q.isDispatching = true
		go q.dispatchTasks()
	}
}

func (q *Queue) dispatchTasks() {
	for task := q.takeTask(); task != nil; task = q.takeTask() {
		q.waitUntilReady()
		release, _ := q.limiter.Acquire(context.Background()) // It fails only with its context.
		Go(func() {
			defer release()
			task()
		})
	}
}

// takeTask returns nil, and ends the dispatch, if no task waits.
func (q *Queue) takeTask() (task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isDispatching = len(q.tasks) > 0; !q.isDispatching {
		q.tasks = nil
		return nil
	}
	task, q.tasks[0], q.tasks = q.tasks[0], nil, q.tasks[1:]
	return task
}
