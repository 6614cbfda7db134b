package state

import (
	"runtime"
	"time"
)

const (
	// An eviction holds Engine.mutex for at least one group of keys. It normally holds it for
	// pacedEvictionHold and then pauses; an urgent one holds it for up to maxEvictionHold.
	evictionGroupSize = 32
	pacedEvictionHold = 250 * time.Microsecond
	evictionPause     = time.Millisecond
	maxEvictionHold   = 2 * time.Millisecond
	// maxTrackedAge is the age in checkpoints above which eviction treats records alike.
	maxTrackedAge = 255
)

// shrinkCache evicts the redundant tombstones of a durable checkpoint. If the cache exceeds its budget, it also
// evicts the oldest records. That takes two scans of all records, so it frees an eighth of the budget more.
func (engine *Engine) shrinkCache(saved checkpoint, hasTime func() bool) {
	minimumEpoch, firstGeneration := uint32(0), saved.firstGeneration
	if budget := engine.options.RecordCacheBytes; saved.cachedBytes-saved.countDeletedBytes() > budget {
		minimumEpoch, firstGeneration = selectMinimumEpoch(saved.root, saved.epoch, budget-budget/8), 0
	}
	var keys []string
	saved.root.visitGenerations(firstGeneration, func(item *record) {
		if item.getKey() != "" && (!item.exists() || item.epoch < minimumEpoch) {
			keys = append(keys, item.getKey())
		}
	})
	engine.evictKeys(keys, saved.revision, minimumEpoch, hasTime)
}

func (saved checkpoint) countDeletedBytes() (size int) {
	for _, item := range saved.modified {
		if !item.exists() {
			size += item.estimateSize()
		}
	}
	return size
}

// selectMinimumEpoch returns the oldest epoch whose records, with all newer ones, fit budgetBytes.
func selectMinimumEpoch(root *node, epoch uint32, budgetBytes int) uint32 {
	var bytesByAge [maxTrackedAge + 1]int
	root.visitGenerations(0, func(item *record) {
		if item.exists() || item.modRevision == 0 || item.epoch != epoch {
			bytesByAge[min(epoch-item.epoch, maxTrackedAge)] += item.estimateSize()
		}
	})
	for age, size := range bytesByAge {
		if budgetBytes -= size; budgetBytes < 0 {
			return epoch + 1 - uint32(age)
		}
	}
	return 0
}

func (engine *Engine) evictKeys(keys []string, cleanRevision int64, minimumEpoch uint32, hasTime func() bool) {
	for len(keys) > 0 {
		start, hold, isPaced := time.Now(), pacedEvictionHold, hasTime != nil && hasTime()
		engine.mutex.Lock()
		if !isPaced {
			// Holding the mutex for as long as it was awaited keeps a saturated Apply from starving
			// the eviction and with it the next checkpoint.
			hold = min(time.Since(start), maxEvictionHold)
		}
		deadline := time.Now().Add(hold)
		engine.cache.hints.isEnabled = true // the keys are in order
		for isDue := false; len(keys) > 0 && !isDue; isDue = time.Now().After(deadline) {
			count := min(len(keys), evictionGroupSize)
			for _, key := range keys[:count] {
				engine.cache.evictKey(key, cleanRevision, minimumEpoch)
			}
			keys = keys[count:]
		}
		engine.mutex.Unlock()
		if isPaced && len(keys) > 0 {
			time.Sleep(evictionPause)
		} else {
			runtime.Gosched() // lets a waiting Apply take the mutex
		}
	}
}
