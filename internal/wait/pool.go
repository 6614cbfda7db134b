package wait

import "sync"

const maxIdleGoroutines = 32

// Pool is Go on reused goroutines. The zero value is ready, and must be closed.
type Pool struct {
	mutex    sync.Mutex
	idle     []chan func()
	isClosed bool
}

// Go runs task on the goroutine that became idle last, or on a new one.
func (p *Pool) Go(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- task
		p.idle = p.idle[:last]
	} else {
		Go(func() { p.runTasks(task) })
	}
}

func (p *Pool) runTasks(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		task()
		p.mutex.Lock()
		if p.isClosed || len(p.idle) >= maxIdleGoroutines {
			close(tasks)
		} else {
			p.idle = append(p.idle, tasks)
		}
		p.mutex.Unlock()
	}
}

// Close ends the idle goroutines. Later tasks each get a new one.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}
