package transport

import (
	"sync"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	maxIdleWorkers  = 64
	busyBucketCount = 128
)

// worker is a goroutine that answers one request at a time.
type worker struct {
	// message holds a request with two names of the maximum length.
	message  [640]byte
	scratch  [ScratchBytes]byte
	requests chan Request
	claim    ReplyClaim

	// These are guarded by workerPool.mutex.
	cancel        chan struct{}
	isInterrupted bool
	opcode        uint32
	unique        uint64
	thread        uint32
	logIndex      int
	nextInBucket  *worker
}

// workerPool reuses the worker that became idle last, whose stack is the most likely to be in the processor's caches.
type workerPool struct {
	handler Handler
	memory  *requestMemory
	// poll runs on a worker that has become idle.
	poll func(*worker)

	mutex sync.Mutex
	idle  []*worker
	// busy is a hash table by request id.
	busy [busyBucketCount]*worker
	log  logWriter
}

// getBucket requires the mutex. The kernel's request ids advance by 2.
func (p *workerPool) getBucket(unique uint64) **worker { return &p.busy[unique/2%busyBucketCount] }

// findLink requires the mutex. The result points to the worker of the request with the id unique, or to nil.
func (p *workerPool) findLink(unique uint64) **worker {
	link := p.getBucket(unique)
	for *link != nil && (*link).unique != unique {
		link = &(*link).nextInBucket
	}
	return link
}

// take returns a worker, to which the caller must send r.
func (p *workerPool) take(r Request) (w *worker) {
	header := r.GetHeader()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		w, p.idle = p.idle[last], p.idle[:last]
	} else {
		created := &worker{requests: make(chan Request, 1), cancel: make(chan struct{}), claim: ReplyClaim{Finished: make(chan struct{})}}
		wait.Go(func() { p.runWorker(created) })
		w = created
	}
	bucket := p.getBucket(header.Unique)
	w.opcode, w.unique, w.thread, w.nextInBucket, *bucket = header.Opcode, header.Unique, header.Pid, *bucket, w
	w.logIndex = p.log.add(r)
	w.claim.state.Store(unclaimed)
	return w
}

func (p *workerPool) runWorker(w *worker) {
	defer close(w.claim.Finished)
	for isNeeded := true; isNeeded; isNeeded = p.release(w) {
		if len(w.requests) == 0 {
			p.poll(w)
		}
		r := <-w.requests
		p.handler.Answer(w.cancel, r, w.scratch[:], &w.claim)
		if byteCount := countDataBytes(r); byteCount > 0 {
			p.memory.release(byteCount)
		}
		if len(r) > len(w.message) {
			chunkio.PutBuffer(r)
		}
	}
}

// isNext reports whether take would return w.
func (p *workerPool) isNext(w *worker) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.idle) > 0 && p.idle[len(p.idle)-1] == w
}

// release reports whether w stays in the pool.
func (p *workerPool) release(w *worker) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.log.release(w.logIndex)
	if *p.findLink(w.unique), w.nextInBucket = w.nextInBucket, nil; w.isInterrupted || len(p.idle) >= maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, w)
	return true
}

// Interrupt closes the cancel channel of the running request with the id unique, if mayInterrupt accepts its opcode.
// It reports whether the request goes on without that.
func (d *Device) Interrupt(unique uint64, mayInterrupt func(opcode uint32) bool) (isStillRunning bool) {
	d.workers.mutex.Lock()
	defer d.workers.mutex.Unlock()
	w := *d.workers.findLink(unique)
	if w != nil && mayInterrupt(w.opcode) {
		w.interrupt()
	}
	return w != nil && !w.isInterrupted
}

// interrupt requires workerPool.mutex. The worker exits after its request.
func (w *worker) interrupt() {
	if !w.isInterrupted {
		w.isInterrupted = true
		close(w.cancel)
	}
}

// FindCaller returns the thread and the opcode of the request with the id unique, if its handler is still running.
func (d *Device) FindCaller(unique uint64) (thread, opcode uint32, isRunning bool) {
	d.workers.mutex.Lock()
	defer d.workers.mutex.Unlock()
	if w := *d.workers.findLink(unique); w != nil {
		return w.thread, w.opcode, true
	}
	return 0, 0, false
}

// ListRequests returns the ids of the running requests that have opcode.
func (d *Device) ListRequests(opcode uint32) (requestIDs []uint64) {
	d.workers.mutex.Lock()
	defer d.workers.mutex.Unlock()
	for _, w := range d.workers.busy {
		for ; w != nil; w = w.nextInBucket {
			if w.opcode == opcode {
				requestIDs = append(requestIDs, w.unique)
			}
		}
	}
	return requestIDs
}

// InterruptMatching closes the cancel channel of each running request that matches accepts. matches must not block.
func (d *Device) InterruptMatching(matches func(opcode, thread uint32) bool) {
	d.workers.mutex.Lock()
	defer d.workers.mutex.Unlock()
	for _, w := range d.workers.busy {
		for ; w != nil; w = w.nextInBucket {
			if matches(w.opcode, w.thread) {
				w.interrupt()
			}
		}
	}
}
