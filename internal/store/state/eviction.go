package state

import (
	"runtime"
	"time"

	"github.com/leasefs/leasefs/internal/prefetch"
)

const (
	// An eviction holds Engine.mutex for at least one group of keys. It normally holds it for
	// pacedEvictionHold and then pauses; an urgent one holds it for up to maxEvictionHold.
	evictionGroupSize = 32
	pacedEvictionHold = 250 * time.Microsecond
	evictionPause     = time.Millisecond
	maxEvictionHold   = 10 * time.Millisecond
	// maxTrackedAge is the age in checkpoints above which eviction treats records alike.
	maxTrackedAge = 255
)

// selectVictims returns the keys to evict once the checkpoint is durable: its tombstones, and the oldest records if
// the cache exceeds budgetBytes. That takes two scans of all records, so it frees an eighth of the budget more.
func (frozen *checkpoint) selectVictims(budgetBytes int) (keys []string, minimumEpoch uint32) {
	if keys = frozen.tombstoneKeys; frozen.recordBytes-frozen.deletedBytes > budgetBytes {
		minimumEpoch, keys = selectMinimumEpoch(frozen.root, frozen.epoch, budgetBytes-budgetBytes/8), keys[:0]
		frozen.root.visitRecords(func(item *record) {
			if item.getKey() != "" && (!item.exists() || item.epoch < minimumEpoch) {
				keys = append(keys, item.getKey())
			}
		})
	}
	return keys, minimumEpoch
}

// selectMinimumEpoch returns the oldest epoch whose records, with all newer ones, fit budgetBytes.
func selectMinimumEpoch(root snapshot, epoch uint32, budgetBytes int) uint32 {
	var bytesByAge [maxTrackedAge + 1]int
	root.visitRecords(func(item *record) {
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
		engine.mutex.cache.Lock()
		if !isPaced {
			// Holding the mutex for as long as it was awaited keeps a saturated Apply from starving
			// the eviction and with it the next checkpoint.
			hold = min(time.Since(start), maxEvictionHold)
		}
		deadline := time.Now().Add(hold)
		for isDue := false; len(keys) > 0 && !isDue; isDue = time.Now().After(deadline) {
			count := min(len(keys), evictionGroupSize)
			engine.cache.evictKeys(keys[:count], cleanRevision, minimumEpoch)
			keys = keys[count:]
		}
		if len(keys) == 0 {
			engine.mutex.applied.Lock()
			engine.refreshView() // HasColdKeys would find the evicted records in the old one
			engine.mutex.applied.Unlock()
		}
		engine.mutex.cache.Unlock()
		if isPaced && len(keys) > 0 {
			time.Sleep(evictionPause)
		} else {
			runtime.Gosched() // lets a waiting Apply take the mutex
		}
	}
}

// evictKeys calls evictKey for each key of one group.
func (current *cache) evictKeys(keys []string, cleanRevision int64, minimumEpoch uint32) {
	for _, key := range keys {
		prefetch.String(key)
	}
	for _, key := range keys {
		current.evictKey(key, cleanRevision, minimumEpoch)
	}
}
