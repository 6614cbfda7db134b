package state

import (
	"errors"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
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
	// batchOverheadBytes covers a record's revisions and its framing in a Pebble batch.
	batchOverheadBytes = 32
)

// Bootstrap makes the state of a new cluster durable as log entry 1 of term 1.
func (engine *Engine) Bootstrap(clusterID uint64, members []Member) error {
	engine.mutex.Lock()
	engine.metadata.ClusterID = clusterID
	engine.mutex.Unlock()
	if err := engine.Apply([]Entry{{Index: 1, Term: 1, Members: members}}); err != nil {
		return err
	}
	_, err := engine.WriteCheckpoint(CheckpointHooks{})
	return err
}

// CheckpointHooks connect a checkpoint to its caller. Each may be nil.
type CheckpointHooks struct {
	// ReportDurable is called before the cache is shrunk.
	ReportDurable func()
	// HasTime reports whether shrinking the cache may still be slow, which spares Apply.
	HasTime func() bool
}

// WriteCheckpoint makes the applied state durable, shrinks the cache to its
// budget, and returns the index of the last durable entry. Apply and Read continue meanwhile.
func (engine *Engine) WriteCheckpoint(hooks CheckpointHooks) (uint64, error) {
	engine.checkpointMutex.Lock()
	defer engine.checkpointMutex.Unlock()
	err := engine.writeCheckpointLocked(hooks)
	return engine.checkpointIndex, err
}

func (engine *Engine) writeCheckpointLocked(hooks CheckpointHooks) error {
	reportDurable := func() {
		if hooks.ReportDurable != nil {
			hooks.ReportDurable()
		}
	}
	engine.mutex.Lock()
	if failure := engine.failure; failure != nil || engine.metadata.Index == engine.checkpointIndex {
		engine.mutex.Unlock()
		if failure == nil {
			reportDurable()
		}
		return failure
	}
	root, epoch, cleanRevision := engine.cache.takeSnapshot(), engine.cache.epoch, engine.cache.frozenRevision
	index, revision := engine.metadata.Index, engine.metadata.Revision
	metadata, err := engine.metadata.encode()
	engine.cache.frozenRevision, engine.checkpointGeneration = revision, engine.cache.generation
	engine.cache.epoch++
	engine.mutex.Unlock()

	if err == nil {
		err = writeRecords(engine.db, root, cleanRevision, metadata)
	}
	engine.mutex.Lock()
	if err != nil {
		engine.failure = err
	} else {
		engine.replaceDiskSnapshot(engine.db.takeSnapshot())
		engine.checkpointIndex = index
	}
	engine.mutex.Unlock()
	if err == nil {
		reportDurable()
		engine.evictRecords(root, revision, selectMinimumEpoch(root, epoch, engine.options.RecordCacheBytes), hooks.HasTime)
	}
	return err
}

// writeRecords durably writes metadata and the records modified after cleanRevision, atomically.
func writeRecords(db *database, root *node, cleanRevision int64, metadata []byte) error {
	// A growing batch is copied without preemption, which delays every pause of the garbage collector.
	var modified []*record
	size := len(metadata) + 1024
	root.ascendFromFloor("", func(item *record) bool {
		if item.modRevision > cleanRevision {
			modified, size = append(modified, item), size+len(item.getKey())+len(item.getValue())+batchOverheadBytes
		}
		return true
	})
	batch := db.NewBatchWithSize(size)
	err := batch.Set([]byte(metadataKey), metadata, nil)
	var key, value []byte
	for _, item := range modified {
		if key = appendDiskKey(key[:0], item.getKey()); item.exists() {
			value = appendDiskValue(value[:0], item)
			err = errors.Join(err, batch.Set(key, value, nil))
		} else {
			err = errors.Join(err, batch.Delete(key, nil))
		}
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close(), db.Flush())
}

// selectMinimumEpoch returns the oldest epoch whose records, with all newer ones, fit budgetBytes.
func selectMinimumEpoch(root *node, epoch uint32, budgetBytes int) uint32 {
	var bytesByAge [maxTrackedAge + 1]int
	root.ascendFromFloor("", func(item *record) bool {
		if item.exists() || item.modRevision == 0 {
			bytesByAge[min(epoch-item.epoch, maxTrackedAge)] += item.estimateSize()
		}
		return true
	})
	for age, size := range bytesByAge {
		if budgetBytes -= size; budgetBytes < 0 {
			return epoch + 1 - uint32(age)
		}
	}
	return 0
}

func (engine *Engine) evictRecords(root *node, cleanRevision int64, minimumEpoch uint32, hasTime func() bool) {
	var keys []string
	root.ascendFromFloor("", func(item *record) bool {
		if item.getKey() != "" && (!item.exists() || item.epoch < minimumEpoch) {
			keys = append(keys, item.getKey())
		}
		return true
	})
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
