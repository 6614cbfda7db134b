package transport

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/wait"
)

const maxIdleWorkers = 64

// worker is a goroutine that answers one request at a time.
type worker struct {
	// message holds a request with two names of the maximum length.
	message  [640]byte
	scratch  [ScratchBytes]byte
	requests chan Request

	// These are guarded by workerPool.mutex.
	cancel        chan struct{}
	isInterrupted bool
	opcode        uint32
	unique        uint64
	busyIndex     int
}

// workerPool reuses the worker that became idle last, whose stack is the most likely to be in the processor's caches.
type workerPool struct {
	handler Handler
	memory  *requestMemory

	mutex      sync.Mutex
	idle, busy []*worker
}

// take returns a worker, to which the caller must send the request of header.
func (p *workerPool) take(header *fuse.InHeader) (w *worker) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		w, p.idle = p.idle[last], p.idle[:last]
	} else {
		created := &worker{requests: make(chan Request, 1), cancel: make(chan struct{})}
		wait.Go(func() { p.runWorker(created) })
		w = created
	}
	w.opcode, w.unique, w.busyIndex, p.busy = header.Opcode, header.Unique, len(p.busy), append(p.busy, w)
	return w
}

func (p *workerPool) runWorker(w *worker) {
	for isNeeded := true; isNeeded; isNeeded = p.release(w) {
		r := <-w.requests
		p.handler.Answer(w.cancel, r, w.scratch[:])
		if byteCount := countDataBytes(r); byteCount > 0 {
			p.memory.release(byteCount)
		}
		if len(r) > len(w.message) {
			chunkio.PutBuffer(r)
		}
	}
}

// release reports whether w stays in the pool.
func (p *workerPool) release(w *worker) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.busy) - 1
	p.busy[w.busyIndex], p.busy[last].busyIndex = p.busy[last], w.busyIndex
	if p.busy[last], p.busy = nil, p.busy[:last]; w.isInterrupted || len(p.idle) >= maxIdleWorkers {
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
	for _, w := range d.workers.busy {
		if w.unique == unique && !w.isInterrupted {
			if w.isInterrupted = mayInterrupt(w.opcode); w.isInterrupted {
				close(w.cancel)
			}
			return !w.isInterrupted
		}
	}
	return false
}
