package state

import (
	"runtime"
	"slices"
	"time"
)

const (
	// An eviction holds Engine.mutex for at least one group of keys. It normally holds it for
	// pacedEvictionHold and then pauses; an urgent one holds it for up to maxEvictionHold.
	evictionGroupSize = 32
	pacedEvictionHold = 250 * time.Microsecond
	evictionPause     = time.Millisecond
	maxEvictionHold   = 10 * time.Millisecond
	// parallelGroupSize is the group of an urgent eviction, which uses several cores.
	parallelGroupSize = 512 * partitionCount
	// maxTrackedAge is the age in checkpoints above which eviction treats records alike.
	maxTrackedAge = 255
)

// shrinkCache evicts the redundant tombstones of a durable checkpoint. If the cache exceeds its budget, it also
// evicts the oldest records. That takes two scans of all records, so it frees an eighth of the budget more.
func (engine *Engine) shrinkCache(saved checkpoint, hasTime func() bool) {
	minimumEpoch, keys := uint32(0), saved.tombstoneKeys
	if budget := engine.options.RecordCacheBytes; saved.cachedBytes-saved.deletedBytes > budget {
		minimumEpoch, keys = selectMinimumEpoch(saved.root, saved.epoch, budget-budget/8), keys[:0]
		saved.root.visitGenerations(0, func(item *record) {
			if item.getKey() != "" && (!item.exists() || item.epoch < minimumEpoch) {
				keys = append(keys, item.getKey())
			}
		})
	}
	engine.evictKeys(keys, saved.revision, minimumEpoch, hasTime)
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
		for isDue := false; len(keys) > 0 && !isDue; isDue = time.Now().After(deadline) {
			count := min(len(keys), evictionGroupSize)
			if isPaced || len(keys) < parallelGroupSize || engine.options.WorkerBytes <= 0 {
				engine.cache.evictKeys(keys[:count], cleanRevision, minimumEpoch)
			} else {
				count = parallelGroupSize
				engine.evictInParallel(keys[:count], cleanRevision, minimumEpoch)
			}
			keys = keys[count:]
		}
		if len(keys) == 0 {
			engine.refreshView() // HasColdKeys would find the evicted records in the old one
		}
		engine.mutex.Unlock()
		if isPaced && len(keys) > 0 {
			time.Sleep(evictionPause)
		} else {
			runtime.Gosched() // lets a waiting Apply take the mutex
		}
	}
}

// evictInParallel is cache.evictKeys on several cores. The caller holds mutex.
func (engine *Engine) evictInParallel(keys []string, cleanRevision int64, minimumEpoch uint32) {
	var splitKeys [partitionCount]string
	for index := range splitKeys {
		splitKeys[index] = keys[index*len(keys)/partitionCount]
	}
	partitions := &engine.parallel.partitions
	partitions.splitCache(&engine.cache, &splitKeys)
	runTasks(maxWorkerCount, len(partitions.active), func(index int) {
		part := &partitions.active[index].cache
		start, _ := slices.BinarySearch(keys, part.startKey+"\x00")
		end := len(keys)
		if part.endKey != "" {
			end, _ = slices.BinarySearch(keys, part.endKey)
		}
		part.evictKeys(keys[start:end], cleanRevision, minimumEpoch)
	})
	partitions.joinCache(&engine.cache)
	engine.cache.evictKeys(partitions.startKeys[1:], cleanRevision, minimumEpoch)
}

// evictKeys calls evictKey for each of the sorted keys.
func (current *cache) evictKeys(keys []string, cleanRevision int64, minimumEpoch uint32) {
	for group := range slices.Chunk(keys, evictionGroupSize) {
		for _, key := range group {
			prefetchKey(key)
		}
		for _, key := range group {
			current.evictKey(key, cleanRevision, minimumEpoch)
		}
	}
}
