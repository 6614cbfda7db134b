package state

import (
	"slices"
	"sync/atomic"
)

// referenceCount stays 0 once it has reached 0.
type referenceCount struct{ atomic.Int64 }

func (references *referenceCount) tryAcquire() bool {
	for {
		count := references.Load()
		if count == 0 || references.CompareAndSwap(count, count+1) {
			return count != 0
		}
	}
}

// view is an immutable state: a tree, and the disk snapshot that its unknown gaps refer to.
type view struct {
	root        *node
	generation  uint64
	disk        *diskSnapshot
	revision    int64
	wasAcquired atomic.Bool
	referenceCount
}

func (current *view) release() {
	if current.Add(-1) == 0 {
		current.disk.release()
	}
}

// replaceView publishes next, which may be nil. The caller holds mutex.
func (engine *Engine) replaceView(next *view) {
	if previous := engine.published.Swap(next); previous != nil {
		if previous.release(); previous.Load() > 0 {
			engine.replacedViews = append(engine.replacedViews, previous)
		}
	}
}

// refreshView replaces the view after a change: with a new one if there were readers lately. The caller holds mutex.
func (engine *Engine) refreshView() {
	if current := engine.published.Load(); current != nil && current.wasAcquired.Load() {
		engine.eagerPublishes = eagerPublishCount
	}
	if engine.eagerPublishes > 0 && engine.failure == nil {
		engine.eagerPublishes--
		engine.publishView()
	} else {
		engine.replaceView(nil)
	}
}

// publishView publishes the current state. The caller holds mutex.
func (engine *Engine) publishView() {
	engine.replacedViews = slices.DeleteFunc(engine.replacedViews, func(replaced *view) bool { return replaced.Load() == 0 })
	firstFreeGeneration := engine.checkpointGeneration
	for _, replaced := range engine.replacedViews {
		firstFreeGeneration = max(firstFreeGeneration, replaced.generation+1)
	}
	if engine.cache.generation%recyclerLifetime == 0 {
		engine.dropFreeNodes()
	}
	engine.cache.recycler.advanceView(firstFreeGeneration)
	engine.parallel.partitions.advanceView(firstFreeGeneration)
	next := &view{generation: engine.cache.generation, disk: engine.cache.disk.snapshot, revision: engine.metadata.Revision}
	next.root = engine.cache.takeSnapshot()
	next.disk.Add(1)
	next.Store(1)
	engine.replaceView(next)
}

// dropFreeNodes empties all recyclers. The caller holds mutex.
func (engine *Engine) dropFreeNodes() {
	engine.cache.recycler = recycler{}
	clear(engine.parallel.partitions.writers[:])
}

// acquireView fails with errWouldBlock if it would have to wait for mutex, unless mayBlock is set.
func (engine *Engine) acquireView(mayBlock bool) (*view, error) {
	for {
		if current := engine.published.Load(); current != nil {
			if !current.tryAcquire() {
				continue // it was replaced meanwhile
			}
			current.wasAcquired.Store(true)
			return current, nil
		}
		if mayBlock {
			engine.mutex.Lock()
		} else if !engine.mutex.TryLock() {
			return nil, errWouldBlock
		}
		failure := engine.failure
		if failure == nil && engine.published.Load() == nil {
			engine.eagerPublishes = eagerPublishCount
			engine.publishView()
		}
		engine.mutex.Unlock()
		if failure != nil {
			return nil, failure
		}
	}
}
