package state

import (
	"hash/maphash"
	"sync/atomic"
)

// missHistory remembers some hashes of the keys that readers have found only on the disk.
type missHistory [1 << 16]atomic.Uint32

var missHashSeed = maphash.MakeSeed()

// addKey reports whether key was probably added before.
func (history *missHistory) addKey(key string) bool {
	hash := maphash.String(missHashSeed, key)
	return history[hash%uint64(len(history))].Swap(uint32(hash>>32)) == uint32(hash>>32)
}

// admitRepeatedMisses queues those records of a reader of current for the cache that have been read before. So a
// key that is read once evicts nothing.
func (engine *Engine) admitRepeatedMisses(current *view, records []*record) {
	for index, stored := range records {
		if engine.misses.addKey(stored.getKey()) {
			engine.loads.pushRanges([]storedRange{{snapshot: current.disk, records: records[index : index+1]}})
		}
	}
}
