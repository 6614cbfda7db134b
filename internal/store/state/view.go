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

// version is an immutable state of the cache.
type version struct {
	root        snapshot
	recordBytes int
	revision    int64
}

// view is a version, and the disk snapshot that its unknown gaps refer to.
type view struct {
	version
	disk        *diskSnapshot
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
	} else if engine.replaceView(nil); len(engine.speculations) == 0 {
		engine.applied = version{}
		engine.releaseVersions(engine.cache.generation)
	}
}

// publishView publishes the applied state. The caller holds mutex.
func (engine *Engine) publishView() {
	if len(engine.speculations) > 0 {
		engine.publishVersion(engine.applied)
	} else {
		engine.publishVersion(engine.takeVersion())
	}
}

// publishVersion requires mutex.applied.
func (engine *Engine) publishVersion(applied version) {
	next := &view{version: applied, disk: engine.cache.disk.snapshot}
	next.disk.Add(1)
	next.Store(1)
	engine.applied = applied
	engine.replaceView(next)
}

// takeVersion returns the current state of the cache, and frees the nodes that no version uses. The caller holds mutex.
func (engine *Engine) takeVersion() version {
	engine.releaseVersions(engine.applied.root.generation)
	return version{engine.cache.takeSnapshot(), engine.cache.recordBytes, engine.cache.revision}
}

// releaseVersions requires mutex. Only replacedViews may be older than firstUsedGeneration.
func (engine *Engine) releaseVersions(firstUsedGeneration uint64) {
	engine.replacedViews = slices.DeleteFunc(engine.replacedViews, func(replaced *view) bool { return replaced.Load() == 0 })
	engine.cache.releaseVersions(firstUsedGeneration, engine.replacedViews)
}

// acquireView fails with errWouldBlock if it would have to wait for mutex, unless mayBlock is set.
func (engine *Engine) acquireView(mayBlock bool) (*view, error) {
	for {
		if current := engine.published.Load(); current != nil {
			if !current.tryAcquire() {
				continue // it was replaced meanwhile
			}
			if !current.wasAcquired.Load() {
				current.wasAcquired.Store(true)
			}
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
