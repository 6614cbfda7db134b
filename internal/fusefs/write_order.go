package fusefs

import (
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// writeOrder runs the pieces of one write in order. The kernel queues those of an asynchronous call in
// order, but all at once. Otherwise an append's pieces could swap, or a publication could have a gap.
type writeOrder struct {
	mutex sync.Mutex
	// pending has the unfinished WRITEs of one file handle, in order of arrival.
	pending []*pendingWrite
}

type pendingWrite struct {
	unique, end uint64
	thread      uint32
	// turn receives the result of the preceding piece, and nextTurn is that of the following one. Each can be nil.
	turn, nextTurn chan error
}

// enqueue must be called in order of arrival.
func (o *writeOrder) enqueue(in *fuse.WriteIn) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	write := &pendingWrite{unique: in.Unique, end: in.Offset + uint64(in.Size), thread: in.Pid}
	for _, previous := range slices.Backward(o.pending) {
		if previous.thread == in.Pid {
			if previous.end == in.Offset && previous.nextTurn == nil {
				write.turn = make(chan error, 1)
				previous.nextTurn = write.turn
			}
			break
		}
	}
	o.pending = append(o.pending, write)
}

// waitForTurn returns the error of the preceding piece. That wait needs no interruption: the kernel does
// not interrupt asynchronous requests, and any other predecessor has a caller of its own.
func (o *writeOrder) waitForTurn(unique uint64) error {
	o.mutex.Lock()
	turn := o.pending[o.findIndex(unique)].turn
	o.mutex.Unlock()
	if turn == nil {
		return nil
	}
	return <-turn
}

// finish starts the following piece. A second call has no effect.
func (o *writeOrder) finish(unique uint64, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if index := o.findIndex(unique); index >= 0 {
		if nextTurn := o.pending[index].nextTurn; nextTurn != nil {
			nextTurn <- err
		}
		o.pending = slices.Delete(o.pending, index, index+1)
	}
}

func (o *writeOrder) findIndex(unique uint64) int {
	return slices.IndexFunc(o.pending, func(w *pendingWrite) bool { return w.unique == unique })
}
