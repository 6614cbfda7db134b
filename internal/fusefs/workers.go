package fusefs

import (
	"sync"

	"github.com/leasefs/leasefs/internal/wait"
)

const maxIdleWorkers = 64

// workerPool answers each request on a goroutine of its own. It reuses the one that became idle last,
// whose stack has already grown and is the most likely to be in the processor's caches.
type workerPool struct {
	answer func(request)

	mutex sync.Mutex
	idle  []chan request
}

func (p *workerPool) start(r request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- r
		p.idle = p.idle[:last]
	} else {
		wait.Go(func() { p.runWorker(r) })
	}
}

func (p *workerPool) runWorker(r request) {
	for requests := make(chan request, 1); ; r = <-requests {
		p.answer(r)
		p.mutex.Lock()
		if len(p.idle) >= maxIdleWorkers {
			p.mutex.Unlock()
			return
		}
		p.idle = append(p.idle, requests)
		p.mutex.Unlock()
	}
}
